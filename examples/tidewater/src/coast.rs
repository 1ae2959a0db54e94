//! The terrain: open sea to the west, barrier islands, and a bay that narrows into a river valley.
//!
//! Places are measured in map widths, and heights in metres above the calm sea. Only arithmetic that
//! IEEE 754 pins down is used, so every machine computes the same bits.

/// The map's height, in widths.
pub const SOUTH: f32 = 0.625;

pub struct Coast {
    pub columns: u32,
    pub rows: u32,
    pub heights: Vec<f32>,
}

impl Coast {
    pub fn new(columns: u32) -> Coast {
        let rows = (columns as f32 * SOUTH) as u32;
        let place = |n: u32| n as f32 / columns as f32;
        let heights = (0..columns * rows).map(|cell| height(place(cell % columns), place(cell / columns)));
        Coast { columns, rows, heights: heights.collect() }
    }

    /// The row and the column of the cell at a place, or of the nearest one on the map.
    pub fn cell_at(&self, x: f32, y: f32) -> [u32; 2] {
        let [column, row] = [x, y].map(|along| (along * self.columns as f32) as u32);
        [row.min(self.rows - 1), column.min(self.columns - 1)]
    }

    pub fn height_at(&self, x: f32, y: f32) -> f32 {
        let [row, column] = self.cell_at(x, y);
        self.heights[(row * self.columns + column) as usize]
    }

    /// How steeply the ground rises eastward and southward, over `reach` to either side.
    pub fn slope_at(&self, x: f32, y: f32, reach: f32) -> [f32; 2] {
        let rise = |dx, dy| (self.height_at(x + dx, y + dy) - self.height_at(x - dx, y - dy)) / (2.0 * reach);
        [rise(reach, 0.0), rise(0.0, reach)]
    }
}

fn height(x: f32, y: f32) -> f32 {
    let bump = |distance: f32, radius: f32| {
        let spread = 1.0 + 0.5 * (distance / radius) * (distance / radius);
        1.0 / (spread * spread)
    };
    let inland = x - 0.46 + 0.10 * noise(1, 0.5, y * 4.0) + 0.05 * rough(2, x * 7.0, y * 7.0);
    let plain = if inland < 0.0 { 45.0 * inland } else { 17.0 * inland + 150.0 * inland * inland * inland };
    let hills = rough(3, x * 11.0, y * 11.0) * (1.6 + 38.0 * inland.max(0.0) * inland.max(0.0).sqrt());
    let valley = bump(y - river(x), 0.008 + 0.22 * (0.9 - x).max(0.0) * (0.9 - x).max(0.0));
    let islands = bump(inland + 0.13, 0.022) * (7.0 + 7.0 * noise(6, x * 6.0, y * 15.0));
    let ground = plain + hills + islands;
    ground + valley * (ground.min(-5.0 + 24.0 * inland) - ground)
}

/// How far south the river's channel lies. It goes on under the bay.
pub fn river(x: f32) -> f32 {
    0.33 + 0.10 * noise(4, x * 5.0, 0.5) + 0.025 * noise(5, x * 19.0, 0.5)
}

/// Five octaves of noise, each finer and fainter.
fn rough(seed: u64, x: f32, y: f32) -> f32 {
    [1.0, 2.1, 4.3, 8.7, 17.9].iter().map(|scale| noise(seed, x * scale + scale, y * scale) / scale).sum()
}

/// Smooth noise from -1 to 1, with features about 1 across.
pub fn noise(seed: u64, x: f32, y: f32) -> f32 {
    let corner = |dx: i64, dy: i64| random(seed, (((x as i64 + dx) << 20) + y as i64 + dy) as u64);
    let blend = |from: f32, to: f32, t: f32| from + (to - from) * t * t * (3.0 - 2.0 * t);
    let along = |dy| blend(corner(0, dy), corner(1, dy), x - x as i64 as f32);
    blend(along(0), along(1), y - y as i64 as f32)
}

/// The `n`th number of a random stream, from -1 to 1 (by SplitMix64).
pub fn random(stream: u64, n: u64) -> f32 {
    let bits = (stream << 40 ^ n).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    (bits >> 40) as f32 / (1 << 23) as f32 - 1.0
}
