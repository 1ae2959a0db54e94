//! The pools that local links bring.

use super::*;
use crate::Error;
use crate::transport::acceptor::Acceptor;
use crate::transport::listeners::Listeners;
use crate::transport::pool::{View, sealed_file};

fn last_byte(pool: &Region) -> *mut u8 {
    pool.as_ptr().wrapping_add(pool.bytes() - 1)
}

fn write(peer: &Peer, byte: u8) {
    // SAFETY: the byte lies in the peer's own pool.
    unsafe { last_byte(&peer.net.pool()).write_volatile(byte) }
}

fn read(pool: &Region) -> u8 {
    // SAFETY: the byte lies in the pool.
    unsafe { last_byte(pool).read_volatile() }
}

#[test]
fn a_local_link_brings_each_side_the_others_pool_before_any_frame_and_a_far_one_none() {
    assert!(linked(["a", "b"]).iter().all(|peer| peer.pools.is_empty()));
    let peers = linked(["a", "a"]);
    for (owner, reader) in [(&peers[0], &peers[1]), (&peers[1], &peers[0])] {
        let [(view, 0)] = &reader.pools[..] else { panic!("{:?}", reader.pools) };
        assert_eq!((view.bytes(), read(view)), (JOB_CONFIG.staging_bytes(), 0));
        write(owner, 7);
        assert_eq!(read(view), 7);
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
        let line = maps.lines().find(|line| line.starts_with(&format!("{:x}-", view.as_ptr().addr())));
        assert_eq!(line.unwrap().split(' ').nth(1), Some("r--s"));
        write(owner, 0);
        assert_eq!(read(view), 0);
    }
}

#[test]
fn a_neighbour_cannot_make_its_view_of_a_pool_writable() {
    let peers = linked(["a", "a"]);
    let view = &peers[1].pools[0].0;
    // SAFETY: this could only allow more than before.
    let allowed =
        unsafe { libc::mprotect(view.as_ptr().cast(), view.bytes(), libc::PROT_READ | libc::PROT_WRITE) };
    assert_eq!(allowed, -1);
}

#[test]
fn a_pool_gives_back_pages_that_a_neighbour_has_read() {
    let peers = linked(["a", "a"]);
    let (pool, file) = (peers[0].net.pool(), peers[0].net.context.pool_file.as_ref().unwrap());
    let blocks = || rustix::fs::fstat(file).unwrap().st_blocks;
    write(&peers[0], 7);
    assert!(read(&peers[1].pools[0].0) == 7 && blocks() > 0);
    pool.limit(pool.bytes() / 2).unwrap();
    assert_eq!(blocks(), 0);
}

#[test]
fn a_new_link_reuses_the_mapping_and_a_new_process_brings_another() {
    let mut peers = linked(["a", "a"]);
    peers[0].net.disconnect(Rank(1));
    peers[0].send(1, frame(1, 0), ORDINARY);
    run(&mut peers, |peers| peers[1].numbers() == [1]);
    assert!(peers.iter().all(|peer| Arc::ptr_eq(&peer.pools[0].0, &peer.pools[1].0)));

    write(&peers[1], 7);
    let member_info = peers[0].member_info.clone();
    peers[1] = Peer::new(config(1, "a"), 11);
    write(&peers[1], 8);
    peers[1].learn(&member_info);
    peers[1].send(0, frame(2, 0), ORDINARY);
    run(&mut peers, |peers| peers[0].numbers() == [2]);
    assert_eq!(peers[0].pools.iter().map(|(view, _)| read(view)).collect::<Vec<_>>(), [7, 7, 8]);
    peers[0].pools.clear();
    assert_eq!(peers[0].net.links.mapped_pools(), 0, "only the core keeps a pool mapped");
}

#[test]
fn a_neighbour_whose_local_socket_is_out_of_reach_gets_no_link_and_is_not_called_dead() {
    let mut peers = job(&["a", "a"]);
    // Under another key its local socket has a name that rank 0 does not know.
    let context = &mut peers[1].net.context;
    let key = std::mem::replace(&mut context.key, Key::random());
    let (listeners, address) =
        Listeners::bind(context, [127, 0, 0, 1].into(), None, Default::default()).unwrap();
    context.key = key;
    peers[1].net.acceptor = Acceptor::new(listeners, 8);
    let member_info = MemberInfo { address, ..peers[1].member_info.clone() };
    peers[0].learn(&member_info);
    peers[0].send(1, frame(1, 0), ORDINARY);
    run(&mut peers, |peers| !peers[0].losses.is_empty() || !peers[1].frames.is_empty());
    assert_eq!(
        (&peers[0].losses[..], peers[0].deaths.len(), peers[1].frames.len()),
        (&[(1, false)][..], 0, 0)
    );
}

#[test]
fn a_pool_that_could_shrink_is_refused() {
    let unsealed = rustix::fs::memfd_create("test", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
    assert!(View::default().map(&unsealed, Incarnation(1)).is_err());
    assert!(rustix::fs::ftruncate(sealed_file("test", 4096).unwrap(), 0).is_err());
}

#[test]
fn a_budget_beyond_the_address_space_is_an_error_that_names_the_setting() {
    let bind = |budget_bytes| {
        Net::bind(NetConfig { job_config: JobConfig { budget_bytes, ..JOB_CONFIG }, ..config(0, "a") })
    };
    let names_it =
        |error| matches!(error, Some(Error::Io { error, .. }) if error.contains("COSCATTER_BUDGET"));
    assert!(names_it(bind(u64::MAX).err()));
    let net = bind(1 << 28).unwrap();
    assert!(net.check_room_for_pools(32).is_ok() && names_it(net.check_room_for_pools(1 << 40).err()));
}
