//! `coscatter run --absorb`: while its own ranks run, the supervisor also offers to take some of a lost host's.

use super::output::Output;
use super::standby::Standby;
use coscatter::observe::Superseded;

pub struct Absorber<'a> {
    /// Until the job has refused it for good.
    standby: Option<Standby<'a>>,
    /// The ranks of each grant, with a list of their own, which shows when they have joined.
    absorbed: Vec<(Vec<u32>, Superseded)>,
    /// Those of the last have yet to join.
    is_leasing: bool,
}

pub enum Change {
    Start(Vec<u32>),
    /// Their lease has ended, so they must not join.
    Kill(Vec<u32>),
}

impl<'a> Absorber<'a> {
    pub fn new(standby: Standby<'a>) -> Absorber<'a> {
        Absorber { standby: Some(standby), absorbed: Vec::new(), is_leasing: false }
    }

    pub fn list_of(&self, rank: u32) -> Option<&Superseded> {
        self.absorbed.iter().rfind(|(ranks, _)| ranks.contains(&rank)).map(|(_, list)| list)
    }

    /// A launcher that is ending only keeps the lease that it has.
    pub fn poll(&mut self, output: &Output, takes_more: bool) -> Option<Change> {
        let standby = self.standby.as_mut()?;
        if self.is_leasing {
            let (holds, has_joined) = (standby.renew(), self.absorbed.last()?.1.has_joined());
            self.is_leasing = holds && !has_joined;
            return self.absorbed.pop_if(|_| !holds && !has_joined).map(|(ranks, _)| Change::Kill(ranks));
        }
        let mut take = || {
            let Some(ranks) = standby.look()? else { return anyhow::Ok(None) };
            self.absorbed.push((ranks.clone(), Superseded::new(standby.voters())?));
            self.is_leasing = true;
            Ok(Some(Change::Start(ranks)))
        };
        takes_more.then(&mut take)?.unwrap_or_else(|error| {
            output.note(format_args!("this launcher absorbs no ranks: {error:#}"));
            self.standby = None;
            None
        })
    }
}
