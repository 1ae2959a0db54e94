//! Absences, cuts, pauses and stalls.

mod absences;
mod cuts;
mod deep_tree;
mod flaws;
mod full_links;
mod long_fetches;
mod lulls;
mod pauses;
mod spinning;
mod stalls;
