//! Answers `coscatter status` for a rank whose store is slow to open, and which so has no node yet.

use super::acceptor::{Acceptor, Arrival};
use super::context::{Context, Directory, Source};
use super::listeners::{HeldSeeds, Listeners};
use super::{NetConfig, inquiry, machine};
use coscatter_base::codec::encode;
use coscatter_base::{MemberInfo, Rank};
use coscatter_channel::Buffers;
use coscatter_core::node::Overview;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const PLACES: usize = 8;
/// How long the other ranks of this machine have, together and each, to show that they are up. Paused ones delay this join by that.
const SIBLING_PATIENCE: Duration = Duration::from_millis(250);
const LEAST_PATIENCE: Duration = Duration::from_millis(20);
const BETWEEN_SEARCHES: Duration = Duration::from_millis(500);

pub(crate) struct StandIn {
    context: Context,
    acceptor: Acceptor,
    view: View,
    address: SocketAddr,
    search_at: Instant,
}

struct View(Overview, Buffers);

impl StandIn {
    /// Gives nothing if it cannot listen: a predecessor may still hold the ports. The join does not need it.
    pub fn bind(config: NetConfig) -> Option<StandIn> {
        if config.seeds.is_empty() {
            return None;
        }
        let ip = machine::choose_address(config.interface.as_deref(), &config.seeds).ok()?;
        let host = machine::host_name(config.host, ip);
        let overview = Overview::opening(config.rank, config.job_config.size, host.name.clone());
        let context = Context::new(config.key, config.rank, config.job_config, host, mio::Poll::new().ok()?);
        let (mut listeners, address) =
            Listeners::bind(&context, ip, config.ports, (&config.seeds, config.held_seeds)).ok()?;
        listeners.want_no_more_seeds();
        let view = View(overview, Buffers::new(&config.job_config));
        Some(StandIn {
            search_at: context.now,
            context,
            acceptor: Acceptor::new(listeners, PLACES),
            view,
            address,
        })
    }

    /// The seeds that it still has. They stay open for the rank, so that nobody is refused there meanwhile.
    pub fn into_seeds(mut self) -> HeldSeeds {
        self.acceptor.give_up_seeds()
    }

    /// Waits at most `timeout` for visitors, and serves them.
    pub fn turn(&mut self, timeout: Duration) {
        let StandIn { context, acceptor, view, address, search_at } = self;
        let mut events = mio::Events::with_capacity(4 * PLACES);
        // Only a signal makes this fail.
        let _ = context.poll.poll(&mut events, Some(timeout));
        context.now = Instant::now();
        for event in &events {
            match Source::of(event.token()) {
                Source::Listener(number) => acceptor.notify_listener(number),
                Source::Visitor(number) => acceptor.notify_visitor(context, view, number),
                _ => {}
            }
        }
        acceptor.run_due(context, view);
        for arrival in acceptor.arrivals() {
            match arrival {
                Arrival::Asker(asker) => inquiry::answer(&context.key, asker, &view.overview(0)),
                // Some rank is joining, and needs the seeds in the hands of one that passes member infos on.
                // Without such a rank on this machine, they would only be left vacant.
                Arrival::Post(_) | Arrival::Neighbour(_) if context.now >= *search_at => {
                    if has_running_sibling(context, *address) {
                        drop(acceptor.give_up_seeds());
                    }
                    *search_at = Instant::now() + BETWEEN_SEARCHES;
                }
                // They come again.
                Arrival::Post(_) | Arrival::Neighbour(_) | Arrival::Spare(..) => {}
            }
        }
    }
}

/// Whether a rank of this machine, but for the one at `own`, has opened its store and answers.
fn has_running_sibling(context: &Context, own: SocketAddr) -> bool {
    let siblings = Vec::from_iter(inquiry::ranks_here(&context.key).into_iter().filter(|&it| it != own));
    let is_opening = |its: &Overview| its.hosts.is_none() && its.status.storing == [its.rank];
    let patience = || (SIBLING_PATIENCE / siblings.len() as u32).max(LEAST_PATIENCE);
    siblings.iter().flat_map(|&it| inquiry::ask(it, &context.key, patience())).any(|its| !is_opening(&its))
}

impl Directory for View {
    fn member_info(&self, _: Rank) -> Option<&MemberInfo> {
        None
    }

    fn ranks_on_host(&self) -> usize {
        1
    }

    fn buffers(&self) -> &Buffers {
        &self.1
    }

    fn overview(&self, _: u32) -> Vec<u8> {
        encode(&self.0)
    }
}
