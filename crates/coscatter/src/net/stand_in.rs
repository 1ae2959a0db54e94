//! Answers `coscatter status` for a rank whose store is slow to open, and which so has no node yet.

use super::context::{Context, Directory, Source};
use super::door::{Arrival, Door};
use super::listeners::Listeners;
use super::{NetConfig, inquiry, machine};
use coscatter_core::channel::Buffers;
use coscatter_core::model::codec::encode;
use coscatter_core::model::{Card, Rank};
use coscatter_core::node::Overview;
use std::time::{Duration, Instant};

const PLACES: usize = 8;

pub(crate) struct StandIn {
    context: Context,
    door: Door,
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
        let overview = Overview::opening(config.rank, config.terms.size, host.name.clone());
        let context = Context::new(config.key, config.rank, config.terms, host, mio::Poll::new().ok()?);
        let (mut listeners, _) = Listeners::bind(&context, ip, config.ports, &config.seeds).ok()?;
        listeners.want_no_more_seeds();
        let view = View(overview, Buffers::new(&config.terms));
        Some(StandIn { context, door: Door::new(listeners, PLACES), view })
    }

    /// Waits at most `timeout` for visitors, and serves them.
    pub fn turn(&mut self, timeout: Duration) {
        let StandIn { context, door, view } = self;
        let mut events = mio::Events::with_capacity(4 * PLACES);
        // Only a signal makes this fail.
        let _ = context.poll.poll(&mut events, Some(timeout));
        context.now = Instant::now();
        for event in &events {
            match Source::of(event.token()) {
                Source::Listener(number) => door.notify_listener(number),
                Source::Visitor(number) => door.notify_visitor(context, view, number),
                _ => {}
            }
        }
        door.run_due(context, view);
        for arrival in door.arrivals() {
            match arrival {
                Arrival::Asker(asker) => inquiry::answer(&context.key, asker, &view.overview()),
                // Some rank is joining, and needs the seeds in the hands of one that passes cards on.
                Arrival::Post(_) | Arrival::Neighbour(_) => door.give_up_seeds(),
            }
        }
    }
}

impl Directory for View {
    fn card(&self, _: Rank) -> Option<&Card> {
        None
    }

    fn ranks_on_host(&self) -> usize {
        1
    }

    fn buffers(&self) -> &Buffers {
        &self.1
    }

    fn overview(&self) -> Vec<u8> {
        encode(&self.0)
    }
}
