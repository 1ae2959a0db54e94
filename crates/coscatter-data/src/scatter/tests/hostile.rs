//! Nonsense in messages and in lent pages may stop a round or spoil its answer, but causes no panic and no endless work.

use super::harness::{Job, Link, Member, Running};
use super::zones::ZONED;
use super::{SCATTERED, USUAL};
use crate::ExchangeError;
use crate::flow::conditions::Conditions;
use crate::flow::message::{Extent, Form, Handoff, Header, Message, Span, Stage, begin_record, take_record};
use crate::plan::Plan;
use bytes::Bytes;
use coscatter_base::codec::encode;
use coscatter_base::{Durability, Malformed, Rank, mix};

/// Small jobs, which between them send every kind of message. No block ends where a tile does.
fn small_job(seed: u64) -> Job {
    let pick = |salt: u64, bound: u64| (mix(seed << 8 | salt) % bound) as usize;
    let writes: [fn(u32) -> u64; 3] = [|_| 5, |_| 700, |rank| if rank == 1 { 9000 } else { 5 }];
    let job = Job {
        ranks: 4,
        writes: writes[pick(0, 3)],
        cells: [333, 5003, 1 << 33][pick(1, 3)],
        binades: [0, 0, 2040][pick(2, 3)],
        budget_bytes: 128 << 10,
        durability: [Durability::Bare, Durability::Stored][pick(3, 2)],
        moves: pick(4, 2) == 0,
        may_start_early: pick(5, 2) == 0,
        link: [Link::Slow, Link::Fast][pick(6, 2)],
        seed,
        ..USUAL
    };
    if pick(7, 16) == 0 {
        Job { ranks: 26, host: |rank| rank, writes: |_| 30, seed, ..SCATTERED }
    } else {
        job
    }
}

pub fn damage(mut below: impl FnMut(u64) -> u64, message: &mut Bytes) {
    let mut bytes = message.to_vec();
    // Headers lie near the start.
    let reach = bytes.len().min(1 << below(12));
    let at = below(reach as u64) as usize;
    match below(6) {
        0 => bytes[at] = below(256) as u8,
        1 => bytes[at] = [0, 1, 0x7f, 0xff][below(4) as usize],
        2 => bytes[at] ^= 1 << below(8),
        3 => bytes[at] = bytes[at].wrapping_add(1),
        4 => drop(bytes.splice(at..at, vec![0xff; below(10) as usize])),
        _ => bytes.extend_from_within(at.min(2)..),
    }
    *message = bytes.into();
}

/// Gives whether the round stopped. If it ended instead, its blocks must be readable.
fn endure(mut running: Running, mut meddle: impl FnMut(&mut Running, &mut Bytes)) -> bool {
    let has_stopped = running.settle(&mut meddle).is_err();
    for member in running.members.iter_mut().filter(|member| !has_stopped && member.exchange.is_done()) {
        let block = member.exchange.take_result().unwrap().0;
        assert!(block.touched::<f64>(0).all(|(offset, _)| offset < block.shape().1));
    }
    has_stopped
}

#[test]
fn no_change_to_a_message_causes_a_panic() {
    let stops = |&seed: &u64| {
        endure(small_job(seed).start(), |running, message| {
            if running.below(8 << (seed % 5)) == 0 {
                damage(|bound| running.below(bound), message);
            }
        })
    };
    let stopped = (0..2000).filter(stops).count();
    assert!((300..1900).contains(&stopped), "{stopped} rounds stopped");
}

#[test]
fn no_change_to_a_message_of_a_round_that_is_partitioned_twice_causes_a_panic() {
    let stops = |&seed: &u64| {
        let job = Job { ranks: 4, cells: 12_001, writes: |_| 4000, has_pairs: seed % 3 == 0, seed, ..ZONED };
        endure(job.start(), |running, message| {
            if running.below(4 << (seed % 5)) == 0 {
                damage(|bound| running.below(bound), message);
            }
        })
    };
    let stopped = (0..1000).filter(stops).count();
    assert!((300..1000).contains(&stopped), "{stopped} rounds stopped");
}

#[test]
fn no_message_that_stands_in_for_another_causes_a_panic() {
    for seed in 0..600 {
        let mut seen = Vec::<Bytes>::new();
        endure(small_job(seed).start(), |running, message| {
            seen.push(message.clone());
            if running.below(8 << (seed % 4)) == 0 {
                *message = seen[seen.len() - 1 - running.below(seen.len().min(12) as u64) as usize].clone();
            }
        });
    }
}

#[test]
fn nothing_that_a_lent_page_turns_into_causes_a_panic() {
    let mut scribbled = 0;
    for seed in 0..600 {
        endure(small_job(seed).start(), |running, message| {
            let Ok((Message::Handoff, mut records)) = Message::read(message) else { return };
            let lists = std::iter::from_fn(|| Some(take_record::<Handoff>(&mut records).ok()?.1));
            let spans = Vec::from_iter(lists).concat();
            for Span { extent, .. } in spans.chunks_exact(size_of::<Span>()).map(bytemuck::pod_read_unaligned)
            {
                for at in 10 * extent.start as usize..10 * (extent.start + extent.len) as usize {
                    let byte = [0xff, 0, 0x7f, running.below(256) as u8][seed as usize % 4];
                    if running.below(1 << (seed / 4 % 8)) == 0 {
                        // SAFETY: the span lies in its sender's pool, and no slice of that is alive between turns.
                        unsafe {
                            running.members[running.turn.index()].workspace.pool.as_ptr().add(at).write(byte)
                        };
                        scribbled += 1;
                    }
                }
            }
        });
    }
    assert!(scribbled > 100_000);
}

#[test]
fn garbage_in_a_ranks_own_pool_stops_its_scatter_without_a_panic() {
    // The array is so vast that a write's position waits in the pool too, and it ends within the partition that is written to.
    let mut reasons = Vec::new();
    for ranks in 2..=4 {
        let (cells, aim) = (5_000_000_003, |_, random| 5_000_000_002 - random % 50_000);
        let job = Job { ranks, cells, aim, writes: |_| 300_000, budget_bytes: 32 << 20, ..USUAL };
        for turns in 1..4 {
            let Member { mut exchange, mut workspace, .. } = job.start().members.remove(0);
            let conditions = Conditions {
                link_is_fast: false,
                is_known_fast: false,
                window_bytes: 32 << 10,
                can_report: true,
                near_unacked_bytes: 0,
            };
            (0..turns).for_each(|_| _ = exchange.work(&mut workspace, conditions).unwrap());
            // SAFETY: that is the whole pool, and no slice of it is alive between turns.
            unsafe { workspace.pool.as_ptr().write_bytes(0xff, workspace.pool.bytes()) };
            exchange.follow(&Plan::default()).unwrap();
            reasons.extend((0..1000).find_map(|_| exchange.work(&mut workspace, conditions).err()));
        }
    }
    let is_expected = |it: &ExchangeError| {
        matches!(it, ExchangeError::Malformed(Malformed("a staged entry lies in no block")))
    };
    assert!(reasons.iter().any(is_expected), "{reasons:?}");
}

#[test]
fn a_span_is_read_only_if_it_lies_in_its_senders_pool() {
    let room = (USUAL.job_config().staging_bytes() / 10) as u32;
    let is_accepted = |has_pool: bool, start, len| {
        let mut members = USUAL.start().members;
        let handoff = Handoff { stage: Stage::Merger, until: 0, served: Default::default(), is_last: true };
        let span = Span { position: 0, extent: Extent { start, len } };
        let mut message = encode(&Message::Handoff);
        begin_record(&mut message, &handoff, size_of::<Span>());
        let message = [&message[..], bytemuck::bytes_of(&span)].concat().into();
        let pool = has_pool.then(|| members[1].workspace.pool.clone());
        match members[0].exchange.handle((Rank(1), pool), &message) {
            Err(ExchangeError::Malformed(Malformed("a span lies outside its pool"))) => false,
            other => other.map(|()| true).unwrap(),
        }
    };
    assert!(is_accepted(true, 0, room) && is_accepted(true, room - 1, 1) && !is_accepted(false, 0, 1));
    for (start, len) in [(0, room + 1), (room, 1), (1, u32::MAX), (u32::MAX, 1), (u32::MAX, 0)] {
        assert!(!is_accepted(true, start, len), "{len} from {start}");
    }
}

#[test]
fn a_record_that_ends_inside_an_entry_is_refused() {
    for (kind, owner) in [(Message::Data(Default::default()), 0), (Message::Forwarded, 0)] {
        let is_accepted = |bytes: usize| {
            let (mut exchange, mut message) = (USUAL.start().members.remove(0).exchange, encode(&kind));
            let position = exchange.context.routes.tiling.position(Rank(owner), 0);
            begin_record(
                &mut message,
                &Header { position, counted: 1, form: Form::Raw, is_streamed: false },
                bytes,
            );
            message.resize(message.len() + bytes, 0);
            exchange.handle((Rank(2), None), &message.into()).is_ok()
        };
        assert_eq!([9, 10, 11].map(is_accepted), [false, true, false]);
    }
}
