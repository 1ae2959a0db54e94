//! Absences, cuts, pauses and stalls.

mod absences;
mod cuts;
mod pauses;
mod spinning;
mod stalls;
