//! One turn of a process: its node takes in what has come, works, and has its actions carried out.

use super::{Cue, Job};
use crate::agenda::{Draw, Pid, us};
use crate::mangle;
use crate::net::MemberInfos;
use crate::trace::{describe, is_control};
use anyhow::{Result, ensure};
use coscatter_base::{Time, mix};
use coscatter_channel::Frame;
use coscatter_core::node::{Action, Event};
use coscatter_os::Allowance;

const MOST_STOCKING_PROCESSES: usize = 512;

impl Job {
    pub(super) fn turn(&mut self, pid: Pid) -> Result<()> {
        let (now, born) = (self.agenda.now - self.processes[pid].born, self.processes[pid].born);
        let mut inbox = std::mem::take(&mut self.processes[pid].inbox);
        for event in inbox.drain(..) {
            self.note_event(pid, &event);
            self.processes[pid].node.iter_mut().next().expect("it is running").handle(now, event);
        }
        self.processes[pid].inbox = inbox;
        self.carry_out(pid)?;
        // With an allowance a node touches no memory ahead of need, which for thousands in one process would be gigabytes.
        let allowance = (self.processes.len() > MOST_STOCKING_PROCESSES).then(|| Allowance::of(usize::MAX));
        let (process, most) = (&mut self.processes[pid], self.scenario.hardware.turn);
        let Some(node) = process.node.as_mut().filter(|_| process.exit.is_none()) else { return Ok(()) };
        let alarm = || process.caller.alarm.lock().expect("a job has one thread");
        alarm().now = now;
        let busy = node.work(now);
        drop(allowance);
        let chunk_at = alarm().ready_at.filter(|&at| at > now).unwrap_or(Time::MAX);
        let wake_at = if busy { Time::ZERO } else { born + node.wake_at().min(chunk_at) };
        let fixed = self.net.machines[self.net.ends[pid].machine].turn.filter(|_| busy);
        let takes = fixed.unwrap_or_else(|| self.agenda.rng.up_to(if busy { most } else { most / 8 }));
        node.note_work(if busy { takes } else { Time::ZERO });
        if busy {
            let ran = takes / (1 + self.net.machines[self.net.ends[pid].machine].core_lag);
            node.note_core(ran, takes - ran);
        }
        process.free_at = self.agenda.now + us(1) + takes;
        process.turn_at = Time::MAX;
        self.wake(pid, wake_at);
        self.carry_out(pid)?;
        self.check_release(pid)?;
        let queued = self.net.ends[pid].queued_bytes as u64;
        let allowed = self.scenario.job_config.budget_bytes.clamp(2 << 20, 32 << 20)
            + self.scenario.largest_block_bytes();
        ensure!(queued <= allowed, "promise 15: {} has {queued} bytes in its links' queues", self.name(pid));
        Ok(())
    }

    fn note_event(&mut self, pid: Pid, event: &Event) {
        match event {
            Event::Frame(from, frame) => {
                self.processes[pid].control_messages += u64::from(is_control(frame));
                self.say(2, || format!("{} from r{from}: {}", self.name(pid), describe(frame)));
            }
            Event::LinkLost { peer, refused } => {
                self.say(2, || format!("{} loses r{peer}, refused: {refused}", self.name(pid)));
            }
            Event::Post(post) => {
                self.say(2, || format!("{} gets a post {:?}", self.name(pid), &post[..post.len().min(3)]))
            }
            _ => {}
        }
    }

    fn carry_out(&mut self, pid: Pid) -> Result<()> {
        while let Some(action) = self.processes[pid].node.as_mut().and_then(|node| node.poll()) {
            match action {
                Action::Send(to, mut frame, urgency) => {
                    frame.seal();
                    self.cue(pid, if urgency.urgent { Cue::Control } else { Cue::Bulk });
                    self.frames += 1;
                    self.processes[pid].control_messages += u64::from(is_control(&frame));
                    if let Some(traffic) = &mut self.traffic {
                        traffic.note(self.net.ends[pid].machine, self.scenario.places[to.index()], &frame)?;
                    }
                    let sum = frame.header.last_chunk().map_or(0, |sums| u64::from_le_bytes(*sums));
                    self.digest = mix(self.digest ^ sum ^ self.agenda.now.as_nanos() as u64);
                    self.tamper(&mut frame);
                    // The receiver closes a link on which it can't tell where a frame ends.
                    if Frame::payload_bytes(&frame.header).is_err() {
                        self.net.lose(&mut self.agenda, pid, to, false);
                        continue;
                    }
                    let known =
                        self.processes.member_info(pid, to).map(|member_info| member_info.incarnation);
                    self.net.send(&mut self.agenda, (pid, to), known, (frame, urgency));
                }
                Action::Flush => {}
                Action::Disconnect(peer) => self.net.disconnect(&mut self.agenda, pid, peer),
                Action::Post(to, post) => {
                    self.cue(pid, Cue::Post);
                    let post =
                        if self.forges(&post) { mangle::mutate(&mut self.agenda.rng, &post) } else { post };
                    self.net.post(&mut self.agenda, pid, to, post);
                }
                Action::Disk(request) => self.request_disk(pid, request)?,
                Action::Notice(notice) => self.notice(pid, notice)?,
            }
        }
        Ok(())
    }

    fn forges(&mut self, message: &[u8]) -> bool {
        self.forger.as_mut().is_some_and(|forger| forger.wants(&mut self.agenda.rng, message))
    }

    fn tamper(&mut self, frame: &mut Frame) {
        if self.to_damage > 0 && self.agenda.rng.one_in(4) {
            self.to_damage -= 1;
            mangle::damage(&mut self.agenda.rng, frame);
        } else if self.forges(&frame.payload) {
            mangle::forge(&mut self.agenda.rng, frame);
        }
    }
}
