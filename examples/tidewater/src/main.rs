//! Tidewater: a storm surge drives silty water onto a coast, where it piles up.
//!
//! This file and `field.rs` show all that a simulation needs of coscatter: a grid, writes made on
//! demand, a gather, retries, and resuming after a crash. The rest is physics and drawing.

mod coast;
mod crowding;
mod field;
mod flood;
mod particles;
mod picture;
mod progress;
mod timing;

use clap::Parser;
use coast::Coast;
use coscatter::{Config, Durability, Error, Fault, Layout, Max, Min, Or, Order, Sum, World};
use field::{FIELDS, Field};
use flood::Flood;
use particles::Particles;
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
    // Bare results die with their rank, so after a restart those runs begin again.
    let resume = || Fields::open(&world, &grid, &if stored { world.kept() } else { Vec::new() });
    let mut fields = resume()?;

    while let Err(trouble) = run(&args, &world, (&coast, &grid), stored, &mut fields) {
        match trouble.downcast_ref::<Error>() {
            Some(error) if error.fault().is_some_and(Fault::is_restart) => fields = resume()?,
            Some(error) if may_pass(error) => std::thread::sleep(Duration::from_millis(500)),
            _ => return Err(trouble),
        }
        if world.rank() == 0 {
            eprintln!("{trouble}");
        }
    }
    Ok(())
}

/// Whether the same call may work later. Bad input, for one, would only fail again.
fn may_pass(error: &Error) -> bool {
    matches!(error, Error::Unavailable { .. })
        || matches!(error.fault(), Some(Fault::Unreachable { .. } | Fault::GaveUp { .. } | Fault::Forgotten))
}

/// Takes the job from wherever the fields stand to its end. After a failure, call it again.
fn run(
    args: &Args,
    world: &World,
    (coast, grid): (&Coast, &Layout),
    stored: bool,
    fields: &mut Fields,
) -> anyhow::Result<()> {
    // Particles need no checkpoint: each is a function of its number and the step.
    let mine = Layout::blocks(args.particles, world.size()).block(world.rank());
    let mut particles = Particles::new(coast, mine, args.steps);
    let (first, last, mut times) = (fields.flags.steps_done(), args.steps - 1, Vec::new());

    for step in first..=last {
        let began = Instant::now();
        particles.advance_to(step);
        let (all, moved) = (&particles.all, Instant::now());
        fields.mass.deposit(step, all, |n| all[n].mass_dropped())?;
        fields.depth.deposit(step, all, |n| all[n].wave_depth())?;
        fields.arrival.deposit(step, all, |_| step)?;
        let peaks = fields.depth.gather(all)?;
        fields.flags.deposit(step, all, |n| all[n].flags(coast, peaks[n]))?;
        if timing::is_timed(step, args.steps) {
            times.push(StepTime { whole: began.elapsed(), rounds: moved.elapsed() });
        }
        if world.rank() == 0 {
            progress::show(step + 1, args.steps);
        }
    }

    particles.advance_to(last);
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

/// What the water has done to each cell so far, in the order in which a step deposits it.
struct Fields<'a> {
    mass: Field<'a, f64>,
    depth: Field<'a, f32>,
    arrival: Field<'a, u32>,
    flags: Field<'a, u32>,
    /// How many particles were over it in the last step. It is deposited once, at the end.
    crowds: Field<'a, u32>,
}

impl<'a> Fields<'a> {
    fn open(world: &'a World, grid: &'a Layout, kept: &[coscatter::Commit]) -> Result<Fields<'a>, Error> {
        Ok(Fields {
            mass: Field::open(world, grid, kept, 0, Sum)?,
            depth: Field::open(world, grid, kept, 1, Max)?,
            arrival: Field::open(world, grid, kept, 2, Min)?,
            flags: Field::open(world, grid, kept, 3, Or)?,
            crowds: Field::open(world, grid, kept, 4, Sum)?,
        })
    }

    fn read_all(&self) -> Result<Flood, Error> {
        Ok(Flood {
            mass: self.mass.read_all()?,
            depth: self.depth.read_all()?,
            arrival: self.arrival.read_all()?,
            flags: self.flags.read_all()?,
        })
    }
}
