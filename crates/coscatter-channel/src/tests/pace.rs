//! A rank that receives much keeps on sending, however late its acknowledgements are.

use super::*;
use crate::outlet::Outlet;
use crate::window::{PACKET_BYTES, Trip};

/// The bytes a second that a window allows after some round trips in which so much came in.
///
/// In the first trip frames do not wait, so later waits are not taken for distance. `busy_s` is the part of a trip that counts.
fn pace(inflow_per_s: f64, [there_s, back_s]: [f64; 2], busy_s: f64) -> f64 {
    let (mut outlet, mut now) = (Outlet::new(), Time::ZERO);
    for wait_s in [0.0, there_s / 2.0, there_s, there_s / 2.0, there_s] {
        let places = [(); 40].map(|()| outlet.send(now, PACKET_BYTES));
        let trip = Trip {
            sent_at: now,
            bytes: PACKET_BYTES as f64,
            took_s: wait_s + back_s,
            wait_s,
            is_vague: false,
        };
        now += Duration::from_secs_f64(trip.took_s);
        places.into_iter().for_each(|place| outlet.judge(now, (None, false), place, trip, inflow_per_s));
    }
    outlet.window_bytes() as f64 / busy_s
}

#[test]
fn late_frames_narrow_a_window_to_no_less_than_two_thirds_of_what_comes_in() {
    // On a slow link, a wait of over 20 ms on the way out is the rank's own queue, for which it gets no window.
    let [idle, receiving] = [0.0, 1e6].map(|inflow_per_s| pace(inflow_per_s, [0.2, 0.1], 0.12));
    assert!(idle < 0.2e6 && (0.66e6..1e6).contains(&receiving), "{idle} and {receiving}");
}

#[test]
fn a_rank_whose_cores_are_busy_receiving_keeps_that_pace_though_its_frames_wait_on_their_way_out() {
    let pace = pace(50e6, [0.2, 0.1], 0.3);
    assert!((33e6..50e6).contains(&pace), "{pace}");
}
