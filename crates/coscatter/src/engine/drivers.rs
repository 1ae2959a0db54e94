//! The two who turn the engine: its own thread, and a caller who waits for it.

use super::alarm::Alarm;
use super::floats::PlainFloats;
use super::helm::Helm;
use super::spin::BRIEF_ROUND;
use super::turns::Engine;
use crate::desk::{Drive, End};
use crate::error::Error;
use crate::logs::Logs;
use crate::threads;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tracing::Dispatch;

/// How often the engine looks whether the program has installed a subscriber for logs.
const LOGS_CHECK: Duration = Duration::from_secs(1);

/// What the engine's thread shares with the callers who stand in for it.
pub(super) struct Shared {
    pub helm: Helm<Option<Engine>>,
    /// Set only by whoever has the helm.
    alarm: Alarm,
    /// See [`Engine::wants_caller`].
    wants_caller: AtomicBool,
    logs: Dispatch,
}

impl Shared {
    /// It has no engine yet.
    pub fn new(alarm: Alarm, logs: &Logs) -> Shared {
        Shared { helm: Helm::new(None), alarm, wants_caller: false.into(), logs: logs.subscriber() }
    }

    /// The loop of the engine's own thread.
    pub fn run(&self, logs: &mut Logs) -> End {
        let mut logs_checked = Instant::now();
        loop {
            if logs_checked.elapsed() > LOGS_CHECK {
                logs.give_way();
                logs_checked = Instant::now();
            }
            let mut helm = self.helm.lock();
            let Some(engine) = helm.as_mut() else { return End::Dropped };
            let sleep = engine.turn().unwrap_or_default();
            if let Some(end) = engine.finish() {
                return end;
            }
            self.wants_caller.store(engine.wants_caller(), Relaxed);
            let nap = engine.nap(sleep);
            if nap.is_zero() {
                continue;
            } else if let Err(error) = self.alarm.set(nap) {
                return End::Broken(alarm_failed(error));
            }
            drop(helm);
            self.alarm.wait();
        }
    }
}

impl Drive for Shared {
    fn drive(&self, is_done: &dyn Fn() -> bool) {
        let began = Instant::now();
        let is_late = || began.elapsed() > BRIEF_ROUND;
        if !self.wants_caller.load(Relaxed) {
            return;
        }
        let gives_up = || is_done() || is_late();
        self.helm.take_over(gives_up, |engine| {
            let Some(engine) = engine else { return };
            let (_logs, _floats) = (Logs::share(self.logs.clone()), PlainFloats::enter());
            // If this fails, the thread only wakes for nothing.
            let _ = self.alarm.turn_off();
            let drove = threads::contain(|| engine.drive(is_done, is_late));
            let sleep = self.alarm.turn_on(*drove.as_ref().unwrap_or(&Duration::ZERO));
            match drove.and(sleep.map_err(alarm_failed)) {
                Ok(()) => self.wants_caller.store(engine.wants_caller(), Relaxed),
                Err(error) => engine.halt = Some(End::Broken(error)),
            }
        });
    }
}

pub(super) fn alarm_failed(error: std::io::Error) -> Error {
    Error::from_io("setting the engine's alarm", error)
}
