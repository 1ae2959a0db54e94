//! What a link to another host does to spare packets and wakings.

use super::*;
use crate::transport::socket::Socket;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::io::IoSlice;

#[test]
fn a_receipt_comes_once_the_other_host_has_the_frame_though_its_rank_does_not_run() {
    const FRAMES: u32 = 64;
    let mut peers = linked(["a", "b"]);
    assert!(peers.iter().all(|peer| peer.packet_bytes.is_some_and(|bytes| bytes > 500)));
    for number in 0..FRAMES {
        peers[0].send(1, frame(number, 250_000), Urgency { receipt: Some(number), ..ORDINARY });
    }
    // The receiver does not run, so only its kernel takes any in.
    run(&mut peers[..1], |peers| !peers[0].receipts.is_empty());
    settle(&mut peers[..1]);
    let receipts = peers[0].receipts.len();
    assert!(receipts < FRAMES as usize);
    run(&mut peers, |peers| peers[0].receipts.len() == FRAMES as usize);
    assert_eq!(peers[0].receipts, Vec::from_iter(0..FRAMES));
}

#[test]
fn a_short_frame_is_noticed_after_a_long_one_that_came_in_parts() {
    let mut peers = linked(["a", "b"]);
    // Each is more than a turn writes.
    for (number, length) in [(1, 3 << 20), (2, 0), (3, 700_000), (4, 10)] {
        peers[0].send(1, frame(number, length), ORDINARY);
        run(&mut peers, |peers| peers[1].frames.len() == number as usize);
    }
}

#[test]
fn a_new_connection_offers_room_for_several_long_packets_and_is_reported_only_with_what_it_awaits() {
    let listener = Socket::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let sender = Socket::connect(listener.address().unwrap()).unwrap();
    let is_ready = |socket: &Socket, flags, tv_sec| {
        poll(&mut [PollFd::new(socket, flags)], Some(&Timespec { tv_sec, tv_nsec: 100_000_000 })).unwrap() > 0
    };
    let send = |bytes: usize| {
        assert!(is_ready(&sender, PollFlags::OUT, 60));
        assert_eq!(sender.send(&[IoSlice::new(&vec![0; bytes])], &[]).unwrap(), bytes);
    };
    send(1000);
    assert!(is_ready(&listener, PollFlags::IN, 60));
    let receiver = listener.accept().unwrap();
    assert!([&sender, &receiver].iter().all(|it| it.receive_buffer_bytes() >= 500_000));
    receiver.await_bytes(2000);
    assert!(!is_ready(&receiver, PollFlags::IN, 0));
    send(1000);
    assert!(is_ready(&receiver, PollFlags::IN, 60));
}
