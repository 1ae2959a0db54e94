//! The record: a JSON object a line, each handed to the kernel at once, so that a kill loses none.

use coscatter::{Error, Fault, Rank, Stop};
use serde_json::{Value, json};
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::{LazyLock, Mutex};
use std::time::SystemTime;

pub struct Record {
    file: Mutex<File>,
    sync: bool,
}

impl Record {
    pub fn create(folder: &Path, name: &str, sync: bool) -> io::Result<Record> {
        std::fs::create_dir_all(folder)?;
        let file = File::create_new(folder.join(format!("{name}.record")))?;
        File::open(folder)?.sync_all()?;
        Ok(Record { file: Mutex::new(file), sync })
    }

    pub fn put(&self, event: &str, mut fields: Value) {
        let mut file = self.file.lock().expect("no thread panics while it writes");
        fields["is"] = event.into();
        fields["t"] = now().into();
        let written = file.write_all(format!("{fields}\n").as_bytes());
        if let Err(error) = written.and_then(|()| if self.sync { file.sync_data() } else { Ok(()) }) {
            // A record with a hole in it would blame the library.
            eprintln!("cannot write the record: {error}");
            std::process::exit(4);
        }
    }
}

/// By how many seconds libfaketime has put this process's wall clock ahead.
pub static CLOCK_AHEAD: LazyLock<f64> =
    LazyLock::new(|| std::env::var("FAKETIME").ok().and_then(|text| text.parse().ok()).unwrap_or(0.0));

/// The true time, whatever the library is told.
pub fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() - *CLOCK_AHEAD
}

/// An object with the fields of both.
pub fn both(mut first: Value, second: Value) -> Value {
    if let (Some(first), Value::Object(second)) = (first.as_object_mut(), second) {
        first.extend(second);
    }
    first
}

pub fn describe(error: &Error) -> Value {
    let fields = match error {
        Error::Failed { round, fault, .. } | Error::StepFailed { round, fault, .. } => {
            both(json!({"round": round.0}), describe_fault(fault))
        }
        Error::Cancelled { behind, fault } => both(json!({"behind": behind.0}), describe_fault(fault)),
        Error::InDoubt { round, waiting_for } => json!({"round": round.0, "ranks": numbers(waiting_for)}),
        Error::Expired { round } => json!({"round": round.0}),
        Error::Lost { round, owner } | Error::Unavailable { round, owner, .. } => {
            json!({"round": round.0, "owner": owner.0})
        }
        Error::JoinTimeout { missing } => json!({"ranks": numbers(missing)}),
        Error::Stopped(Stop::Superseded { .. }) => json!({"superseded": true}),
        Error::Stopped(Stop::LogLost { .. }) => json!({"log lost": true, "text": error.to_string()}),
        _ => json!({"text": error.to_string()}),
    };
    both(json!({"error": variant_name(error)}), fields)
}

fn describe_fault(fault: &Fault) -> Value {
    let ranks = match fault {
        Fault::Mismatch { rank, other, .. } => vec![rank.0, other.0],
        _ => numbers(fault.ranks()),
    };
    json!({"fault": variant_name(fault), "ranks": ranks, "text": format!("{fault:?}")})
}

fn numbers(ranks: &[Rank]) -> Vec<u32> {
    ranks.iter().map(|rank| rank.0).collect()
}

fn variant_name(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}
