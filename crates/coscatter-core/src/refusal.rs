//! What a caller can find wrong before it makes its call.

use coscatter_data::combine::NoMemory;

/// Why a caller's arguments could not be prepared for a round.
#[derive(Debug)]
pub enum Refusal {
    /// What is wrong with the arguments.
    BadInput(String),
    /// There was no memory for so many more bytes.
    NoMemory(usize),
}

impl From<String> for Refusal {
    fn from(why: String) -> Refusal {
        Refusal::BadInput(why)
    }
}

impl From<NoMemory> for Refusal {
    fn from(NoMemory(bytes): NoMemory) -> Refusal {
        Refusal::NoMemory(bytes)
    }
}
