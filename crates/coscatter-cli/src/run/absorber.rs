//! `coscatter run --absorb`: while its own ranks run, the supervisor also offers to take some of a lost host's.

use super::output::Output;
use super::standby::Standby;
use coscatter::observe::Superseded;

pub struct Absorber<'a> {
    /// Until the job has refused it for good.
    standby: Option<Standby<'a>>,
    shares: Vec<Share<'a>>,
}

/// The ranks of one grant.
struct Share<'a> {
    ranks: Vec<u32>,
    /// It shows when they have joined.
    list: Superseded,
    /// Renews their lease until then.
    standby: Option<Standby<'a>>,
}

pub enum Change {
    Start(Vec<u32>),
    /// Their lease has ended, so they must not join.
    Kill(Vec<u32>),
}

impl<'a> Absorber<'a> {
    pub fn new(standby: Standby<'a>) -> Absorber<'a> {
        Absorber { standby: Some(standby), shares: Vec::new() }
    }

    pub fn list_of(&self, rank: u32) -> Option<&Superseded> {
        self.shares.iter().rfind(|share| share.ranks.contains(&rank)).map(|share| &share.list)
    }

    /// A launcher that is ending only keeps the leases that it has.
    pub fn poll(&mut self, output: &Output, takes_more: bool) -> Option<Change> {
        for (at, share) in self.shares.iter_mut().enumerate() {
            let has_lapsed = share.standby.as_mut().is_some_and(|standby| !standby.renew());
            if share.standby.take_if(|_| share.list.has_joined()).is_none() && has_lapsed {
                return Some(Change::Kill(self.shares.remove(at).ranks));
            }
        }
        let standby = self.standby.as_mut()?;
        let mut take = || {
            let Some(ranks) = standby.look()? else { return anyhow::Ok(None) };
            let (list, next) = (Superseded::new(standby.voters())?, standby.another()?);
            self.shares.push(Share {
                ranks: ranks.clone(),
                list,
                standby: Some(std::mem::replace(standby, next)),
            });
            Ok(Some(Change::Start(ranks)))
        };
        takes_more.then(&mut take)?.unwrap_or_else(|error| {
            output.note(format_args!("this launcher absorbs no ranks: {error:#}"));
            self.standby = None;
            None
        })
    }
}
