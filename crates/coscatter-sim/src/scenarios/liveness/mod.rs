//! Absences, cuts, pauses and stalls.

mod absences;
mod cuts;
mod long_fetches;
mod pauses;
mod spinning;
mod stalls;
