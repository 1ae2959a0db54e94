//! Connections that don't know the key, or only overheard those that do.

use super::*;
use crate::transport::acceptor::Acceptor;
use crate::transport::handshake::{Handshake, MESSAGE_BYTES, Message, Word};
use crate::transport::listeners::Listeners;
use crate::transport::socket::{Socket, if_ready};
use std::io::IoSlice;
use std::net::TcpListener;

fn write(socket: &Socket, bytes: &[u8]) {
    // It would block while it connects, and fails if we have been thrown out.
    while let Ok(None) = if_ready(socket.send(&[IoSlice::new(bytes)], &[])) {}
}

/// Turns `peers` until a handshake message has come, or the socket is closed.
fn read(peers: &mut [Peer], socket: &Socket) -> Option<[u8; MESSAGE_BYTES]> {
    let (mut bytes, mut received) = ([0; MESSAGE_BYTES], Ok(None));
    run(peers, |_| {
        received = if_ready(socket.receive(&mut bytes));
        !matches!(received, Ok(None))
    });
    received.is_ok().then_some(bytes)
}

/// Gives rank 0 an acceptor with `places` places.
fn narrow_acceptor(peers: &mut [Peer], places: usize) {
    let (listeners, address) =
        Listeners::bind(&peers[0].net.context, [127, 0, 0, 1].into(), None, Default::default()).unwrap();
    peers[0].net.acceptor = Acceptor::new(listeners, places);
    peers[0].member_info.address = address;
    let member_info = peers[0].member_info.clone();
    peers.iter_mut().for_each(|peer| peer.learn(&member_info));
}

/// Stands between rank 1 and rank 0, and passes on the first `count` messages of a dial, after `tamper`.
fn overhear(peers: &mut [Peer], count: usize, tamper: impl Fn(usize, &mut [u8])) -> Vec<[u8; MESSAGE_BYTES]> {
    let trap = Socket::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let member_info = MemberInfo { address: trap.address().unwrap(), ..peers[0].member_info.clone() };
    peers[1].learn(&member_info);
    peers[1].send(0, frame(1, 0), ORDINARY);
    let mut dialler = None;
    run(peers, |_| {
        dialler = if_ready(trap.accept()).unwrap();
        dialler.is_some()
    });
    let ends = [dialler.unwrap(), Socket::connect(peers[0].member_info.address).unwrap()];
    let mut heard = Vec::new();
    for step in 0..count {
        let Some(mut message) = read(peers, &ends[step % 2]) else { break };
        heard.push(message);
        tamper(step, &mut message);
        write(&ends[1 - step % 2], &message);
    }
    drop(ends);
    run(peers, |peers| !peers[1].losses.is_empty() && peers[0].net.acceptor.visitors() == (0, 0));
    heard
}

#[test]
fn a_rank_with_another_key_gets_nothing_in_and_is_refused() {
    for hosts in BOTH_WAYS {
        let mut peers = job(&hosts[..1]);
        let member_info = peers[0].member_info.clone();
        peers.push(Peer::new(NetConfig { key: Key::from_secret(b"other"), ..config(1, hosts[1]) }, 10));
        peers[1].learn(&member_info);
        peers[1].send(0, frame(0, 10), ORDINARY);
        peers[1].net.post(member_info.address, noise(0, 10));
        run(&mut peers, |peers| peers[1].losses == [(0, true)] && peers[1].net.posts.is_empty());
        assert!(peers[0].frames.is_empty() && peers[0].posts.is_empty() && peers[0].losses.is_empty());
    }
}

#[test]
fn garbage_is_thrown_out_without_a_word_and_disturbs_no_link() {
    let mut peers = linked(["a", "b"]);
    let (key, address) = (config(0, "").key, peers[0].member_info.address);
    for seed in 0..400 {
        let stranger =
            if seed % 2 == 0 { Socket::connect(address) } else { Socket::connect_locally(&key, address) };
        let stranger = stranger.unwrap();
        write(&stranger, &noise(seed, 1 + mix(seed) as usize % (3 * MESSAGE_BYTES)));
        stranger.finish();
        peers[1].send(0, frame(seed as u32, 10), ORDINARY);
        assert_eq!(read(&mut peers, &stranger), None);
    }
    run(&mut peers, |peers| peers[0].frames.len() == 400);
    assert!(peers[0].losses.is_empty() && peers[0].posts.is_empty());
}

#[test]
fn an_idle_flood_takes_few_descriptors_and_keeps_no_rank_out() {
    let mut peers = job(&["a", "b", "a"]);
    narrow_acceptor(&mut peers, 8);
    let (key, address) = (config(0, "").key, peers[0].member_info.address);
    let mut flood = std::collections::VecDeque::new();
    for step in 0.. {
        for _ in 0..20 {
            // One byte gets a connection past the kernel's own wait for data.
            let idle = [Socket::connect(address).unwrap(), Socket::connect_locally(&key, address).unwrap()];
            write(&idle[0], b"c");
            flood.extend(idle);
        }
        flood.drain(..flood.len().saturating_sub(200));
        if step == 5 {
            assert_eq!(peers[0].net.acceptor.visitors(), (8, 0));
            peers[1].net.post(address, noise(0, 10));
            peers[1..].iter_mut().for_each(|peer| peer.send(0, frame(0, 0), ORDINARY));
        }
        peers.iter_mut().for_each(|peer| peer.turn(Duration::ZERO));
        assert!(peers[0].net.acceptor.visitors().0 <= 8 && step < 500);
        if (peers[0].frames.len(), peers[0].posts.len()) == (2, 1) {
            break;
        }
    }
    assert!(peers.iter().all(|peer| peer.losses.is_empty()));
}

#[test]
fn the_silent_give_up_their_descriptors_when_the_acceptor_gets_fewer() {
    let mut peers = job(&["a"]);
    narrow_acceptor(&mut peers, 8);
    let (key, address) = (config(0, "").key, peers[0].member_info.address);
    let _idle = [(); 8].map(|()| Socket::connect_locally(&key, address).unwrap());
    for step in 0.. {
        peers[0].turn(Duration::ZERO);
        assert!(step < 500);
        if peers[0].net.acceptor.visitors().0 == 8 {
            break;
        }
    }
    peers[0].net.acceptor.set_places(3);
    assert_eq!(peers[0].net.acceptor.visitors(), (3, 0));
}

#[test]
fn an_idle_stranger_is_thrown_out_in_the_end() {
    let mut peers = job(&["a"]);
    let idle = Socket::connect_locally(&config(0, "").key, peers[0].member_info.address).unwrap();
    assert_eq!(read(&mut peers, &idle), None);
}

#[test]
fn a_replayed_handshake_makes_no_link_and_takes_one_place() {
    let mut peers = job(&["a", "b"]);
    let heard = overhear(&mut peers, 4, |_, _| {});
    run(&mut peers, |peers| peers[0].losses.len() == 1); // The true handshake did make a link.
    let replays = [(); 2].map(|()| Socket::connect(peers[0].member_info.address).unwrap());
    write(&replays[0], &heard[0]);
    assert!(read(&mut peers, &replays[0]).is_some_and(|challenge| challenge != heard[1]));
    write(&replays[1], &heard[0]);
    assert_eq!(read(&mut peers, &replays[1]), None);
    write(&replays[0], &heard[2]);
    assert_eq!(read(&mut peers, &replays[0]), None);
    assert_eq!(peers[0].losses.len(), 1);
}

#[test]
fn a_dialler_proves_nothing_to_an_echo_or_to_a_replayed_challenge() {
    let mut peers = job(&["a", "b"]);
    let old_challenge = overhear(&mut peers, 2, |_, _| {})[1];
    for answer in [None, Some(old_challenge)] {
        let trap = TcpListener::bind("127.0.0.1:0").unwrap();
        let member_info = MemberInfo { address: trap.local_addr().unwrap(), ..peers[0].member_info.clone() };
        peers[1].learn(&member_info);
        peers[1].send(0, frame(1, 0), ORDINARY);
        let stranger = std::thread::spawn(move || {
            let ((mut stream, _), mut hello) = (trap.accept().unwrap(), [0; MESSAGE_BYTES]);
            std::io::Read::read_exact(&mut stream, &mut hello).unwrap();
            std::io::Write::write_all(&mut stream, &answer.unwrap_or(hello)).unwrap();
            std::io::Read::read(&mut stream, &mut hello).unwrap()
        });
        run(&mut peers, |_| stranger.is_finished());
        assert_eq!(stranger.join().unwrap(), 0);
    }
}

#[test]
fn damage_to_a_handshake_ends_it_but_is_no_refusal() {
    for damaged in 0..4 {
        let mut peers = job(&["a", "b"]);
        let heard = overhear(&mut peers, 5, |step, bytes| bytes[30] ^= u8::from(step == damaged));
        assert_eq!((heard.len(), &peers[1].losses), (damaged + 1, &vec![(0, false)]));
    }
}

#[test]
fn a_post_that_is_damaged_or_too_long_is_not_delivered() {
    const POST: &[u8; 12] = b"a short post";
    let (mut peers, key) = (job(&["a"]), config(0, "").key);
    for (bytes, is_damaged, delivered) in [(12, true, 0), (u32::MAX, false, 0), (12, false, 1)] {
        let mut handshake =
            Handshake::new(Socket::connect_locally(&key, peers[0].member_info.address).unwrap());
        handshake.say(&key, &Message { bytes, ..Message::of(Word::Post) }, &[]).unwrap();
        run(&mut peers, |_| handshake.hear(&key, &[Word::Challenge]).unwrap().is_some());
        handshake.say(&key, &Message::of(Word::Proof), &[]).unwrap();
        // Eight bytes go unencrypted, and the rest and the tag as they should.
        let mut sent = if is_damaged { 8 } else { 0 };
        write(&handshake.socket, &POST[..sent]);
        handshake.send_body(&key, POST, &mut sent).unwrap();
        assert_eq!((read(&mut peers, &handshake.socket), peers[0].posts.len()), (None, delivered));
    }
}

#[test]
fn a_crowd_many_times_the_size_of_the_acceptor_all_gets_through() {
    let mut peers = job(&["a"; 60]);
    narrow_acceptor(&mut peers, 4);
    let address = peers[0].member_info.address;
    for (number, peer) in (0..).zip(&mut peers) {
        peer.net.post(address, noise(number, 100));
    }
    run(&mut peers, |peers| {
        let (silent, vouched) = peers[0].net.acceptor.visitors();
        assert!(silent + vouched <= 8);
        peers[0].posts.len() == 60
    });
}
