//! The final fields, gathered on one rank.

use crate::coast::Coast;
use crate::particles::FLOODED;

pub struct Flood {
    /// The silt dropped, in kilograms.
    pub mass: Vec<f64>,
    /// The peak depth, in metres.
    pub depth: Vec<f32>,
    /// The step in which the first particle came. Where none did, the identity of `Min`: `u32::MAX`.
    pub arrival: Vec<u32>,
    /// All that the particles did there.
    pub flags: Vec<u32>,
}

impl Flood {
    pub fn check_mass(&self, dropped: f64) -> anyhow::Result<()> {
        let found: f64 = self.mass.iter().sum();
        // Both totals are rounded as they go. At the default size, one lost write is 40 times this.
        let conserved = (found - dropped).abs() <= 1e-9 * dropped;
        anyhow::ensure!(conserved, "{dropped} kg of silt were dropped, but {found} kg are on the ground");
        println!("mass is conserved: {dropped:.3} kg dropped, {found:.3} kg on the ground");
        Ok(())
    }

    pub fn print_summary(&self, coast: &Coast) {
        let land = coast.heights.iter().filter(|&&height| height > 0.0).count();
        let flooded = self.flags.iter().filter(|&&flags| flags & FLOODED != 0).count();
        println!("flooded: {flooded} of {land} land cells");
        println!("digest: {:016x}", self.digest());
    }

    /// A number made of every bit of every field. No rank count, policy or crash changes it.
    fn digest(&self) -> u64 {
        let mass = self.mass.iter().map(|mass| mass.to_bits());
        let depth = self.depth.iter().map(|depth| depth.to_bits());
        let rest = depth.chain(self.arrival.iter().chain(&self.flags).copied()).map(u64::from);
        mass.chain(rest)
            .fold(1, |digest, bits| (digest ^ bits).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29))
    }
}
