//! The turns of a caller who waits for letters. They move frames, and leave the rest of the node alone while nothing else comes.

use super::{Driver, Engine};
use crate::progress::requests::Message;
use coscatter_core::node::Distance;
use std::time::{Duration, Instant};

/// After so long a wait, whole turns take over, which know when to stop spinning.
const SHORT_WAIT: Duration = Duration::from_millis(2);
/// After so long, the caller offers its core between two looks.
const SELFISH_WAIT: Duration = Duration::from_micros(20);
/// How often the sockets are looked at while all awaited letters are of this host.
const SOCKETS_GAP: Duration = Duration::from_micros(200);

impl Engine {
    /// Gives a sleep as a turn does, once the caller `is_done`. It gives none as soon as a whole turn is due.
    pub(super) fn short_turns(&mut self, began: Instant, is_done: &impl Fn() -> bool) -> Option<Duration> {
        // Only a whole turn looks at what is left of a limited address space.
        if !self.node.is_in_step()
            || self.end.is_some()
            || self.halt.is_some()
            || !self.headroom.is_unlimited()
        {
            return None;
        }
        let mut free_lists = self.free_lists.take()?;
        let is_over = free_lists.lend(|| {
            while began.elapsed() < SHORT_WAIT && self.short_turn() {
                if is_done() {
                    return true;
                }
                let Some(distance) = self.node.awaited_letters() else { break };
                self.look(began, if distance == Distance::Far { Duration::ZERO } else { SOCKETS_GAP });
            }
            false
        });
        self.free_lists = Some(free_lists);
        if !is_over {
            return None;
        }
        self.spin.note_brief_wait();
        // Traffic that has been seen rings no alarm any more.
        Some(if self.net.is_turn_due() {
            Duration::ZERO
        } else {
            self.node.wake_at().saturating_sub(self.clock.now())
        })
    }

    /// False if it has found more to do than letters.
    fn short_turn(&mut self) -> bool {
        if self.requests.has_messages() && !self.requests.collect_calls_in_step(&mut self.messages) {
            return false;
        }
        // What leaves goes first, since the neighbours wait for it.
        if self.messages.is_empty() && self.net.has_had_traffic(SOCKETS_GAP) {
            self.net.turn(&self.node, Duration::ZERO, &mut self.events);
        }
        let now = self.clock.now();
        for message in self.events.drain(..).map(Message::Event).chain(self.messages.drain(..)) {
            let Message::Event(event) = message else { unreachable!("only calls were collected") };
            self.node.handle(now, event);
        }
        let is_enough = self.node.work_on_step(now);
        self.carry_out(Driver::Caller);
        is_enough
    }

    /// Spins until a short turn has something to do, or it is time to look at the deadline.
    #[inline(never)] // Profiles leave it out by its name.
    fn look(&mut self, began: Instant, sockets_gap: Duration) {
        let until = began.elapsed() + super::POLL_SLICE;
        while !self.net.has_had_traffic(sockets_gap) && !self.requests.has_messages() {
            match began.elapsed() {
                waited if waited > until => break,
                waited if waited > SELFISH_WAIT => std::thread::yield_now(),
                _ => std::hint::spin_loop(),
            }
        }
    }
}
