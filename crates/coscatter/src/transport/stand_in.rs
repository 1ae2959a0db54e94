//! Answers `coscatter status` for a rank whose store is slow to open, and which so has no node yet.

use super::acceptor::{Acceptor, Arrival};
use super::context::{Context, Directory, Source};
use super::listeners::Listeners;
use super::{NetConfig, inquiry, machine};
use coscatter_base::codec::encode;
use coscatter_base::{MemberInfo, Rank};
use coscatter_channel::Buffers;
use coscatter_core::node::Overview;
use std::time::{Duration, Instant};

const PLACES: usize = 8;

pub(crate) struct StandIn {
    context: Context,
    acceptor: Acceptor,
    view: View,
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
        let (mut listeners, _) =
            Listeners::bind(&context, ip, config.ports, (&config.seeds, config.held_seeds)).ok()?;
        listeners.want_no_more_seeds();
        let view = View(overview, Buffers::new(&config.job_config));
        Some(StandIn { context, acceptor: Acceptor::new(listeners, PLACES), view })
    }

    /// Waits at most `timeout` for visitors, and serves them.
    pub fn turn(&mut self, timeout: Duration) {
        let StandIn { context, acceptor, view } = self;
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
                Arrival::Post(_) | Arrival::Neighbour(_) => acceptor.give_up_seeds(),
                // It offers itself again.
                Arrival::Spare(..) => {}
            }
        }
    }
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
