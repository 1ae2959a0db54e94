//! Lends a source's spans to the ranks of its host, under a sliding window for each reader and stage.
//!
//! All of a host's sources may have everything for one reader. So the lists wait here, where the pool bounds them.
//!
//! Invariant: no more than a window of spans has been sent to a stage and not been returned.

use super::pool::{Pool, SPANS_AHEAD};
use crate::flow::context::Context;
use crate::flow::message::{Extent, Handoff, Message, Served, Span, Stage, begin_record};
use crate::flow::outbox::Outbox;
use coscatter_base::{Bug, Malformed};
use std::collections::VecDeque;

/// The spans in one list, so that a message passes a ring in one piece.
const MOST_SPANS: usize = 4096;

/// The spans of a lot that have not been sent, with how far the source has come with that lot.
type Unsent = (VecDeque<Span>, u32, Served);

#[derive(Default)]
struct Queue {
    unsent: VecDeque<Unsent>,
    sent: VecDeque<Extent>,
    /// How far the source had come with its last lot, if the reader may be letting that wait for those of others.
    streamed: Option<(u32, Served)>,
}

impl Queue {
    /// Puts an empty list behind a streamed lot, which tells its reader not to wait. Unlike the next lot, that needs no room in the window.
    fn press(&mut self) -> bool {
        let streamed = self.streamed.take().filter(|_| !self.sent.is_empty());
        self.unsent.extend(streamed.map(|(until, served)| (VecDeque::new(), until, served)));
        streamed.is_some()
    }
}

/// By local rank and stage.
pub(super) struct Lender(Vec<[Queue; Stage::ALL.len()]>);

impl Lender {
    pub fn new(context: &Context) -> Lender {
        Lender(context.neighbours().iter().map(|_| Default::default()).collect())
    }

    /// Lends the reader in `local_rank` a lot's spans for each stage, which are in the order of their turns.
    pub fn lend(
        &mut self,
        (context, outbox): (&Context, &mut Outbox),
        local_rank: usize,
        (lists, until, served): ([Vec<Span>; Stage::USUAL], u32, Served),
    ) {
        let mut lots = lists.into_iter().map(|spans| (spans.into(), until, served));
        self.send(context, outbox, local_rank, std::array::from_fn(|_| lots.next()));
    }

    /// The same for one stage.
    pub fn lend_to(
        &mut self,
        (context, outbox): (&Context, &mut Outbox),
        (local_rank, stage): (usize, Stage),
        (spans, until): (Vec<Span>, u32),
    ) {
        let mut lot = Some((spans.into(), until, Served::default()));
        self.send(context, outbox, local_rank, Stage::ALL.map(|it| lot.take_if(|_| it == stage)));
    }

    /// The source lacks pages, so no lot may wait for those of others.
    pub fn press(&mut self, context: &Context, outbox: &mut Outbox) {
        for local_rank in 0..self.0.len() {
            if self.0[local_rank].each_mut().map(Queue::press).contains(&true) {
                self.send(context, outbox, local_rank, Default::default());
            }
        }
    }

    /// The reader in `local_rank` has read so many more spans for each stage. The `pool` gets their entries back, if it wants them.
    pub fn take_back(
        &mut self,
        (context, outbox): (&Context, &mut Outbox),
        (local_rank, counts): (usize, [u32; Stage::ALL.len()]),
        mut pool: Option<&mut Pool>,
    ) -> Result<(), Malformed> {
        for (queue, count) in self.0[local_rank].iter_mut().zip(counts) {
            if count as usize > queue.sent.len() {
                return Err(Malformed("entries came back that were not lent"));
            }
            for _ in 0..count {
                if let (Some(extent), Some(pool)) = (queue.sent.pop_front(), &mut pool) {
                    queue.sent.get(SPANS_AHEAD).inspect(|&&later| pool.prefetch_account(later.start));
                    pool.take_back(extent);
                }
            }
        }
        self.send(context, outbox, local_rank, Default::default());
        Ok(())
    }

    /// A `new` lot joins the queue of its stage only if it must wait.
    fn send(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        local_rank: usize,
        mut new: [Option<Unsent>; Stage::ALL.len()],
    ) {
        let stages = if context.zones.is_some() { Stage::ALL.len() } else { Stage::USUAL };
        let bytes = context.settings.job_config.handoff_bytes() / (stages * self.0.len());
        let window =
            if context.settings.has(Bug::NoCredit) { usize::MAX } else { (bytes / size_of::<Span>()).max(2) };
        for (queue, lot) in self.0[local_rank].iter_mut().zip(&new) {
            if let Some((spans, until, served)) = lot {
                queue.press();
                let is_open =
                    |span: &Span| context.routes.tiling.sweep(span.position) >= served.until.max(*until);
                queue.streamed =
                    (*until < context.sweeps() && spans.iter().any(is_open)).then_some((*until, *served));
            }
        }
        loop {
            let mut message = None;
            for ((queue, new), stage) in self.0[local_rank].iter_mut().zip(&mut new).zip(Stage::ALL) {
                let Some((spans, until, served)) = queue.unsent.front_mut().or(new.as_mut()) else {
                    continue;
                };
                let count = spans.len().min(window.saturating_sub(queue.sent.len())).min(MOST_SPANS);
                // Waiting for half of the window keeps the lists long.
                if count < spans.len().min(window / 2).min(MOST_SPANS) {
                    continue;
                }
                let handoff =
                    Handoff { stage, until: *until, served: *served, is_last: count == spans.len() };
                let out = message.get_or_insert_with(|| outbox.begin(&Message::Handoff));
                begin_record(out, &handoff, count * size_of::<Span>());
                out.reserve(count * size_of::<Span>());
                for span in spans.drain(..count) {
                    out.extend_from_slice(bytemuck::bytes_of(&span));
                    queue.sent.push_back(span.extent);
                }
                if handoff.is_last && queue.unsent.pop_front().is_none() {
                    *new = None;
                }
            }
            let Some(message) = message else { break };
            outbox.send_now(context.neighbours()[local_rank], message);
        }
        for (queue, new) in self.0[local_rank].iter_mut().zip(new) {
            new.into_iter().for_each(|lot| queue.unsent.push_back(lot));
        }
    }
}
