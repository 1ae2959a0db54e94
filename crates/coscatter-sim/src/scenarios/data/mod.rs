//! What the data path puts on the links.

mod links;
mod patterns;
mod stragglers;
mod weights;
