//! Tests that change the limits or the network of their process. Each runs itself again in one of its own.

use super::*;
use crate::transport::handshake::HANDSHAKE_TIMEOUT;
use crate::transport::socket::Socket;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io::{IoSlice, Write};
use std::os::fd::AsFd;
use std::process::Command;

const NAMESPACE: &str = "unshare --user --map-root-user --net";
const CUT: &str = "tc qdisc add dev lo root pfifo limit 0";
const HEAL: &str = "tc qdisc del dev lo root";

/// True in the new process, which is started through `wrapper`. In the old one, false once the test has passed.
pub(crate) fn confined(wrapper: &str, test: &str) -> bool {
    if std::env::var_os("CONFINED_TEST").is_some() {
        return true;
    }
    let mut again = Command::new("env");
    again.arg("CONFINED_TEST=1").args(wrapper.split_whitespace()).arg(std::env::current_exe().unwrap());
    let output = again.arg(test).output().unwrap();
    let [said, complained] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(said.contains("ok. 1 passed"), "{said}{complained}");
    false
}

/// Says that a test can't run here. In CI that is a failure.
pub(crate) fn leave_out(test: &str, why: &str) {
    assert!(std::env::var_os("CI").is_none(), "CI must run {test}: {why}");
    _ = writeln!(std::io::stderr(), "{test}: skipped: {why}");
}

/// The same, with a network of its own. Without user namespaces and iproute2 the test is skipped, and says so.
fn in_namespace(test: &str) -> bool {
    let trial = Command::new("sh").args(["-c", &format!("{NAMESPACE} {CUT}")]).output().unwrap();
    if !trial.status.success() {
        leave_out(test, String::from_utf8_lossy(&trial.stderr).trim());
        return false;
    }
    confined(NAMESPACE, test)
}

fn shell(command: &str) {
    assert!(Command::new("sh").args(["-c", command]).status().unwrap().success(), "{command}");
}

#[test]
fn running_out_of_descriptors_neither_spins_nor_lasts() {
    if !confined("", "running_out_of_descriptors") {
        return;
    }
    setrlimit(Resource::Nofile, Rlimit { current: Some(20), maximum: Some(200) }).unwrap();
    let mut peers = job(&["a", "b"]);
    assert_eq!(getrlimit(Resource::Nofile).current, Some(200));
    peers[1].send(0, frame(7, 0), ORDINARY);
    (0..2).for_each(|_| peers[1].turn(Duration::from_millis(10)));

    let hoard: Vec<_> = std::iter::from_fn(|| std::fs::File::open("/dev/null").ok()).collect();
    let (start, mut turns) = (Instant::now(), 0);
    while start.elapsed() < Duration::from_millis(300) {
        peers[0].turn(Duration::from_millis(300));
        turns += 1;
    }
    assert!(turns <= 10, "{turns} turns");
    drop(hoard);
    run(&mut peers, |peers| peers[0].numbers() == [7]);

    setrlimit(Resource::Nofile, Rlimit { current: Some(50), maximum: Some(50) }).unwrap();
    let bound = Net::bind(config(0, "a"));
    assert!(matches!(bound, Err(crate::Error::Io { error, .. }) if error.contains("only 50 files")));
}

#[test]
fn a_connection_whose_window_scale_was_damaged_is_given_up_at_once_and_the_next_works() {
    let test = "a_connection_whose_window_scale_was_damaged";
    // Like the chaos test, it needs root to overwrite packets.
    let overwrite = "table t { chain c { @th,0,8 set 0; }; }";
    let trial = Command::new("unshare").args(["--net", "nft", overwrite]).output().unwrap();
    if !trial.status.success() {
        return leave_out(test, String::from_utf8_lossy(&trial.stderr).trim());
    } else if !confined("unshare --net", test) {
        return;
    }
    shell("ip link set lo up mtu 1500");
    // The option ends the header. The dialler misses it, or the acceptor reads a scale of 0.
    for (flags, byte, value) in [("syn | ack", 37, 78), ("syn", 39, 0)] {
        let rule = format!("tcp flags == {flags} @th,{},8 set {value}", byte * 8);
        shell(&format!("nft 'table t {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}'"));
        let mut peers = job(&["a", "b"]);
        peers[0].send(1, frame(1, 0), ORDINARY);
        run(&mut peers, |peers| !peers[0].losses.is_empty() || !peers[1].net.links.all_closed());
        assert_eq!(peers[0].losses, [(1, false)], "{rule}");

        shell("nft delete table t");
        (0..2).for_each(|from| peers[from].send(1 - from as u32, frame(2, 1 << 20), ORDINARY));
        run(&mut peers, |peers| peers.iter().all(|peer| peer.numbers() == [2]));
    }
}

#[test]
fn a_black_holed_link_is_lost_without_a_refusal_and_remade_when_the_cut_heals() {
    if !in_namespace("a_black_holed_link") {
        return;
    }
    shell("ip link set lo up");
    let mut peers = linked(["a", "b"]);
    shell(CUT);
    // First the open link, and then a dial.
    for losses in 1..=2 {
        peers[0].send(1, frame(1, 100), ORDINARY);
        run(&mut peers, |peers| peers[0].losses.len() == losses);
    }
    shell(HEAL);
    peers[0].send(1, frame(2, 100), ORDINARY);
    run(&mut peers, |peers| peers[1].numbers() == [2]);
    assert_eq!((&peers[0].losses, &peers[1].losses), (&vec![(1, false); 2], &vec![(0, false)]));
}

#[test]
fn a_dial_whose_other_end_vanished_in_a_cut_does_not_hold_off_the_peers_until_its_deadline() {
    if !in_namespace("a_dial_whose_other_end") {
        return;
    }
    shell("ip link set lo up");
    // This listener stands for the peer's kernel. It takes the hello, and gives up during the cut.
    let (mut peers, kernel) = (job(&["a", "b"]), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let (member_info, dialled) = (
        MemberInfo { address: kernel.local_addr().unwrap(), ..peers[1].member_info.clone() },
        Instant::now(),
    );
    peers[0].learn(&member_info);
    peers[0].send(1, frame(1, 0), ORDINARY);
    settle(&mut peers);
    shell(CUT);
    drop(kernel);
    shell(HEAL);

    peers[1].send(0, frame(2, 0), ORDINARY);
    run(&mut peers, |peers| peers[0].numbers() == [2] || dialled.elapsed() >= HANDSHAKE_TIMEOUT);
    assert_eq!(
        (peers[0].numbers(), &peers[0].losses, &peers[1].losses),
        (vec![2], &vec![(1, false)], &vec![])
    );
}

#[test]
fn no_dial_or_listener_keeps_a_seed_port_that_the_kernel_hands_it() {
    if !in_namespace("no_dial_or_listener_keeps") {
        return;
    }
    shell("ip link set lo up; echo 40000 40000 > /proc/sys/net/ipv4/ip_local_port_range");
    let [seed, other] = [40_000, 7000].map(|port| ([127, 0, 0, 1], port).into());
    let to_itself = Socket::connect(seed).err().map(|error| error.kind());
    assert_eq!(to_itself, Some(std::io::ErrorKind::ConnectionRefused));
    let (_listener, dial) = (Socket::listen(other).unwrap(), Socket::connect(other).unwrap());
    assert_eq!(dial.address().unwrap(), seed);
    drop(Socket::listen(seed).unwrap());

    shell("echo 41000 41003 > /proc/sys/net/ipv4/ip_local_port_range");
    let seeds = [41_000, 41_001, 41_003].map(|port| ([127, 0, 0, 1], port).into()).to_vec();
    assert_eq!(Net::bind(NetConfig { seeds, ..config(0, "a") }).unwrap().address().port(), 41_002);
}

#[test]
fn ranks_that_can_have_no_shared_memory_become_hosts_of_their_own() {
    if !confined("", "ranks_that_can_have_no_shared") {
        return;
    }
    setrlimit(Resource::Fsize, Rlimit { current: Some(1 << 20), ..getrlimit(Resource::Fsize) }).unwrap();
    let peers = linked(["a", "a"]);
    assert!(peers[0].member_info.host != peers[1].member_info.host && peers[1].pools.is_empty());
    assert_eq!(peers[0].net.pool().bytes(), JOB_CONFIG.staging_bytes());
}

/// Sends descriptors that nobody receives, until this user may send no more. Dropping the sockets makes room again.
fn fill_with_descriptors() -> (Socket, Socket) {
    let (ends, file) = (Socket::pair(), std::fs::File::open("/dev/null").unwrap());
    let error = (0..).find_map(|_| ends.0.send(&[IoSlice::new(b"x")], &[file.as_fd(); 2]).err());
    assert_eq!(error.unwrap().raw_os_error(), Some(libc::ETOOMANYREFS));
    ends
}

#[test]
fn a_link_waits_while_an_ordinary_user_has_too_many_descriptors_in_flight() {
    if !confined("", "a_link_waits_while_an_ordinary") {
        return;
    }
    if rustix::process::geteuid().is_root() {
        super::other_users::become_user(61_003);
    }
    setrlimit(Resource::Nofile, Rlimit { current: Some(128), maximum: Some(128) }).unwrap();
    // The way is full when the dialler has its pool to pass, or only when the acceptor has.
    for turns_before in [0, 3] {
        let mut peers = job(&["a", "a"]);
        peers[0].send(1, frame(7, 0), ORDINARY);
        (0..turns_before).for_each(|turn| peers[turn % 2].turn(Duration::ZERO));
        let in_flight = fill_with_descriptors();
        // Receiving the dialler's pool makes room for one. This takes that away.
        setrlimit(Resource::Nofile, Rlimit { current: Some(100), maximum: Some(128) }).unwrap();
        settle(&mut peers);
        assert_eq!((peers[1].numbers(), &peers[0].losses), (vec![], &vec![]));
        drop(in_flight);
        run(&mut peers, |peers| peers[1].numbers() == [7]);
        assert!(peers.iter().all(|peer| peer.losses.is_empty() && peer.pools.len() <= 1));
    }
}

#[test]
fn the_descriptors_that_the_program_holds_at_the_join_count_against_the_limit() {
    if !confined("", "the_descriptors_that_the_program_holds") {
        return;
    }
    setrlimit(Resource::Nofile, Rlimit { current: Some(500), maximum: Some(500) }).unwrap();
    let hoard = Vec::from_iter((0..450).map(|_| std::fs::File::open("/dev/null").unwrap()));
    let error = Net::bind(config(0, "a")).err().expect("it was not refused").to_string();
    assert!(error.contains("has open") && error.contains("ulimit -n"), "{error}");
    drop(hoard);
    assert!(Net::bind(config(0, "a")).is_ok());
}

#[test]
fn the_worlds_of_one_process_share_its_limit_on_descriptors() {
    if !confined("", "the_worlds_of_one_process_share") {
        return;
    }
    setrlimit(Resource::Nofile, Rlimit { current: Some(500), maximum: Some(500) }).unwrap();
    let [first, second] = [(); 2].map(|()| Net::bind(config(0, "a")).unwrap());
    let off_rails = |net: &Net| crate::transport::machine::spare_descriptors(100, &net.claim).1;
    first.check_descriptors(1, 300, 300).unwrap();
    // None of the first one's links has been made yet.
    let error = second.check_descriptors(1, 300, 300).unwrap_err().to_string();
    assert!(error.contains("its worlds") && error.contains("ulimit -n"), "{error}");
    drop(first);
    let third = Net::bind(config(0, "a")).unwrap();
    [&second, &third].iter().for_each(|net| net.check_descriptors(1, 100, 100).unwrap());
    let shares = [off_rails(&second), off_rails(&third)];
    assert!(shares[0] > 20 && 4 * (shares[0] + shares[1]) <= 500 - 2 * 100 - 32, "{shares:?}");
}

#[test]
fn a_limit_that_is_lowered_after_the_join_does_not_end_a_rank_at_the_next_epoch() {
    if confined("", "a_limit_that_is_lowered_after") {
        let net = Net::bind(config(0, "a")).unwrap();
        net.check_descriptors(2, 2, 2).unwrap();
        setrlimit(Resource::Nofile, Rlimit { current: Some(30), ..getrlimit(Resource::Nofile) }).unwrap();
        net.check_descriptors(2, 2, 2).unwrap();
    }
}

#[test]
fn a_rank_that_cannot_tell_its_user_from_others_has_no_local_socket() {
    const AS_NOBODY: &str = "unshare --user --map-user=65534 --map-group=65534";
    if !Command::new("sh").args(["-c", &format!("{AS_NOBODY} true")]).status().unwrap().success() {
        return leave_out("a_rank_that_cannot_tell_its_user", "no user namespaces");
    }
    if confined(AS_NOBODY, "a_rank_that_cannot_tell_its_user") {
        let peers = linked(["a", "a"]);
        assert!(Socket::connect_locally(&config(0, "").key, peers[0].member_info.address).is_err());
        assert!(peers[0].member_info.host != peers[1].member_info.host && peers[1].pools.is_empty());
    }
}
