//! Whom a rank is waiting for: its status, its warnings, and the one wait that it gives up unasked.

use super::round::Current;
use super::{Node, Status, Ticket};
use crate::blocks::Results;
use coscatter_base::{Fault, Remedy, Settings, Time};
use coscatter_control::Heartbeat;
use std::time::Duration;

/// How often a cause for a warning is looked for, once a round has been open for long.
const LOOK_GAP: Duration = Duration::from_millis(200);

/// The wait for a close.
pub(super) struct CloseTimer {
    ticket: Ticket,
    /// For how long ranks have been unreachable, and when that was last seen if they still are.
    missed_for: Duration,
    pub missed_at: Option<Time>,
}

impl Node {
    /// What this rank knows about the job.
    pub fn status(&self) -> Status {
        let own = own_news(&self.settings, &self.results, &self.current, self.control.awaits_disk());
        let news = self.control.news(&self.mail, own);
        let stage = match &self.current {
            _ if self.commit_state.is_closed() => "closing",
            None if self.control.is_recovery() => "founding",
            None => "joining",
            Some(_) if !self.results.has_caught_up() => "catching up",
            Some(_) if self.control.holds_calls(&self.mail) => "held for a drain",
            Some(current) if !current.is_uncalled() && self.is_replacing_a_host() => "held for a drain",
            Some(current) => current.stage(),
        };
        // The news can be a heartbeat old, but there is no plan before all have called.
        let is_planned = matches!(stage, "exchanging" | "storing");
        let late = match self.current.as_ref().and_then(Current::awaited_in_step) {
            Some((_, ranks)) if !ranks.is_empty() => ranks,
            _ if news.called && !is_planned => news.late,
            _ => Vec::new(),
        };
        Status {
            decided: self.commit_state.decided(),
            stage: stage.into(),
            quiet: news.quiet.into_iter().filter(|rank| !news.unreachable.contains(rank)).collect(),
            late,
            unreachable: news.unreachable,
            catching_up: news.catching_up,
            out_of_credit: news.out_of_credit,
            storing: news.storing,
            short_of_copies: news.short_of_copies,
            leader: self.control.leader(),
        }
    }

    fn is_replacing_a_host(&self) -> bool {
        self.control.slow_hosts().iter().any(|it| it.remedy == Remedy::Moving)
    }

    /// No wait goes unexplained: after one timeout, then two, four and so on, a warning names the cause.
    pub(super) fn explain_waiting(&mut self) {
        let Some(open) = self.calls.as_ref().and_then(|calls| calls.open.front()) else { return };
        let (round, waited) = (open.round, self.mail.now.saturating_sub(open.began));
        let last = if self.warned.0 == round { self.warned.1 } else { Duration::ZERO };
        if waited < self.settings.timeout.max(2 * last) || self.mail.now < self.looked_at + LOOK_GAP {
            return;
        }
        self.looked_at = self.mail.now;
        // A step may be open for hours, so only the wait of its present call counts.
        let awaited = self.current.as_ref().and_then(Current::awaited_in_step);
        if self.is_between_calls() || awaited.is_some_and(|it| self.mail.now < it.0 + self.settings.timeout) {
            return;
        }
        let status = self.status();
        // A large round waits for credit and for disks as a matter of course, but not for this long.
        let is_usual = waited < self.settings.timeout.saturating_mul(12);
        let is_missing =
            [&status.unreachable, &status.catching_up, &status.late].iter().any(|ranks| !ranks.is_empty());
        let is_own_cause = self.control.cannot_save() || self.control.holds_calls(&self.mail);
        if !is_own_cause && (status.waiting_for().is_empty() || (is_usual && !is_missing)) {
            return;
        }
        self.warned = (round, waited);
        let disk = if self.control.cannot_save() { "; this rank cannot save the log" } else { "" };
        let line = format!("round {round} has been open for {} s: {status}{disk}", waited.as_secs());
        // Thousands of ranks have the same news, so only the highest in the tree that wait say it aloud.
        if disk.is_empty() && self.control.parent_waits(&self.mail) {
            tracing::info!("{line}");
        } else {
            tracing::warn!("{line}");
        }
    }

    /// A rank that can't catch up for its disk fails the round, as for any full disk, once somebody has called it.
    pub(super) fn refuse_for_disk(&mut self) {
        let is_called = || match self.results.may_pass_repair() {
            // Only this rank's own call shows whether the round needs its disk.
            true => self
                .calls
                .as_ref()
                .and_then(|it| it.open.front()?.call.as_ref())
                .is_some_and(|it| it.stores()),
            false => self.control.news(&self.mail, Heartbeat::default()).called,
        };
        if self.results.has_refusal()
            && self.current.as_ref().is_some_and(Current::is_uncalled)
            && is_called()
        {
            self.results.take_refusal().into_iter().for_each(|fault| self.control.vote_no(fault));
        }
    }

    /// So does one that can't catch up for lack of address space, once its own caller has.
    pub(super) fn refuse_for_memory(&mut self) {
        if let Some(bytes) = self.denied_bytes.filter(|_| self.results.has_put_off_a_repair()) {
            self.control.vote_no(Fault::OutOfMemory { rank: self.settings.rank, bytes: bytes as u64 });
        }
    }

    /// A join that has no room for the rank's kept blocks gives that cause, and does not wait until it times out.
    pub(super) fn end_join_without_memory(&mut self) {
        if self.results.has_no_room_for_blocks()
            && !self.results.has_caught_up()
            && self.joining.take().is_some()
        {
            let cause = "out of memory or address space for its kept blocks; raise ulimit -v or -d".into();
            self.stop(coscatter_base::Stop::CannotJoin { rank: self.settings.rank, cause });
        }
    }

    /// A close can't wait for ever: the others may have heard that the job is closed, and gone for good.
    ///
    /// Only the time with ranks unreachable counts. Before that it may have waited for hours, for a rank that writes its output.
    pub(super) fn end_abandoned_close(&mut self) {
        let close = self.calls.iter().flat_map(|calls| &calls.open).filter(|open| open.is_close);
        let Some(ticket) = close.filter_map(|open| open.ticket).next() else { return };
        let (now, is_missing) = (self.mail.now, !self.status().unreachable.is_empty());
        let close_timer = self.close_timer.take_if(|close_timer| close_timer.ticket == ticket);
        let missed_for = close_timer.map_or(Duration::ZERO, |it| {
            it.missed_for + it.missed_at.filter(|_| is_missing).map_or(Duration::ZERO, |at| now - at)
        });
        self.close_timer = Some(CloseTimer { ticket, missed_for, missed_at: is_missing.then_some(now) });
        if missed_for > self.settings.timeout.saturating_mul(3) {
            self.give_up(ticket);
        }
    }
}

/// What this rank adds to the news of the job.
pub(super) fn own_news(
    settings: &Settings,
    results: &Results,
    current: &Option<Current>,
    is_saving: bool,
) -> Heartbeat {
    let is_storing = is_saving
        || results.is_checking_files()
        || current.as_ref().is_some_and(|round| round.stage() == "storing");
    let catching_up = if results.lacks_nothing() { Vec::new() } else { vec![settings.rank] };
    Heartbeat {
        catching_up,
        out_of_credit: current.as_ref().map_or(Vec::new(), Current::debtors),
        storing: Vec::from_iter(is_storing.then_some(settings.rank)),
        short_of_copies: Vec::from_iter(results.is_short_of_copies().then_some(settings.rank)),
        ..Heartbeat::default()
    }
}
