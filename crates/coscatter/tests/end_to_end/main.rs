//! The contract, through the public API, with real sockets and real disks.
//!
//! Ranks are threads where that is enough, and processes where they must be killed or stopped.

mod harness;

mod accumulations;
mod address_space;
mod answers;
mod backups;
mod bad_input;
mod checkpoints;
mod crashes;
mod disks;
mod durability;
mod exports;
mod float_modes;
mod formats;
mod fresh_pages;
mod gathers;
mod grids;
mod grown;
mod halos;
mod housekeeping;
mod hung_disks;
mod inputs;
mod jobs;
mod leftover_files;
mod located;
mod missing_blocks;
mod on_demand;
mod ordinary_users;
mod other_sizes;
mod output;
mod outsiders;
mod own_writes;
mod patterns;
mod peaks;
mod places;
mod records;
mod repairs;
mod resizes;
mod restarts;
mod resuming;
mod rounds;
mod sparse;
mod statistics;
mod steps;
mod succession;
mod taken_seeds;
mod unstored;
mod upgrades;
mod workers;
