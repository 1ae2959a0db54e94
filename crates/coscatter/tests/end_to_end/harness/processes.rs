//! Jobs whose ranks are processes: this test program, started again.

use super::rank::{self, BLOCK, Got, Order, receive, send};
use super::reference::{assert_same, combine};
use super::{PATIENCE, clock, hosts_of, new_seed, wait_until};
use coscatter::{Fault, Key, Rank, Round, Sum};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitOptions, getrlimit, kill_process, prlimit, waitpid,
};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, OnceLock};
use tempfile::TempDir;

struct Process {
    child: Child,
    line: UnixStream,
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

pub struct Job {
    running: BTreeMap<usize, Process>,
    /// Each rank's host, for its next start.
    pub hosts: Vec<String>,
    /// By how many hours the wall clock of the next process is wrong.
    pub clock_hours: i64,
    settings: Vec<(&'static str, String)>,
    pub folder: TempDir,
}

/// Starting and stopping.
impl Job {
    /// A job with `shape[h]` ranks on host `h`, all joined.
    pub fn start(shape: &[usize], settings: &[(&'static str, &str)]) -> Job {
        let mut job = Job::new(shape, settings);
        job.join(&job.all(), false);
        job
    }

    /// Like [`Job::start`], and `first` holds the seed's address.
    pub fn start_from(first: usize, shape: &[usize], settings: &[(&'static str, &str)]) -> Job {
        let mut job = Job::new(shape, settings);
        job.spawn_seed(first);
        job.all_but(&[first]).into_iter().for_each(|rank| job.spawn(rank));
        assert_eq!(job.agreed(&job.all()), Got::Joined { restarted: false });
        job
    }

    /// A job of which no rank has been started yet.
    pub fn new(shape: &[usize], settings: &[(&'static str, &str)]) -> Job {
        let (hosts, folder) = (hosts_of(shape), TempDir::new().unwrap());
        let mut all = vec![
            ("COSCATTER_SIZE", hosts.len().to_string()),
            ("COSCATTER_SEEDS", new_seed().to_string()),
            ("COSCATTER_KEY", Key::new_secret()),
            ("COSCATTER_STORE", folder.path().display().to_string()),
            ("TMPDIR", folder.path().display().to_string()),
        ];
        all.retain(|(name, _)| {
            *name != "COSCATTER_STORE" || !settings.contains(&("COSCATTER_DURABILITY", "bare"))
        });
        let given = |name: &str| settings.iter().find(|it| it.0 == name).map(|it| it.1);
        let store =
            given("COSCATTER_STORE").map_or(Some(folder.path()), |it| (!it.is_empty()).then(|| it.as_ref()));
        match given("COSCATTER_JOB") {
            Some(job) => store.into_iter().for_each(|it| coscatter::observe::grant_permit(it, job).unwrap()),
            None => all.push(("COSCATTER_JOB", super::threads::job_in(store))),
        }
        all.extend(settings.iter().map(|&(name, value)| (name, value.to_owned())));
        Job { running: BTreeMap::new(), hosts, clock_hours: 0, settings: all, folder }
    }

    pub fn all(&self) -> Vec<usize> {
        (0..self.hosts.len()).collect()
    }

    pub fn running(&self) -> Vec<usize> {
        self.running.keys().copied().collect()
    }

    pub fn all_but(&self, ranks: &[usize]) -> Vec<usize> {
        self.all().into_iter().filter(|rank| !ranks.contains(rank)).collect()
    }

    pub fn setting(&self, name: &str) -> &str {
        &self.settings.iter().rfind(|(known, _)| *known == name).unwrap().1
    }

    /// Changes a setting for the processes that start from now on.
    pub fn set(&mut self, name: &'static str, value: String) {
        self.settings.push((name, value));
    }

    /// Lets the job begin in its present store, again if need be, as a copy of its unused permit would.
    pub fn permit(&self) {
        super::threads::permit(self.setting("COSCATTER_STORE").as_ref(), self.setting("COSCATTER_JOB"));
    }

    pub fn spawn(&mut self, rank: usize) {
        let (line, its_end) = UnixStream::pair().unwrap();
        line.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "harness::rank::main", "--ignored", "--nocapture"]).env(rank::MARK, "1");
        command.envs(self.settings.iter().cloned()).env(clock::HOURS, self.clock_hours.to_string());
        command.env("COSCATTER_RANK", rank.to_string()).env("COSCATTER_HOST", &self.hosts[rank]);
        let log = File::options().create(true).append(true).open(self.log_path(rank)).unwrap();
        let child = command.stdin(OwnedFd::from(its_end)).stdout(Stdio::null()).stderr(log).spawn().unwrap();
        self.running.insert(rank, Process { child, line });
    }

    /// Starts `rank`, and waits until it serves the seed's address.
    pub fn spawn_seed(&mut self, rank: usize) {
        self.spawn(rank);
        wait_until(|| {
            let Ok(caller) = TcpStream::connect(self.setting("COSCATTER_SEEDS")) else { return false };
            // A port that is only held takes the call too. The rank, or its stand-in, hangs up in turn.
            caller.set_read_timeout(Some(super::PATIENCE)).unwrap();
            caller.shutdown(std::net::Shutdown::Write).and_then(|()| caller.peek(&mut [0])).is_ok()
        });
    }

    #[track_caller]
    fn join(&mut self, ranks: &[usize], restarted: bool) {
        ranks.iter().for_each(|&rank| self.spawn(rank));
        assert_eq!(self.agreed(ranks), Got::Joined { restarted });
    }

    /// Starts killed ranks again, and waits until they have caught up.
    #[track_caller]
    pub fn restart(&mut self, ranks: &[usize]) {
        self.join(ranks, true);
    }

    /// The same for ranks that must first stop for stores that are missing, which are then declared lost.
    #[track_caller]
    pub fn restart_declaring(&mut self, ranks: &[usize]) {
        ranks.iter().for_each(|&rank| self.spawn(rank));
        self.declare_lost(ranks);
        self.restart(ranks);
    }

    /// Ends these ranks, which have stopped, and sets what their error says to.
    #[track_caller]
    pub fn declare_lost(&mut self, ranks: &[usize]) {
        let got = format!("{:?}", self.agreed(ranks));
        let (_, rest) = got.split_once("COSCATTER_LOST=").unwrap_or_else(|| panic!("they got {got}"));
        self.set("COSCATTER_LOST", rest.split('.').next().unwrap().into());
        self.kill(ranks);
    }

    /// Kills the ranks all at once.
    pub fn kill(&mut self, ranks: &[usize]) {
        ranks.iter().for_each(|&rank| kill_process(self.pid(rank), Signal::KILL).unwrap());
        self.running.retain(|rank, _| !ranks.contains(rank));
    }

    /// Makes room for another start of `rank`. The test goes on to know this one by a spare number.
    pub fn move_aside(&mut self, rank: usize, spare: usize) {
        let process = self.running.remove(&rank).unwrap();
        self.running.insert(spare, process);
    }

    pub fn pause(&self, rank: usize) {
        kill_process(self.pid(rank), Signal::STOP).unwrap();
        waitpid(Some(self.pid(rank)), WaitOptions::UNTRACED).unwrap();
    }

    pub fn resume(&self, rank: usize) {
        kill_process(self.pid(rank), Signal::CONT).unwrap();
    }

    /// With a limit of 0 on the size of files, every write fails, as on a dead disk.
    pub fn limit(&self, ranks: &[usize], resource: Resource, current: Option<u64>) {
        let limit = Rlimit { current, ..getrlimit(resource) };
        ranks.iter().for_each(|&rank| _ = prlimit(Some(self.pid(rank)), resource, limit).unwrap());
    }

    pub fn pid(&self, rank: usize) -> Pid {
        Pid::from_child(&self.running[&rank].child)
    }

    pub fn store(&self, rank: usize) -> PathBuf {
        self.folder.path().join(format!("rank-{rank}"))
    }

    /// The files of a rank's store, with their contents.
    pub fn files(&self, rank: usize) -> Vec<(PathBuf, Vec<u8>)> {
        let paths = fs::read_dir(self.store(rank)).unwrap().map(|entry| entry.unwrap().path());
        paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
    }

    fn log_path(&self, rank: usize) -> PathBuf {
        self.folder.path().join(format!("stderr-{rank}"))
    }

    pub fn log(&self, rank: usize) -> String {
        fs::read_to_string(self.log_path(rank)).unwrap_or_default()
    }
}

/// Calls, and checks of what they gave.
impl Job {
    pub fn order(&self, ranks: &[usize], order: Order) {
        for &rank in ranks {
            send(&self.running[&rank].line, &order).unwrap_or_else(|error| self.lose(rank, &error));
        }
    }

    #[track_caller]
    fn lose(&self, rank: usize, error: &std::io::Error) -> ! {
        panic!("rank {rank} does not answer: {error}")
    }

    #[track_caller]
    pub fn got(&self, rank: usize) -> Got {
        match receive(&self.running[&rank].line) {
            Ok(got) => got,
            Err(error) => self.lose(rank, &error),
        }
    }

    /// Whether [`Job::got`] would return at once.
    pub fn has_answered(&self, rank: usize) -> bool {
        rustix::io::ioctl_fionread(&self.running[&rank].line).is_ok_and(|bytes| bytes > 0)
    }

    /// What the ranks got, which must be the same for all.
    #[track_caller]
    pub fn agreed(&self, ranks: &[usize]) -> Got {
        let first = self.got(ranks[0]);
        for &rank in &ranks[1..] {
            assert_eq!(self.got(rank), first, "ranks {rank} and {} disagree", ranks[0]);
        }
        first
    }

    #[track_caller]
    pub fn ask(&self, ranks: &[usize], order: Order) -> Got {
        self.order(ranks, order);
        self.agreed(ranks)
    }

    /// Checks that `got` is a rank's right block of a step, and gives its round.
    #[track_caller]
    pub fn check_block(&self, rank: usize, step: u64, got: Got) -> Round {
        let Got::Block { round, tag, bits } = got else { panic!("rank {rank} got {got:?} in step {step}") };
        let expected = &expected(step, self.hosts.len())[rank * BLOCK as usize..][..BLOCK as usize];
        assert_same(&bits.0, expected, &format!("rank {rank}, step {step}"));
        assert_eq!(tag, step);
        round
    }

    /// Checks that all ranks got their right blocks of a step, in one round.
    #[track_caller]
    pub fn committed(&self, step: u64) -> Round {
        let round = self.check_block(0, step, self.got(0));
        for rank in self.all_but(&[0]) {
            assert_eq!(self.check_block(rank, step, self.got(rank)), round);
        }
        round
    }

    /// Makes a step, which must commit.
    #[track_caller]
    pub fn commit(&self, step: u64) -> Round {
        self.order(&self.all(), Order::Step(step));
        self.committed(step)
    }

    /// Makes a step on these ranks, which must fail alike on all of them.
    #[track_caller]
    pub fn fail(&self, ranks: &[usize], step: u64) -> Fault {
        match self.ask(ranks, Order::Step(step)) {
            Got::Failed { fault, .. } => fault,
            other => panic!("step {step} gave {other:?}"),
        }
    }

    /// Checks that the survivors' calls fail as *restarted*, naming exactly the victims.
    ///
    /// If they noticed the death first, one round before that has failed for it. The victims know both,
    /// and no other round has been decided since `last_heard`.
    #[track_caller]
    pub fn hear_of_restart(&self, victims: &[usize], mut last_heard: Round) {
        let ranks: Vec<Rank> = victims.iter().map(|&rank| Rank(rank as u32)).collect();
        let mut next_failure = || {
            let got = self.ask(&self.all_but(victims), Order::Step(9));
            let Got::Failed { round, fault, .. } = got.clone() else { panic!("a survivor got {got:?}") };
            last_heard = last_heard.next();
            assert_eq!(round, last_heard);
            assert_eq!(self.ask(victims, Order::Outcome(round)), got);
            fault
        };
        let fault = match next_failure() {
            Fault::Unreachable { rank } if ranks.contains(&rank) => next_failure(),
            other => other,
        };
        assert_eq!(fault, Fault::Restarted { ranks });
    }

    /// Checks that these ranks read the whole of a step from its round.
    #[track_caller]
    pub fn check_read(&self, ranks: &[usize], round: Round, step: u64) {
        match self.ask(ranks, Order::ReadAll(round)) {
            Got::Values(bits) => assert_same(&bits.0, &expected(step, self.hosts.len()), "a read"),
            other => panic!("reading round {round} gave {other:?}"),
        }
    }

    /// Checks that every rank can open a round, and read all of it.
    #[track_caller]
    pub fn check_kept(&self, round: Round, step: u64) {
        self.order(&self.all(), Order::Open(round));
        assert_eq!(self.committed(step), round);
        self.check_read(&self.all(), round, step);
    }

    #[track_caller]
    pub fn close(&self) {
        assert_eq!(self.ask(&self.all(), Order::Close), Got::Done);
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        let end = |(&rank, it): (&usize, &mut Process)| Some((rank, it.child.try_wait().ok()??));
        let ends = Vec::from_iter(self.running.iter_mut().filter_map(end));
        self.running.clear();
        if std::thread::panicking() {
            // A rank that a signal has ended leaves no word in its log.
            ends.iter().for_each(|(rank, status)| eprintln!("rank {rank} had ended, with {status}"));
            self.all().into_iter().for_each(|rank| eprint!("{}", self.log(rank)));
        }
    }
}

/// The whole array after a step. Many tests need the same ones.
fn expected(step: u64, size: usize) -> Vec<u64> {
    type Array = Arc<OnceLock<Vec<u64>>>;
    static KNOWN: Mutex<BTreeMap<(u64, usize), Array>> = Mutex::new(BTreeMap::new());
    let array = KNOWN.lock().unwrap().entry((step, size)).or_default().clone();
    let compute = || {
        let (cells, masses): (Vec<_>, Vec<_>) = (0..size).map(|rank| rank::input(step, rank, size)).unzip();
        combine(Sum, BLOCK * size as u64, &cells.concat(), &masses.concat())
    };
    array.get_or_init(compute).clone()
}
