//! The first look at a rank's input: is it sound, and where do its writes go?

use super::scan::{self, CHUNK};
use crate::combine::Block;
use crate::model::cpu::at_full_speed;
use crate::model::{BadInput, Fault, Host, Input, Layout, Op, Policy, Round, Settings, Spec, Values};
use crate::plan::{Sample, Sampler};

const MAX_COMPONENTS: u32 = 1024;
const GLANCED_VALUES: usize = 64;

/// One rank's part in a scatter, checked.
pub(crate) struct Deposit {
    pub spec: Spec,
    pub layout: Layout,
    pub input: Box<dyn Input>,
    /// Allocated before any rank sends, so that a lack of memory fails the round early.
    pub block: Block,
}

pub(crate) struct Intake {
    deposit: Deposit,
    sampler: Option<Sampler>,
    position: usize,
    settings: Settings,
}

impl Intake {
    pub fn new(
        settings: &Settings,
        (host, round): (Host, Round),
        spec: Spec,
        layout: Layout,
        input: Box<dyn Input>,
    ) -> Result<Intake, Fault> {
        let rank = settings.rank;
        let (indices, components) = (input.writes().cells.count(), layout.components());
        let values = input.writes().values.shape().1;
        let bad = |what| Err(Fault::BadInput { rank, what });
        if spec.op == Op::Or && spec.ty.is_float() {
            return bad(BadInput::OrOnFloats);
        } else if layout.ranks() != settings.terms.size as usize {
            return bad(BadInput::LayoutRanks { blocks: layout.ranks() as u64, ranks: settings.terms.size });
        } else if !(1..=MAX_COMPONENTS).contains(&components) {
            return bad(BadInput::Components { components });
        } else if indices.checked_mul(components as usize) != Some(values) {
            return bad(BadInput::UnequalLengths {
                indices: indices as u64,
                values: values as u64,
                components,
            });
        }
        let bytes = layout.values_of(rank).saturating_mul(spec.ty.bytes() as u64);
        crate::model::memory::Mapping::<u8>::zeroed(bytes as usize)
            .ok_or(Fault::OutOfMemory { rank, bytes })?;
        let block = Block::new(spec.ty, layout.values_of(rank), spec.fill, &Default::default());
        let sampled = settings.terms.policy == Policy::Adaptive && settings.terms.size > 1;
        let sampler = sampled.then(|| Sampler::new(host, round, indices));
        Ok(Intake {
            deposit: Deposit { spec, layout, input, block },
            sampler,
            position: 0,
            settings: *settings,
        })
    }

    pub fn deposit(&self) -> &Deposit {
        &self.deposit
    }

    /// The writes are too few to matter to a plan, so they are only checked.
    pub fn skip_sample(&mut self) {
        self.sampler = None;
    }

    /// Checks and samples one quantum. True when all is done.
    pub fn work(&mut self) -> Result<bool, Fault> {
        at_full_speed(
            #[inline(always)]
            || self.scan(),
        )
    }

    #[inline(always)]
    fn scan(&mut self) -> Result<bool, Fault> {
        let (writes, limit) = (self.deposit.input.writes(), self.deposit.layout.cells());
        let mut buffer = [0; CHUNK];
        for chunk in scan::chunks(scan::quantum(&writes, self.position, 1), CHUNK) {
            self.position = chunk.end;
            let cells = scan::cells(&writes, chunk.clone(), &mut buffer);
            // Without a branch for each cell, so that it vectorises.
            if cells.iter().fold(false, |any, &cell| any | (cell >= limit)) {
                let position = chunk.start + cells.iter().take_while(|&&cell| cell < limit).count();
                let index = writes.cells.index(position);
                let what = BadInput::IndexOutOfRange { position: position as u64, index, cells: limit };
                return Err(Fault::BadInput { rank: self.settings.rank, what });
            }
            if let Some(sampler) = &mut self.sampler {
                sampler.add_all(cells);
            }
        }
        Ok(self.position >= writes.cells.count())
    }

    pub fn finish(self) -> (Deposit, Option<Sample>) {
        let mut sample = self.sampler.map(Sampler::finish);
        if let Some(sample) = &mut sample {
            sample.binades = binades(self.deposit.input.writes().values);
        }
        (self.deposit, sample)
    }
}

/// About how many binades some floats spread over: twice what the middle half of a few of them do.
fn binades(values: Values) -> u16 {
    fn exponents<T: Copy + Into<f64>>(values: &[T]) -> Vec<u16> {
        let few = values.iter().step_by((values.len() / GLANCED_VALUES).max(1));
        few.map(|&value| (value.into().to_bits() << 1 >> 53) as u16)
            .filter(|&exponent| exponent > 0)
            .collect()
    }
    let mut exponents = match values {
        Values::F32(values) => exponents(values),
        Values::F64(values) => exponents(values),
        _ => Vec::new(),
    };
    exponents.sort_unstable();
    let quartile = |nth: usize| exponents.get(exponents.len() * nth / 4).copied().unwrap_or(0);
    2 * (quartile(3) - quartile(1))
}
