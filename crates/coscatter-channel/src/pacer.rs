//! Rate.
use super::knob;
use coscatter_base::Time;
use std::time::Duration;

#[derive(Default)]
pub(super) struct Pacer {
    pub bytes_per_s: f64,
    pub free_at: Time,
    waits_s: [f64; 4],
    queue_s: f64,
    judged_at: Time,
    clear_s: f64,
    /// When it last had nothing to send.
    pub idle_at: Time,
}

impl Pacer {
    pub fn send(&mut self, now: Time, bytes: usize) {
        let earliest = now.saturating_sub(Duration::from_secs_f64(knob("LEAD", 0.07)));
        if self.free_at < earliest { self.idle_at = now; }
        self.free_at = self.free_at.max(earliest) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
    }

    pub fn judge(&mut self, now: Time, sent_at: Time, wait_s: f64, ranks: f64) {
        if sent_at <= self.judged_at {
            return;
        }
        let span_s = (sent_at - self.judged_at).as_secs_f64().min(0.2);
        self.judged_at = sent_at;
        self.waits_s.rotate_right(1);
        self.waits_s[0] = wait_s;
        let queue_s = self.waits_s[..knob("MINS", 3.0) as usize].iter().copied().fold(0.15, f64::min);
        let rise_s = queue_s - std::mem::replace(&mut self.queue_s, queue_s);
        let target = knob("QT", 0.025);
        self.clear_s = if queue_s < target * knob("CLEAR", 0.5) { self.clear_s + span_s } else { 0.0 };
        let change = (knob("KI", 2.0) * (target - queue_s) + knob("HAI", 0.3) * self.clear_s.min(3.0)) * span_s - knob("KP", 2.0) * rise_s;
        let _ = (now, ranks);
        self.bytes_per_s *= (change * knob("ADAPT", 1.0)).exp();
    }
}
