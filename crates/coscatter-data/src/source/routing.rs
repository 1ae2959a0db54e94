//! Sorts the tiles of a lot into their buckets, on several threads, which take the tiles in turn.

use super::buckets::{self, Cutter};
use super::pool::{Pages, Pool};
use crate::flow::accumulators::Accumulators;
use crate::flow::context::{Context, QUANTUM};
use crate::flow::error::ExchangeError;
use crate::flow::message::Span;
use crate::flow::slim::Slim;
use crate::plan::Bucket;
use coscatter_base::{Malformed, Rank};
use coscatter_os::Shared;

/// The spans of the next tile. A scalding one is combined a part at a time, so that heartbeats are answered meanwhile.
fn next_tile<'a>(spans: &mut &'a [Span], most_spans: usize) -> Option<&'a [Span]> {
    let position = spans.first()?.position;
    spans.split_off(..spans.iter().take(most_spans).take_while(|span| span.position == position).count())
}

enum Tables<'a> {
    /// The first thread has tables for any sums. It gets the tiles that the others have left.
    Any(&'a mut Accumulators),
    Slim(&'a mut Slim),
}

/// One thread's part in a quantum.
struct Job<'a> {
    cutter: &'a mut Cutter,
    tables: Tables<'a>,
    routed: Vec<(Span, Rank)>,
    left: Vec<Span>,
    error: Option<ExchangeError>,
}

/// Moves a quantum of tiles for each thread from `spans` to `routed`, where each has its merger. Says how many spans it took.
pub(super) fn route(
    context: &Context,
    (pool, cutters, accumulators): (&mut Pool, &mut Vec<Cutter>, &mut Accumulators),
    spans: &[Span],
    routed: &mut Vec<(Span, Rank)>,
) -> Result<usize, ExchangeError> {
    let threads = context.threads_for(spans.len() * pool.page_entries() as usize).min(Slim::threads(context));
    cutters.resize_with(cutters.len().max(threads), Cutter::default);
    accumulators.with_slims(threads - 1, |accumulators, slims| {
        let tables = [Tables::Any(accumulators)].into_iter().chain(slims.iter_mut().map(Tables::Slim));
        let job =
            |(cutter, tables)| Job { cutter, tables, routed: Vec::new(), left: Vec::new(), error: None };
        run(context, pool, &mut Vec::from_iter(cutters.iter_mut().zip(tables).map(job)), (spans, routed))
    })
}

fn run(
    context: &Context,
    pool: &mut Pool,
    jobs: &mut [Job],
    (spans, routed): (&[Span], &mut Vec<(Span, Rank)>),
) -> Result<usize, ExchangeError> {
    let (first, rest) = (routed.len(), Shared::new(spans));
    jobs[0].routed = std::mem::take(routed);
    pool.fill(&context.crew, jobs, |job, pages| job.error = job.work(context, pages, (&rest, QUANTUM)).err());
    let (main, others) = jobs.split_first_mut().expect("there is a thread");
    for other in &mut *others {
        other.error.take().map_or(Ok(()), Err)?;
        main.routed.append(&mut other.routed);
        main.work(context, &mut pool.pages(), (&Shared::new(&other.left), usize::MAX))?;
    }
    *routed = std::mem::take(&mut main.routed);
    if !others.is_empty() {
        routed[first..].sort_by_key(|(span, _)| span.order());
    }
    main.error.take().map_or(Ok(spans.len() - rest.lock().len()), Err)
}

impl Job<'_> {
    fn work(
        &mut self,
        context: &Context,
        pages: &mut Pages,
        (rest, most_effort): (&Shared<&[Span]>, usize),
    ) -> Result<(), ExchangeError> {
        let (mut effort, mut buckets, mut cut) = (0, Vec::<Bucket>::new(), Vec::new());
        let most_spans = 16 * QUANTUM / pages.page_entries() as usize;
        while effort < most_effort {
            let mut later = rest.lock();
            let Some(spans) = next_tile(&mut later, most_spans) else { break };
            pages.prefetch(&later);
            drop(later);
            let entries = buckets::entries_in(spans);
            effort += 64;
            buckets.clear();
            buckets.extend(context.routes.buckets(spans[0].position));
            // A coarse partition's tiles were read from the pool, where a replaced process may find anything.
            if buckets.is_empty() {
                return Err(Malformed("a staged entry lies in no block").into());
            }
            if buckets[0].is_thin() {
                spans.iter().for_each(|&span| buckets::cut_thin(context, pages, span, &mut self.routed));
                effort += entries / 8;
                continue;
            }
            let width = buckets.iter().map(|bucket| bucket.width).sum();
            let stays = matches!(buckets[..], [only] if only.merger == context.me());
            let (tile, is_first) = ((&buckets[..], spans), matches!(self.tables, Tables::Any(_)));
            if !stays && buckets::is_worth_combining(context, pages, spans, width) {
                effort += entries;
                match &mut self.tables {
                    Tables::Any(tables) => self.cutter.combine(context, (pages, tables), tile, &mut cut)?,
                    Tables::Slim(slim) => {
                        let fits = self.cutter.combine_slim(context, (pages, slim), tile, &mut cut)?;
                        self.left.extend(if fits { &[] } else { spans });
                    }
                }
            } else {
                self.cutter.cut(context, (pages, is_first), tile, &mut cut);
                effort += if buckets.len() == 1 { 0 } else { entries };
            }
            let merger =
                |span: &Span| buckets[buckets.partition_point(|it| it.position < span.position)].merger;
            self.routed.extend(cut.drain(..).map(|span| (span, merger(&span))));
        }
        Ok(())
    }
}
