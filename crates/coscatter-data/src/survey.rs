//! What goes up the tree before a round moves any data: who called what, and a sketch of the writes.

use super::flow::pattern_version::PatternVersion;
use super::source::SourceReport;
use crate::plan::{Bundling, Exponents, Finishes, Links, Sample, Summary};
use coscatter_base::{
    BadInput, CheckpointSpec, Collective, Fault, Field, Host, Layout, Mobility, Op, Paces, Purpose, Rank,
    Round, Spec, Topology,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// More kinds of call than this are not told apart: the round fails anyway.
const MAX_CAMPS: usize = 4;

/// What a rank's caller asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intent {
    /// A scatter of this kind.
    Scatter(Spec),
    /// The end of the job.
    Close,
    /// A gather of this kind.
    Gather(Spec, Option<Purpose>),
    /// A checkpoint of this kind.
    Checkpoint(CheckpointSpec),
    /// A scatter of this kind that is not to be stored.
    Unstored(Spec, Option<Purpose>),
}

impl Intent {
    /// That of a scatter. A spec is sent without `is_unstored` and `purpose`.
    pub fn scatter(spec: Spec) -> Intent {
        let sent = Spec { is_unstored: false, purpose: None, ..spec };
        if spec.is_unstored { Intent::Unstored(sent, spec.purpose) } else { Intent::Scatter(sent) }
    }

    /// That of a gather.
    pub fn gather(spec: Spec) -> Intent {
        Intent::Gather(Spec { purpose: None, ..spec }, spec.purpose)
    }

    /// The same for a caller that has not divided its values among axes, fields or pairs.
    fn flat(mut self) -> Intent {
        if let Intent::Unstored(_, purpose) | Intent::Gather(_, purpose) = &mut self {
            let unpaired = purpose.filter(|it| !matches!(it.call, Collective::GatherOf(_)));
            *purpose = unpaired.map(|it| Purpose { shape: None, ..it });
        }
        self
    }

    /// The first part in which two calls of one kind differ, with both values in words.
    fn difference(self, other: Intent) -> Option<(Field, [String; 2])> {
        match (self, other) {
            (Intent::Scatter(its), Intent::Scatter(others)) => its.difference(&others),
            (Intent::Unstored(its, call), Intent::Unstored(others, theirs))
            | (Intent::Gather(its, call), Intent::Gather(others, theirs)) => {
                match [call, theirs].map(|it| it.map(|it| it.call)) {
                    [Some(Collective::Allreduce { .. }), Some(Collective::Allreduce { .. })]
                        if call != theirs =>
                    {
                        Some((Field::Layout, [self.name(), other.name()]))
                    }
                    _ if call != theirs => None,
                    [Some(Collective::Halo(_)), _] if its.layout != others.layout => {
                        let show =
                            |it: Spec| format!("{:x} (a halo's grid and ghosts, or its ids)", it.layout);
                        Some((Field::Layout, [its, others].map(show)))
                    }
                    _ => its.difference(&others),
                }
            }
            (Intent::Checkpoint(its), Intent::Checkpoint(others)) => its.difference(&others),
            _ => None,
        }
    }

    fn name(self) -> String {
        let name = match self {
            Intent::Scatter(_) => "scatter",
            Intent::Unstored(_, Some(purpose)) | Intent::Gather(_, Some(purpose)) => {
                return purpose.to_string();
            }
            Intent::Unstored(..) => "unstored scatter",
            Intent::Gather(..) => "gather",
            Intent::Close => "close",
            Intent::Checkpoint(_) => "checkpoint",
        };
        name.to_owned()
    }
}

/// The ranks that share an intent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Camp {
    intent: Intent,
    /// Ranks that have only taken the intent from others do not count, and are the lowest only if there are no others.
    lowest: Rank,
    count: u32,
}

/// The calls of all ranks in a subtree.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    camps: Vec<Camp>,
    /// The fault of the lowest rank that has one.
    fault: Option<Fault>,
    /// The sample of this host's ranks, on its way to the first of them.
    sample: Option<Sample>,
    /// The summary of whole hosts.
    summary: Option<Summary>,
    /// Some rank has not set off without a plan.
    pub needs_plan: bool,
    /// How many ranks have named each host as a neighbour, unless some rank writes to too many to name them.
    writers: BTreeMap<Host, u32>,
    writes_widely: bool,
    /// The range of the exponents of these ranks' values.
    pub exponents: Exponents,
    /// The most that any of them holds in tables of its own writes.
    pub own_bytes: u64,
    /// About how many values they write.
    pub values: u64,
    /// What they say to partitioning twice.
    pub bundling: Bundling,
    /// Those of the round before.
    pub finishes: Finishes,
    /// The same round, as the judge of slow hosts sees it.
    pub paces: Paces,
    /// Whether these ranks can be moved unasked.
    pub mobility: Mobility,
    /// What the ranks know of their links.
    pub links: Links,
    /// What the ranks' patterns remember, once any rank has called.
    pub pattern_version: Option<PatternVersion>,
}

impl Report {
    /// The report of one rank that has made its call.
    pub fn called(
        rank: Rank,
        intent: Intent,
        SourceReport {
            sample,
            exponents,
            own_bytes,
            values,
            bundling,
            needs_plan,
            neighbours,
            pattern_version,
        }: SourceReport,
    ) -> Report {
        let camps = vec![Camp { intent, lowest: rank, count: 1 }];
        let writes_widely = neighbours.is_none();
        let writers = neighbours.into_iter().flatten().map(|host| (host, 1)).collect();
        let pattern_version = Some(pattern_version);
        Report {
            camps,
            sample,
            exponents,
            own_bytes,
            values,
            bundling,
            needs_plan,
            writers,
            writes_widely,
            pattern_version,
            ..Report::default()
        }
    }

    /// `intent` is what `rank` was asked for, if that was sound.
    pub fn faulty(rank: Rank, intent: Option<Intent>, fault: Fault) -> Report {
        let camps = Vec::from_iter(intent.map(|intent| Camp { intent, lowest: rank, count: 1 }));
        Report { camps, fault: Some(fault), ..Report::default() }
    }

    /// The same report, of a rank that has taken its call's type from others.
    #[must_use]
    pub fn without_say(mut self) -> Report {
        self.camps.iter_mut().for_each(|camp| camp.count = 0);
        self
    }

    /// Adds the report of other ranks.
    pub fn merge(&mut self, other: Report) {
        for camp in other.camps {
            if let Some(ours) = self.camps.iter_mut().find(|ours| ours.intent == camp.intent) {
                (_, ours.lowest) = (ours.count == 0, ours.lowest).min((camp.count == 0, camp.lowest));
                ours.count = ours.count.saturating_add(camp.count);
            } else {
                self.camps.push(camp);
            }
        }
        self.camps.sort_by_key(|camp| (std::cmp::Reverse(camp.count), camp.lowest));
        self.camps.truncate(MAX_CAMPS);
        self.fault = self.fault.take().into_iter().chain(other.fault).min_by(|a, b| a.ranks().cmp(b.ranks()));
        self.needs_plan |= other.needs_plan;
        self.writes_widely |= other.writes_widely;
        for (host, ranks) in other.writers {
            let ours = self.writers.entry(host).or_default();
            *ours = ours.saturating_add(ranks);
        }
        if self.writes_widely {
            self.writers.clear();
        }
        self.exponents.merge(other.exponents);
        self.own_bytes = self.own_bytes.max(other.own_bytes);
        self.values = self.values.saturating_add(other.values);
        self.bundling = self.bundling.max(other.bundling);
        self.finishes.merge(other.finishes);
        self.paces.merge(other.paces);
        self.mobility.merge(other.mobility);
        self.links.merge(other.links);
        merge_into(&mut self.pattern_version, other.pattern_version, PatternVersion::merge);
        merge_into(&mut self.sample, other.sample, Sample::unite);
        merge_into(&mut self.summary, other.summary, Summary::merge);
    }

    /// Readies the report of `rank`'s whole subtree for its parent, or for the planner.
    pub fn conclude(&mut self, rank: Rank, round: Round, layout: Option<&Layout>, topology: &Topology) {
        if topology.local_rank(rank) == 0 {
            self.links.core_share.close_host();
        }
        let Some(layout) = layout.filter(|_| self.verdict().is_ok()) else {
            (self.sample, self.summary) = (None, None);
            return;
        };
        if topology.local_rank(rank) == 0 {
            let is_float_sum = |spec: Spec| spec.op == Op::Sum && spec.ty.is_float();
            let remainders = matches!(self.verdict(), Ok(Intent::Scatter(spec) | Intent::Unstored(spec, _)) if is_float_sum(spec));
            let host = topology.host(rank);
            let own =
                self.sample.take().map(|all| Summary::of_host(&all, host, layout, topology, remainders));
            merge_into(&mut self.summary, own, Summary::merge);
            if let Some(summary) = self.summary.as_mut().filter(|_| topology.parent(rank).is_some()) {
                summary.shrink(topology.size(), round.0 << 32 ^ u64::from(rank.0));
            }
        }
    }

    /// What most of these ranks intend, if any has a sound call.
    pub fn commonest_intent(&self) -> Option<Intent> {
        self.camps.first().map(|camp| camp.intent)
    }

    /// What all ranks intend, or why the round can't go on. A mismatch is blamed on the minority.
    pub fn verdict(&self) -> Result<Intent, Fault> {
        // A layout that is too large is more likely one rank's mistake. Other faults may hide their rank's call.
        let is_side_effect = |fault: &Fault| {
            matches!(fault, Fault::BadInput { what, .. } if *what == BadInput::layout_too_large())
                && self.camps.len() > 1
        };
        if let Some(fault) = self.fault.as_ref().filter(|fault| !is_side_effect(fault)) {
            return Err(fault.clone());
        }
        let goes_with_another = |flat: &Camp| {
            self.camps.iter().any(|it| it.intent != flat.intent && it.intent.flat() == flat.intent)
        };
        let mut camps = self.camps.iter().filter(|camp| !goes_with_another(camp));
        let (most, odd) = match (camps.next(), camps.next_back()) {
            (None, _) => return Err(Fault::Inconsistent { rank: Rank(0), what: "an empty report".into() }),
            (Some(all), None) => return Ok(all.intent),
            (Some(most), Some(odd)) => (most, odd),
        };
        let (field, [its, others]) = odd
            .intent
            .difference(most.intent)
            .unwrap_or((Field::Call, [odd.intent.name(), most.intent.name()]));
        Err(Fault::Mismatch { rank: odd.lowest, field, its, other: most.lowest, others })
    }

    /// On a host's first rank, before it concludes: the cells of other hosts that its host writes.
    pub fn remote_cells(&self, rank: Rank, layout: &Layout, topology: &Topology) -> Option<u64> {
        let sample = self.sample.as_ref().filter(|_| topology.local_rank(rank) == 0)?;
        Some(sample.remote_cells(topology.host(rank), layout, topology))
    }

    /// The most ranks that have named one host. A round of another kind, such as a reduction, leaves the neighbourhoods as they are.
    pub fn fan_in(&self, topology: &Topology) -> Option<u32> {
        self.writers.values().copied().max().filter(|&ranks| (ranks as usize) < topology.size())
    }

    /// Where these ranks' writes go, for the planner.
    pub fn into_summary(self) -> Summary {
        self.summary.unwrap_or_default()
    }
}

fn merge_into<T>(ours: &mut Option<T>, theirs: Option<T>, merge: fn(&mut T, T)) {
    match (ours.as_mut(), theirs) {
        (Some(ours), Some(theirs)) => merge(ours, theirs),
        (None, theirs) => *ours = theirs,
        (Some(_), None) => {}
    }
}

#[test]
fn a_rank_without_room_is_named_though_the_calls_of_two_others_differ() {
    let fault = Fault::OutOfMemory { rank: Rank(0), bytes: 1 << 20 };
    let mut report = Report::faulty(Rank(0), None, fault.clone());
    let spec = Spec::new(&Layout::blocks(9, 3), Op::Sum, coscatter_base::Type::F64, 0, 0);
    report.merge(Report::called(Rank(1), Intent::Close, SourceReport::default()));
    report.merge(Report::called(Rank(2), Intent::Scatter(spec), SourceReport::default()));
    assert_eq!(report.verdict(), Err(fault));
}
