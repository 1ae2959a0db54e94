//! The program's own subscriber may block, as one that writes to a full pipe does. It is global, so this is a program of its own.

use coscatter::{Config, Durability, Key, Layout, Sum, World};
use std::net::{Ipv4Addr, TcpListener};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Mutex, RwLock};
use std::time::Duration;
use tracing::{Event, Level, Metadata, Subscriber, span};

const PATIENCE: Duration = Duration::from_secs(60);

static PIPE: RwLock<()> = RwLock::new(());

/// Passes on each warning, and then waits for the pipe.
struct Blocking(Sender<String>);

impl Subscriber for Blocking {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        *metadata.level() == Level::WARN
    }
    fn event(&self, event: &Event<'_>) {
        event.record(&mut |_: &_, value: &dyn std::fmt::Debug| drop(self.0.send(format!("{value:?}"))));
        drop(PIPE.read());
    }
    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

#[test]
fn a_job_commits_and_closes_while_the_programs_subscriber_is_blocked_in_a_warning() {
    let ((warn, warnings), (report, reports), _full) = (channel(), channel(), PIPE.write());
    tracing::subscriber::set_global_default(Blocking(warn)).unwrap();
    // A loopback address of this process's own, so that no other test is given the port meanwhile.
    let seed = TcpListener::bind((Ipv4Addr::from_bits(0x7f40_0000 | std::process::id()), 0))
        .unwrap()
        .local_addr()
        .unwrap();
    let (key, job) = (Key::random(), coscatter::new_job(None).unwrap());
    static LATE: Mutex<()> = Mutex::new(());
    let late = LATE.lock();
    for rank in 0..2 {
        let (mut config, report) = (Config::default(), report.clone());
        (config.rank, config.size, config.seeds, config.key) = (rank, 2, vec![seed], Some(key.clone()));
        (config.durability, config.timeout) = (Durability::Bare, Duration::from_secs(3));
        config.job.clone_from(&job);
        std::thread::spawn(move || {
            let world = World::join(config).unwrap();
            drop((rank == 1).then(|| LATE.lock()));
            let sum = world.scatter(&Layout::blocks(2, 2), Sum, &[0_u32], &[1.0]).unwrap().read(&[0]);
            world.close().unwrap();
            report.send(sum.unwrap()).unwrap();
        });
    }
    let warning = warnings.recv_timeout(PATIENCE).unwrap();
    assert!(warning.contains("rank 1"), "{warning}");
    drop(late);
    (0..2).for_each(|_| assert_eq!(reports.recv_timeout(PATIENCE), Ok(vec![2.0])));
}
