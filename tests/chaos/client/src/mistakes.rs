//! What one rank can get wrong in a call. The checker knows each by its name.

use crate::typed::{Call, layout};
use chaos_workload::{Dice, Step};
use coscatter::Op;

/// How a call is made.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Begin,
    Scatter,
    OnDemand,
    Gather,
    /// Learning a grid's boxes, which is a gather too.
    Boxes,
}

/// One that this rank can make in such a call. `may_panic` if it could tell which round the panic was of.
pub fn choose(dice: &mut Dice, step: &Step, kind: Kind, rank: u64, may_panic: bool) -> &'static str {
    let (scatters, grid) = (kind != Kind::Gather, step.grid.as_ref());
    // A rank that is alone has nobody to differ from, and ranks that all make one mistake do not differ.
    let (others, odd) = (step.blocks.len() > 1, rank % 2 == 1);
    let possible = [
        ("index", grid.is_none()),
        ("outside", grid.is_some_and(|it| it.periodic.contains(&false))),
        ("part", grid.is_some()),
        ("order", grid.is_some() && odd),
        ("tag", others),
        ("call", kind != Kind::Begin && odd),
        ("lengths", scatters),
        ("op", scatters && others),
        ("fill", scatters && others),
        ("bitwise", scatters && step.ty.float_bits().is_some()),
        ("unpaired", scatters && step.components % 2 == 1),
        ("block", !scatters),
        ("output", !scatters),
        ("error", kind == Kind::OnDemand),
        ("panic", kind == Kind::OnDemand && may_panic),
    ];
    dice.pick(&Vec::from_iter(possible.iter().filter(|it| it.1).map(|it| it.0)))
}

/// Whether a pattern that is made of such a call has the mistake in it.
pub fn spoils_a_pattern(mistake: &&str) -> bool {
    matches!(*mistake, "index" | "outside" | "part" | "order")
}

/// Makes it, if it lies in the arguments.
pub fn make(mistake: &str, call: &mut Call, step: &Step, kind: Kind, rank: u64) {
    match mistake {
        "index" | "outside" => {
            let beyond = step.grid.as_ref().map_or(vec![step.cells()], |grid| grid.shape.clone());
            call.indices.extend(beyond.iter().map(|&index| index as i64));
            if kind == Kind::Gather {
                call.room += step.components as usize;
            } else {
                call.values.extend(vec![0; step.components as usize]);
            }
        }
        "part" => call.indices.push(0),
        "order" => call.layout = layout(step, true),
        "tag" => call.tag += (1 + rank) << 40,
        "lengths" | "block" => call.values.push(0),
        "op" => call.op = if call.op == Op::Max { Op::Min } else { Op::Max },
        "fill" => call.fill = Some((1 << 30) + rank),
        "bitwise" => call.op = if rank % 2 == 1 { Op::And } else { Op::Xor },
        "unpaired" => call.op = Op::MinLoc,
        "output" => call.room += 1,
        _ => {}
    }
}
