//! Tidewater: a storm surge drives silty water onto a coast, where it piles up.
//!
//! This file, `field.rs` and `state.rs` show all that a simulation needs of coscatter: a grid, writes made on
//! demand, a gather, retries, and checkpoints. The rest is physics and drawing.

mod coast;
mod crowding;
mod field;
mod flood;
mod particles;
mod picture;
mod progress;
mod state;
mod timing;

use clap::Parser;
use coast::Coast;
use coscatter::{Config, Durability, Error, Fault, Layout, Order, World};
use field::FIELDS;
use state::State;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use timing::StepTime;

/// Floods a coast. Run it alone, or as the ranks of `coscatter run`, `mpirun` or `srun`.
#[derive(Parser)]
struct Args {
    /// The grid's width in cells
    #[arg(long, default_value_t = 960, value_parser = clap::value_parser!(u32).range(16..=30_000))]
    width: u32,
    /// The number of particles, on all ranks together
    #[arg(long, default_value_t = 300_000)]
    particles: u64,
    /// The number of steps that the surge takes
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    steps: u32,
    /// How many steps lie between two checkpoints
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    checkpoint_every: u32,
    /// Where to write the picture
    #[arg(long, default_value = "flood.png")]
    picture: PathBuf,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let mut config = Config::from_env()?;
    config.keep = config.keep.max(FIELDS); // The last round of each field.
    let stored = config.durability == Durability::Stored;
    let world = World::join(config)?;

    let coast = Coast::new(args.width);
    // Each rank cuts the grid by itself, so that one that is restarted needs nothing from the others.
    let across = (1..=world.size().isqrt()).rfind(|&parts| world.size() % parts == 0).unwrap_or(1);
    let (shape, parts) = ([coast.rows.into(), coast.columns.into()], [world.size() / across, across]);
    let grid = Layout::even_grid(shape, parts, Order::C)?;
    let mut state = None;

    while let Err(trouble) = run(&args, &world, (&coast, &grid), stored, &mut state) {
        match trouble.downcast_ref::<Error>() {
            // Some rank has lost its particles, so all go back to the checkpoint.
            Some(error) if error.fault().is_some_and(Fault::is_restart) => state = None,
            Some(Error::Unavailable { .. }) => std::thread::sleep(Duration::from_millis(500)),
            // No sleep here: a rank that wakes from a pause is given each failure that it has missed.
            Some(error) if may_pass(error) => {}
            _ => return Err(trouble),
        }
        if world.rank() == 0 {
            eprintln!("{trouble}");
        }
    }
    Ok(())
}

/// Whether the same round may commit later. Bad input, for one, would only fail again.
fn may_pass(error: &Error) -> bool {
    matches!(error.fault(), Some(Fault::Unreachable { .. } | Fault::GaveUp { .. } | Fault::Forgotten))
}

/// Takes the job to its end, from its `state` or else from the last checkpoint. After a failure, call it again.
fn run<'a>(
    args: &Args,
    world: &'a World,
    (coast, grid): (&'a Coast, &'a Layout),
    stored: bool,
    state: &mut Option<State<'a>>,
) -> anyhow::Result<()> {
    let State { steps_done, particles, fields } = match state {
        Some(state) => state,
        None => state.insert(State::restore(world, (coast, grid), args.particles, args.steps)?),
    };
    let mut times = Vec::new();

    while *steps_done < args.steps {
        let (step, began) = (*steps_done, Instant::now());
        particles.advance_to(step);
        let (all, moved) = (&mut particles.all, Instant::now());
        fields.mass.deposit(step, all, |n| all[n].mass_dropped())?;
        fields.depth.deposit(step, all, |n| all[n].wave_depth())?;
        fields.arrival.deposit(step, all, |_| step)?;
        fields
            .depth
            .gather(all)?
            .into_iter()
            .zip(&mut *all)
            .for_each(|(peak, particle)| particle.peak = peak);
        fields.flags.deposit(step, all, |n| all[n].flags(coast))?;
        if timing::is_timed(step, args.steps) {
            times.push(StepTime { whole: began.elapsed(), rounds: moved.elapsed() });
        }
        if stored && ((step + 1) % args.checkpoint_every == 0 || world.wants_checkpoint()?) {
            world.checkpoint(state::checkpoint_tag(step + 1, args.steps), &fields.rounds(), all)?;
        }
        *steps_done += 1;
        if world.rank() == 0 {
            progress::show(step + 1, args.steps);
        }
    }

    fields.crowds.deposit(0, &particles.all, |_| 1)?;

    let report = || {
        let (flood, crowds) = (fields.read_all()?, fields.crowds.read_all()?);
        flood.check_mass(particles::mass_dropped_by_all(args.particles, args.steps))?;
        picture::write(&args.picture, coast, &flood)?;
        flood.print_summary(coast);
        crowding::print(&crowds, grid);
        timing::print(&times);
        println!("picture: {}", args.picture.display());
        anyhow::Ok(())
    };
    loop {
        let is_done = match if world.rank() == 0 { report() } else { Ok(()) } {
            Err(trouble) if !stored && matches!(trouble.downcast_ref(), Some(Error::Lost { .. })) => false,
            reported => reported.map(|()| true)?,
        };
        // Only rank 0 knows that a bare block has died. All ask it, and so hear of the restart together.
        let flags = Layout::blocks(world.size() as u64, world.size());
        if stored || world.gather(&flags, &[u32::from(is_done)], &[0_u32])? == [1] {
            return Ok(world.close()?);
        }
    }
}
