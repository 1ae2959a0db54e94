//! Compares a spare with the launchers of the job that it has met, which their voters speak for.

use crate::bootstrap::config::{Config, NamedTraits};
use crate::transport;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::mpsc::channel;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(2);

/// Whether a launcher looks as if it had been started for a job's case.
pub enum Likeness {
    /// It differs from the job's launchers only where those differ from each other.
    Alike,
    /// They agree in this, and it does not.
    DiffersIn(String),
    /// Too few have answered.
    Unknown,
}

impl Likeness {
    /// Asks `voters`. It waits for a silent one only while that could change the answer.
    pub fn ask(own: &NamedTraits, config: &Config, voters: &[SocketAddr]) -> Likeness {
        let Some(key) = &config.key else { return Likeness::Unknown };
        let (tell, answers) = channel();
        for &voter in voters {
            let (tell, key) = (tell.clone(), key.clone());
            // A thread that can't start counts as a silent voter.
            _ = std::thread::Builder::new()
                .spawn(move || _ = tell.send(transport::launch_traits(voter, &key, PATIENCE)));
        }
        drop(tell);
        let (mut others, mut difference) = (Vec::new(), None);
        for answer in answers.into_iter().flatten() {
            others.push(answer);
            difference = own.difference(key, &others);
            if difference.is_none() {
                return Likeness::Alike;
            }
        }
        // One launcher agrees with itself in everything.
        let has_several = BTreeSet::from_iter(others.iter().map(|it| it.launcher)).len() > 1;
        let difference = difference.filter(|_| has_several || others.len() == voters.len());
        difference.map_or(Likeness::Unknown, |it| Likeness::DiffersIn(it.into()))
    }
}
