//! Which machines run the ranks. A machine keeps its place for as long as it answers, since its store is there.

use super::command::Placement;
use crate::run::args::Args;
use anyhow::{Context, Result, ensure};
use std::collections::{BTreeSet, VecDeque};
use std::env;
use std::process::Command;

/// The default has none, and leaves the choice to MPI's launcher.
#[derive(Default)]
pub struct Machines {
    /// In the order of their ranks. A place is empty while no machine can be found for it.
    places: Vec<Option<String>>,
    /// The spares, and behind them the machines that were lost, which may come back.
    idle: VecDeque<String>,
}

/// The nodes of the Slurm allocation that this is in, if it has several.
pub fn allocation() -> Result<Vec<String>> {
    let is_several = env::var("SLURM_JOB_NUM_NODES").is_ok_and(|it| it != "1");
    let Some(list) = env::var_os("SLURM_JOB_NODELIST").filter(|_| is_several) else { return Ok(Vec::new()) };
    let said = Command::new("scontrol").args(["show", "hostnames"]).arg(list).output();
    let said = said.ok().filter(|it| it.status.success());
    let said = said.context("scontrol does not list the allocation's nodes; give --machines")?;
    Ok(String::from_utf8_lossy(&said.stdout).lines().map(Into::into).collect())
}

impl Machines {
    /// The last of the `names` are the spares, and so are any that would get no rank.
    pub fn new(mut names: Vec<String>, &Args { ranks, spares, .. }: &Args) -> Result<Machines> {
        ensure!(BTreeSet::from_iter(&names).len() == names.len(), "--machines names a machine twice");
        ensure!(
            names.iter().all(|it| !it.is_empty() && !it.contains([':', '[', ' '])),
            "--machines takes plain names with commas between, and spreads the ranks evenly over them"
        );
        let workers = names.len().saturating_sub(spares as usize).min(ranks as usize);
        ensure!(
            spares == 0 || workers >= 3,
            "a spare can take over only in a job on three other machines or more; name them by --machines"
        );
        let idle = names.split_off(workers).into();
        Ok(Machines { places: names.into_iter().map(Some).collect(), idle })
    }

    pub fn in_use(&self) -> Vec<String> {
        self.places.iter().flatten().cloned().collect()
    }

    /// The options that put the ranks where they are now.
    pub fn options(&self) -> String {
        let all = Vec::from_iter(self.places.iter().flatten().chain(&self.idle).map(String::as_str));
        format!("--machines {} --spares {}", all.join(","), self.idle.len())
    }

    /// Consecutive ranks share a machine, and the first machines get one more.
    pub fn placement(&self, ranks: u32) -> Placement<'_> {
        let count = self.places.iter().flatten().count() as u32;
        let share = |at| ranks / count + u32::from(at < ranks % count);
        let shares = (0..).zip(self.places.iter().flatten()).map(|(at, name)| (&**name, share(at)));
        Placement { shares: shares.collect(), is_crowded: self.places.contains(&None) }
    }

    /// Takes the `lost` machines out of their places, and fills all empty places with the first idle ones that answer.
    /// `silent` gives those of some machines that don't. Says what has changed.
    pub fn replace<E>(
        &mut self,
        lost: &[String],
        mut silent: impl FnMut(&[String]) -> Result<Vec<String>, E>,
    ) -> Result<Vec<String>, E> {
        let empty = Vec::from_iter(
            (0..self.places.len()).filter(|&at| self.places[at].as_ref().is_none_or(|it| lost.contains(it))),
        );
        let (mut untried, mut found) = (self.idle.clone(), VecDeque::new());
        while found.len() < empty.len() && !untried.is_empty() {
            let next = Vec::from_iter(untried.drain(..untried.len().min(empty.len() - found.len())));
            let silent = silent(&next)?;
            found.extend(next.into_iter().filter(|it| !silent.contains(it)));
        }
        let failed = self.idle.iter().filter(|it| !untried.contains(it) && !found.contains(it));
        self.idle = untried.iter().chain(failed).chain(lost).cloned().collect();
        let fill = |at: usize| match (
            std::mem::replace(&mut self.places[at], found.pop_front()),
            &self.places[at],
        ) {
            (Some(old), Some(new)) => Some(format!("{old} does not answer, so {new} takes its place")),
            (Some(old), None) => Some(format!(
                "{old} does not answer, and no spare does, so the other machines share its ranks"
            )),
            (None, Some(new)) => Some(format!("{new} answers again, and takes ranks")),
            (None, None) => None,
        };
        Ok(empty.into_iter().filter_map(fill).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(letters: &str) -> Vec<String> {
        letters.chars().map(Into::into).collect()
    }

    /// Gives the machines that were asked.
    fn lose(machines: &mut Machines, lost: &str, down: &str) -> String {
        let mut asked = String::new();
        let silent = |some: &[String]| {
            asked += &some.concat();
            Ok::<_, ()>(some.iter().filter(|it| down.contains(*it)).cloned().collect())
        };
        machines.replace(&names(lost), silent).unwrap();
        asked
    }

    #[test]
    fn a_spare_gets_the_very_ranks_of_a_lost_machine_and_a_lost_one_is_asked_last() {
        let mut machines =
            Machines { places: names("abc").into_iter().map(Some).collect(), idle: names("stu").into() };
        assert_eq!(lose(&mut machines, "", ""), "");
        assert_eq!(lose(&mut machines, "b", "s"), "st");
        assert_eq!(machines.placement(7).shares, [("a", 3), ("t", 2), ("c", 2)]);
        assert_eq!(machines.options(), "--machines a,t,c,u,s,b --spares 3");
        assert_eq!(lose(&mut machines, "a", "usb"), "usb");
        assert!(machines.placement(7).is_crowded && machines.placement(7).shares == [("t", 4), ("c", 3)]);
        assert_eq!(lose(&mut machines, "", "us"), "usb");
        assert_eq!(machines.in_use(), names("btc"));
    }
}
