//! The process that the user started. It settles what all ranks share, and stands by the supervisor.

use super::args::{Args, Place};
use super::nesting::{self, OUTERMOST, forget_outer_settings, note_own_settings};
use super::port::SeedPort;
use super::process::{self, Descendants, ENDING, HURRY};
use super::store::{TemporaryStore, given_settings, lock, quoted};
use anyhow::{Context, Result, bail, ensure};
use coscatter::Key;
use coscatter::observe::{self, LaunchedJob, TEMPORARY_STORE};
use rustix::process::{Pid, Resource, Rlimit, Signal, getpid, getrlimit, kill_process, setrlimit};
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTSTP};
use signal_hook::iterator::Signals;
use std::env;
use std::fs::{self, File};
use std::process::{Command, ExitCode, ExitStatus};
use std::time::{Duration, Instant};

/// Descriptors beside the ranks' pipes: our own, and those of restarts whose pipes are still draining.
const SPARE_DESCRIPTORS: u64 = 64;

/// One request to stop can arrive as several signals: `timeout` sends to us and then to our group, systemd may add
/// SIGHUP, and a wrapper passes on what we got too. So a signal this soon after the first is no second request.
const SAME_REQUEST: Duration = Duration::from_secs(1);
/// The same for SIGINT, which a person repeats sooner.
const SAME_KEYSTROKE: Duration = Duration::from_millis(200);

pub fn launch(args: &Args) -> Result<ExitCode> {
    // SAFETY: the launcher starts no thread.
    unsafe { forget_outer_settings() };
    let place = args.place()?;
    raise_descriptor_limit(args)?;
    // Caught before anything is made that would need cleaning up.
    let signals = process::catch_signals(&[])?;

    let mut supervisor = Command::new(env::current_exe().context("cannot find my own program")?);
    supervisor.arg("supervise").arg(format!("--launcher={}", std::process::id()));
    supervisor.envs(args.mpi.is_none().then(|| ("COSCATTER_SIZE", place.size.to_string())));
    // A supervisor that speaks to the job reads the settings as a rank does.
    supervisor.envs(place.is_partial().then_some(("COSCATTER_RANK", "0")));
    supervisor.envs(args.resize.then_some(("COSCATTER_RESIZE", "yes")));
    supervisor.envs(args.ports.as_ref().map(|ports| ("COSCATTER_PORTS", ports)));
    supervisor.envs(args.interface.as_ref().map(|interface| ("COSCATTER_INTERFACE", interface)));
    let _port = settle_seeds(args, place, &mut supervisor)?;
    settle_key(args, place, &mut supervisor)?;
    let job = settle_job(args, place, &mut supervisor)?;
    // The permit is for rank 0 alone.
    let has_rank_0 = place.first_rank == 0 && !place.is_spare;
    let (store, _lock) = settle_store(args, &job, has_rank_0, &mut supervisor)?;
    // The printed command gives the default store as an option, and it is this launch's own all the same.
    let is_resumed =
        args.store.as_ref().is_some_and(|it| env::var_os(TEMPORARY_STORE).is_some_and(|own| own == *it));
    args.store.iter().filter(|_| is_resumed).try_for_each(|it| super::store::demand_results(it))?;
    note_own_settings(&mut supervisor, store.is_some() || is_resumed);
    let root = store.as_ref().map(|it| it.0.clone()).or(args.store.clone());
    let root =
        std::path::absolute(root.or(env::var_os("COSCATTER_STORE").map(Into::into)).unwrap_or_default())?;
    supervisor.envs([job.variable(&root)]);
    supervisor.args(env::args_os().skip(2));
    let outermost = nesting::outermost_store();
    let is_outermost = outermost.is_none() && (store.is_some() || is_resumed);
    supervisor.envs(is_outermost.then_some((OUTERMOST, &root)));
    let _note = outermost.zip(store.as_ref()).and_then(|(outermost, store)| {
        nesting::leave_note(
            &outermost,
            store,
            &store.how_to_resume(&job.id, &given_settings(), env::args_os().skip(2)),
        )
    });

    // Declared last, so that all processes are gone before their store and port are.
    let descendants = Descendants::adopt()?;
    let supervisor = supervisor.spawn().context("cannot start the supervisor")?;
    let status = stand_by(Pid::from_child(&supervisor), signals).context("cannot wait for signals")?;
    // A supervisor that ends by itself has ended the ranks' descendants, and said all that there is to say.
    if status.code().is_some() {
        descendants.spare();
    } else {
        drop(descendants);
        observe::remove_stale_ids();
        crate::complain(format_args!("the supervisor ended with {status}, so the ranks were killed"));
        if is_outermost {
            nesting::clean_up_inner_stores(&root).into_iter().for_each(crate::complain);
        }
        if let Some(advice) =
            store.and_then(|store| store.advice(&job.id, &given_settings(), env::args_os().skip(2)))
        {
            crate::complain(advice);
        }
    }
    Ok(process::exit_code(status).into())
}

/// A launcher with all the ranks draws an id, unless it is given one.
fn settle_job(args: &Args, place: Place, supervisor: &mut Command) -> Result<LaunchedJob> {
    let given =
        args.job.clone().or_else(|| env::var("COSCATTER_JOB").ok()).filter(|it| !it.trim().is_empty());
    if given.is_none() && place.is_partial() {
        let store =
            args.store.clone().or(env::var_os("COSCATTER_STORE").filter(|it| !it.is_empty()).map(Into::into));
        if let Some(id) = store.as_deref().and_then(observe::job_in_store) {
            bail!(
                "a job on several machines needs its id. To resume the one in this store, add --job {}",
                quoted(id)
            );
        }
        bail!(
            "a job on several machines needs the same id on each. For a new job, run JOB=$(coscatter new{}) once on rank 0's \
             machine, and add --job $JOB to every launcher and spare",
            store.map_or(String::new(), |it| format!(" {}", quoted(it)))
        );
    }
    let is_drawn = given.is_none();
    let id = given.map_or_else(|| coscatter::new_job(None), |id| Ok(id.trim().into()))?;
    supervisor.env("COSCATTER_JOB", &id);
    Ok(LaunchedJob { id, is_drawn, size: place.size as usize, is_whole: !place.is_partial() })
}

/// The ranks inherit the raised limit, and need it for their sockets.
fn raise_descriptor_limit(args: &Args) -> Result<()> {
    let limit = getrlimit(Resource::Nofile);
    // If this is refused, the check below says whether it matters.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let needed = 2 * u64::from(args.ranks) + SPARE_DESCRIPTORS;
    ensure!(
        args.no_labels || args.mpi.is_some() || needed <= allowed,
        "labelling the output of {} ranks takes {needed} file descriptors, but the limit is {allowed}; \
         raise it (ulimit -n), or pass --no-labels",
        args.ranks
    );
    Ok(())
}

fn is_set(variable: &str) -> bool {
    env::var_os(variable).is_some_and(|value| !value.is_empty())
}

/// Ranks under MPI's launcher find their own seeds and key, unless the user gives some.
fn settle_seeds(args: &Args, place: Place, supervisor: &mut Command) -> Result<Option<SeedPort>> {
    if let Some(seeds) = &args.seeds {
        supervisor.env("COSCATTER_SEEDS", seeds);
    } else if !is_set("COSCATTER_SEEDS") && args.mpi.is_none() {
        ensure!(!place.is_partial(), "a job on several machines needs --seeds, the same on each");
        let port = SeedPort::reserve()?;
        supervisor.env("COSCATTER_SEEDS", port.address.to_string());
        return Ok(Some(port));
    }
    Ok(None)
}

/// The key travels in the environment, which only its owner can read, unlike a command line.
fn settle_key(args: &Args, place: Place, supervisor: &mut Command) -> Result<()> {
    if let Some(file) = &args.key_file {
        // The path is not repeated: it could be the key itself, given by mistake.
        let secret = fs::read(file).context("cannot read the file given as --key-file")?;
        ensure!(!secret.trim_ascii().is_empty(), "the key file {} is empty", file.display());
        ensure!(file.is_file(), "each rank reads --key-file, so it can't be a pipe; use COSCATTER_KEY");
        supervisor.env_remove("COSCATTER_KEY").env("COSCATTER_KEY_FILE", std::path::absolute(file)?);
    } else if !is_set("COSCATTER_KEY") && !is_set("COSCATTER_KEY_FILE") && args.mpi.is_none() {
        ensure!(
            !place.is_partial(),
            "a job on several machines needs the same key on each: make one with `coscatter key FILE`, \
             copy it, and pass --key-file FILE (or set COSCATTER_KEY)"
        );
        supervisor.env_remove("COSCATTER_KEY_FILE").env("COSCATTER_KEY", Key::new_secret());
    }
    Ok(())
}

/// The launcher owns the default store, because it must outlive a rank that is restarted.
fn settle_store(
    args: &Args,
    job: &LaunchedJob,
    has_rank_0: bool,
    supervisor: &mut Command,
) -> Result<(Option<TemporaryStore>, Option<File>)> {
    if let Some(store) = &args.store {
        supervisor.env("COSCATTER_STORE", std::path::absolute(store)?);
    } else if !is_set("COSCATTER_STORE") {
        let (store, lock) = match has_rank_0.then(|| TemporaryStore::find(&job.id)).flatten() {
            Some((store, lock)) => (store, Some(lock)),
            None => {
                let store = TemporaryStore::create(job.is_drawn.then_some(&job.id))?;
                let lock = lock(&store.0);
                (store, lock)
            }
        };
        supervisor.env("COSCATTER_STORE", &store.0).env(TEMPORARY_STORE, &store.0);
        supervisor.args(given_settings().iter().map(|name| format!("--given={name}")));
        supervisor.arg("--temporary").arg(&store.0);
        return Ok((Some(store), lock));
    } else if args.mpi.is_some() {
        // MPI's launcher may start the ranks in another folder.
        supervisor
            .env("COSCATTER_STORE", std::path::absolute(env::var_os("COSCATTER_STORE").unwrap_or_default())?);
    }
    Ok((None, None))
}

/// Passes signals to the supervisor until it ends, and says how it ended.
fn stand_by(supervisor: Pid, mut signals: Signals) -> Option<ExitStatus> {
    let mut asked_to_stop: Option<Instant> = None;
    for caught in &mut signals {
        if caught == SIGCHLD {
            if let Some((_, status)) = std::iter::from_fn(process::reap).find(|(pid, _)| *pid == supervisor) {
                return Some(status);
            }
        } else if let Some(first) = asked_to_stop.filter(|_| ENDING.contains(&caught)) {
            // Only we count requests: a scheduler signals every process, so the supervisor sees each twice.
            if first.elapsed() >= if caught == SIGINT { SAME_KEYSTROKE } else { SAME_REQUEST } {
                let _ = kill_process(supervisor, Signal::from_named_raw(HURRY)?);
            }
        } else if let Some(signal) = Signal::from_named_raw(caught) {
            asked_to_stop = asked_to_stop.or(ENDING.contains(&caught).then(Instant::now));
            let _ = kill_process(supervisor, signal);
            if caught == SIGTSTP {
                // The shell waits for us to stop. Its SIGCONT is passed on like any other signal.
                let _ = kill_process(getpid(), Signal::STOP);
            }
        }
    }
    None
}
