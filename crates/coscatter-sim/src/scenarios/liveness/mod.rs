//! Absences, cuts, pauses and stalls.

mod absences;
mod cuts;
mod deep_tree;
mod long_fetches;
mod pauses;
mod spinning;
mod stalls;
