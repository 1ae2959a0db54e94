//! Another user of the machine, who has no key. Both are ordinary users, so only root can set these tests up.

use super::confined::confined;
use super::*;
use crate::transport::handshake::MESSAGE_BYTES;
use crate::transport::socket::local_name;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg, sockopt};
use rustix::process::{Resource, Rlimit, Uid, geteuid, getrlimit, setrlimit};
use std::io::{IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::net::{self, TcpListener, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::mpsc::{Sender, channel};

const OWNER: u32 = 61_001;
const STRANGER: u32 = 61_002;
/// How long a rank would stand still. Nothing else in these tests takes a hundredth of it.
const LINGER: Duration = Duration::from_secs(30);

/// Makes this thread, and those that it starts, an ordinary user's.
pub(super) fn become_user(user: u32) {
    let user = Uid::from_raw(user);
    rustix::thread::set_thread_res_uid(user, user, user).unwrap();
}

/// A thread of the other user.
struct Stranger(Sender<Box<dyn FnOnce() + Send>>);

impl Stranger {
    /// Runs the test again in a process of its own. There it gives the stranger, and makes this thread the owner's.
    fn meet(test: &str) -> Option<Stranger> {
        if !geteuid().is_root() {
            super::confined::leave_out(test, "only root can act as two users");
            return None;
        }
        confined("", test).then(|| {
            let (orders, inbox) = channel::<Box<dyn FnOnce() + Send>>();
            std::thread::spawn(|| {
                become_user(STRANGER);
                inbox.into_iter().for_each(|order| order());
            });
            become_user(OWNER);
            Stranger(orders)
        })
    }

    /// Turns `peers` while the stranger works.
    fn does<T: Send + 'static>(&self, peers: &mut [Peer], work: impl FnOnce() -> T + Send + 'static) -> T {
        let ((report, reports), mut done) = (channel(), None);
        self.0.send(Box::new(move || drop(report.send(work())))).unwrap();
        run(peers, |_| {
            done = reports.try_recv().ok();
            done.is_some()
        });
        done.unwrap()
    }
}

/// Has the kernel refuse this thread a system call whenever its argument number `at` is `value`.
fn forbid(call: libc::c_long, at: u32, value: u32) {
    let step = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let (load, unless) = (libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, libc::BPF_JMP | libc::BPF_JEQ);
    let mut steps = [
        step(load, 0, 0),
        step(unless, call as u32, 3),
        step(load, 16 + 8 * at, 0),
        step(unless, value, 1),
        step(libc::BPF_RET, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32, 0),
        step(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
    ];
    let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    rustix::thread::set_no_new_privs(true).unwrap();
    // SAFETY: the kernel copies the filter, which outlives the call.
    assert_eq!(unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &raw const filter) }, 0);
}

/// Runs `case` on this kernel, as on one before 6.16, as in a container there, and as in one on a kernel before 5.9.
fn on_each_kernel(mut case: impl FnMut()) {
    case();
    for (call, at, value) in [
        (libc::SYS_setsockopt, 2, 83),
        (libc::SYS_unshare, 0, libc::CLONE_FILES as u32),
        (libc::SYS_close_range, 2, libc::CLOSE_RANGE_UNSHARE),
    ] {
        forbid(call, at, value);
        case();
    }
}

/// Sends a byte with a descriptor whose last close takes [`LINGER`], or until the listener that it gives is dropped.
fn send_lingering(to: &UnixStream) -> TcpListener {
    let pass = |to: &UnixStream, file: BorrowedFd<'_>| {
        let (mut space, files) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [file]);
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&files));
        sendmsg(to, &[IoSlice::new(b"x")], &mut control, SendFlags::NOSIGNAL).is_ok()
    };
    let deaf = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut slow = TcpStream::connect(deaf.local_addr().unwrap()).unwrap();
    slow.set_nonblocking(true).unwrap();
    while slow.write(&[0; 1 << 16]).is_ok() {}
    sockopt::set_socket_linger(&slow, Some(LINGER)).unwrap();
    if !pass(to, slow.as_fd()) {
        sockopt::set_socket_linger(&slow, None).unwrap();
    }
    deaf
}

fn name_of(peer: &Peer) -> SocketAddr {
    SocketAddr::from_abstract_name(local_name(&config(0, "").key, peer.member_info.address)).unwrap()
}

#[test]
fn descriptors_that_another_user_sends_hold_up_neither_a_rank_nor_its_end() {
    let Some(stranger) = Stranger::meet("descriptors_that_another_user_sends") else { return };
    on_each_kernel(|| {
        let (mut peers, began) = (job(&["a", "a"]), Instant::now());
        let name = name_of(&peers[0]);
        let attack = move || [(); 20].map(|()| send_lingering(&UnixStream::connect_addr(&name).unwrap()));
        let _first = stranger.does(&mut [], attack.clone());
        peers[1].send(0, frame(7, 0), ORDINARY);
        run(&mut peers, |peers| peers[0].numbers() == [7]);
        let _never_accepted = stranger.does(&mut [], attack);
        drop(peers);
        assert!(began.elapsed() < LINGER, "the rank waited for the stranger");
    });
}

/// The stranger leaves a byte on each of 100 connections to rank 0. They wait there until it turns.
fn litter(stranger: &Stranger, peers: &[Peer]) {
    let name = name_of(&peers[0]);
    let leave = move |_| UnixStream::connect_addr(&name).unwrap().write_all(b"x").unwrap();
    stranger.does(&mut [], move || (0..100).for_each(leave));
}

fn link(peers: &mut [Peer]) {
    peers[1].send(0, frame(7, 0), ORDINARY);
    run(peers, |peers| peers[0].numbers() == [7]);
}

#[test]
fn another_users_bytes_do_not_have_a_rank_wait_for_a_library_that_is_being_loaded() {
    let Some(stranger) = Stranger::meet("another_users_bytes_do_not_have") else { return };
    // The first draw looks up a symbol. A join makes it before its engine starts.
    getrandom::u64().unwrap();
    on_each_kernel(|| {
        let mut peers = job(&["a", "a"]);
        litter(&stranger, &peers);
        crate::os::threads::tests::while_a_library_loads(|| link(&mut peers));
    });
}

#[test]
fn another_users_bytes_take_no_address_space() {
    let Some(stranger) = Stranger::meet("another_users_bytes_take_no") else { return };
    let mapped = || {
        let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
        statm.split(' ').next().unwrap().parse::<usize>().unwrap() * rustix::param::page_size()
    };
    on_each_kernel(|| {
        let mut peers = job(&["a"]);
        litter(&stranger, &peers);
        let before = mapped();
        (0..100).for_each(|_| peers[0].turn(Duration::ZERO));
        assert!(mapped() < before + (1 << 20), "it grew by {} bytes", mapped() - before);
    });
}

#[test]
fn local_links_are_made_again_after_another_user_came_while_no_thread_could_start() {
    let Some(stranger) = Stranger::meet("local_links_are_made_again") else { return };
    on_each_kernel(|| {
        let (mut peers, limit) = (job(&["a", "a"]), getrlimit(Resource::Nproc));
        litter(&stranger, &peers);
        setrlimit(Resource::Nproc, Rlimit { current: Some(0), ..limit }).unwrap();
        (0..100).for_each(|_| peers[0].turn(Duration::ZERO));
        setrlimit(Resource::Nproc, limit).unwrap();
        link(&mut peers);
    });
}

#[test]
#[should_panic(expected = "no local link")]
fn known_issue_before_linux_6_16_another_user_stops_new_local_links_while_no_thread_can_start() {
    // The outer process only repeats the verdict of the inner one.
    let met = std::panic::catch_unwind(|| Stranger::meet("known_issue_before_linux_6_16"));
    let Ok(stranger) = met else { return };
    let stranger = stranger.expect("no local link");
    forbid(libc::SYS_setsockopt, 2, 83);
    let (mut peers, limit) = (job(&["a", "a"]), getrlimit(Resource::Nproc));
    litter(&stranger, &peers);
    setrlimit(Resource::Nproc, Rlimit { current: Some(0), ..limit }).unwrap();
    peers[1].send(0, frame(7, 0), ORDINARY);
    (0..400).for_each(|turn| peers[turn % 2].turn(Duration::from_millis(2)));
    setrlimit(Resource::Nproc, limit).unwrap();
    assert_eq!(peers[0].numbers(), [7], "no local link");
}

/// Rank 0 or 1 of a job whose only seed somebody else holds.
fn without_seed(rank: u32, taken: &TcpListener) -> Peer {
    Peer::new(NetConfig { seeds: vec![taken.local_addr().unwrap()], ..config(rank, "a") }, 10)
}

#[test]
fn a_post_reaches_a_restarted_rank_0_with_no_file_read_though_another_user_has_its_seed_and_its_names() {
    let Some(stranger) = Stranger::meet("a_post_reaches_a_restarted_rank_0") else { return };
    let seed = stranger.does(&mut [], || TcpListener::bind("127.0.0.1:0").unwrap());
    let [first, other] = [0, 1].map(|rank| without_seed(rank, &seed));
    let table = String::from_utf8_lossy(&std::fs::read("/proc/net/unix").unwrap()).into_owned();
    let own = Vec::from_iter(
        std::fs::read_dir("/proc/self/fd").unwrap().flat_map(|file| std::fs::read_link(file?.path())),
    );
    let name = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [.., inode, name] if own.contains(&format!("socket:[{inode}]").into()) => {
            SocketAddr::from_abstract_name(name.strip_prefix('@')?).ok()
        }
        _ => None,
    };
    let names = Vec::from_iter(table.lines().filter_map(name));
    drop(first);
    let traps =
        stranger.does(&mut [], move || Vec::from_iter(names.iter().flat_map(UnixListener::bind_addr)));
    assert_eq!(traps.len(), 2);
    let mut peers = [without_seed(0, &seed), other];
    // Another user can make the kernel's tables take minutes to read.
    forbid(libc::SYS_openat, 0, libc::AT_FDCWD as u32);
    let began = Instant::now();
    while peers[0].posts.is_empty() {
        peers[1].net.post(seed.local_addr().unwrap(), noise(1, 100));
        assert!(began.elapsed() < PATIENCE, "no post came");
        (0..20).for_each(|turn| peers[turn % 2].turn(Duration::from_millis(5)));
    }
}

#[test]
fn another_user_who_takes_a_dead_ranks_name_hears_nothing_and_hides_no_death() {
    let Some(stranger) = Stranger::meet("another_user_who_takes_a_dead") else { return };
    on_each_kernel(|| {
        let mut peers = job(&["a", "a"]);
        let name = name_of(&peers.pop().unwrap());
        let trap = stranger.does(&mut [], move || UnixListener::bind_addr(&name).unwrap());
        let began = Instant::now();
        peers[0].send(1, frame(7, 0), ORDINARY);
        let (_deaf, heard) = stranger.does(&mut peers, move || {
            let mut dialler = trap.accept().unwrap().0;
            (send_lingering(&dialler), dialler.read(&mut [0]).unwrap_or(0))
        });
        run(&mut peers, |peers| !peers[0].losses.is_empty());
        assert_eq!((heard, &peers[0].deaths), (0, &vec![1]));
        assert!(began.elapsed() < LINGER, "the rank waited for the stranger");
    });
}

#[test]
fn ranks_of_two_users_with_one_key_are_two_hosts() {
    let Some(stranger) = Stranger::meet("ranks_of_two_users") else { return };
    let (mut peers, config) = (job(&["a"]), config(1, "a"));
    peers.push(stranger.does(&mut [], || Peer::new(config, 10)));
    let member_info = peers[1].member_info.clone();
    peers[0].learn(&member_info);
    peers[0].send(1, frame(7, 0), ORDINARY);
    run(&mut peers, |peers| peers[1].numbers() == [7]);
    assert!(peers[0].member_info.host != member_info.host && peers[1].pools.is_empty());
}

/// Passes a handshake of `messages` on to `rank`, and then a body, perhaps changed. Gives the body as it came.
fn relay(seed: &TcpListener, rank: net::SocketAddr, messages: usize, changes: bool) -> Vec<u8> {
    let ends = [seed.accept().unwrap().0, TcpStream::connect(rank).unwrap()];
    for step in 0..messages {
        let mut message = [0; MESSAGE_BYTES];
        (&ends[step % 2]).read_exact(&mut message).unwrap();
        (&ends[1 - step % 2]).write_all(&message).unwrap();
    }
    let (mut from, mut to) = (&ends[(messages - 1) % 2], &ends[messages % 2]);
    let mut body = vec![0; 1000];
    let length = from.read(&mut body).unwrap();
    body.truncate(length);
    // Adding the generator polynomial leaves a CRC-32C as it was.
    let mut passed = body.clone();
    passed
        .iter_mut()
        .zip([0xf1, 0x76, 0xec, 0x05, 0x01])
        .for_each(|(byte, bits)| *byte ^= bits * u8::from(changes));
    assert_eq!(checksum(&passed), checksum(&body));
    to.write_all(&passed).unwrap();
    _ = to.read(&mut [0]);
    body
}

#[test]
fn another_user_at_a_seeds_port_can_neither_change_nor_read_the_posts_that_it_passes_on() {
    let Some(stranger) = Stranger::meet("neither_change_nor_read_the_posts") else { return };
    let (mut peers, post) = (job(&["a", "b"]), noise(1, 100));
    for changes in [true, false] {
        let seed = stranger.does(&mut [], || TcpListener::bind("127.0.0.1:0").unwrap());
        peers[1].net.post(seed.local_addr().unwrap(), post.clone());
        let rank = peers[0].member_info.address;
        let seen = stranger.does(&mut peers, move || relay(&seed, rank, 3, changes));
        assert_eq!(peers[0].posts, Vec::from_iter((!changes).then(|| post.clone())));
        assert!(!seen.windows(8).any(|bytes| post.windows(8).any(|known| known == bytes)));
    }
}

#[test]
fn another_user_at_a_seeds_port_cannot_change_the_answer_to_a_question() {
    let Some(stranger) = Stranger::meet("cannot_change_the_answer") else { return };
    let mut peers = job(&["a"]);
    let seed = stranger.does(&mut [], || TcpListener::bind("127.0.0.1:0").unwrap());
    let (address, rank, key) = (seed.local_addr().unwrap(), peers[0].member_info.address, config(0, "").key);
    let asker = std::thread::spawn(move || crate::transport::ask(address, &key, PATIENCE).map(drop));
    let seen = stranger.does(&mut peers, move || relay(&seed, rank, 4, true));
    assert!(!seen.starts_with(OVERVIEW));
    // Had it passed for genuine, it would have been found to be no overview, and taken for another version's.
    assert!(asker.join().unwrap().unwrap_err().to_string().contains("invalid data"));
}
