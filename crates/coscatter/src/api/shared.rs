//! Finds out which ranks share which nodes.

use crate::api::chain::{Chain, Progress};
use crate::api::halo::Halo;
use crate::api::input::{self, Index};
use crate::api::options::Options;
use crate::api::scattered::Scattered;
use crate::api::world::World;
use crate::error::Result;
use coscatter_base::{Collective, Layout, Op};
use coscatter_core::halo::{Lists, Rendezvous};
use coscatter_data::combine::NoMemory;

/// Shared nodes.
impl World {
    /// The halo of arrays with a value, or a row of components, for each of `ids`. Collective: it is three rounds.
    ///
    /// Equal ids, here or on other ranks, name the same node. They may be any numbers, in any order.
    /// A rank that is restarted alone cannot call it, since the others don't.
    ///
    /// # Errors
    /// Those of a scatter. After [`InDoubt`](crate::Error::InDoubt), call it again at once: it then gives the halo, or the failure.
    ///
    /// ```
    /// # use coscatter::{Config, Sum, World};
    /// # let world = World::join(Config::default())?;
    /// let mut force = [1.0, 2.0, 4.0];
    /// world.shared(&[u64::MAX, 7, u64::MAX])?.combine(Sum, [&mut force])?;
    /// assert_eq!(force, [5.0, 2.0, 5.0]);
    /// # Ok::<(), coscatter::Error>(())
    /// ```
    pub fn shared<I: Index>(&self, ids: &[I]) -> Result<Halo> {
        let ids = input::cells(ids);
        self.meet(&mut (0..ids.count()).map(|at| ids.index(at) as u64))
    }

    fn meet(&self, ids: &mut dyn ExactSizeIterator<Item = u64>) -> Result<Halo> {
        let chain = self.chain(Collective::Shared, &[], None)?;
        let refuse = |NoMemory(bytes)| chain.lack(bytes);
        let (mut rendezvous, claims) = Rendezvous::begin(ids, self.size()).map_err(refuse)?;
        let (mailboxes, _) = self.mailboxes(&chain)?;
        let is_same =
            |it: &Progress| matches!(it, Progress::Shared(earlier) if earlier.has_ids_of(&rendezvous));
        let (rendezvous, last) = if let Some((Progress::Shared(earlier), answer)) = chain.resume(is_same)? {
            (earlier, Scattered::new(&self.engine.requests, self.rank, &mailboxes, answer))
        } else {
            let exchange = |tag, lists| {
                let result = self.all_to_all(&chain, tag, lists).map_err(|error| chain.cut_short(error))?;
                self.lists_in(&result).map_err(refuse)
            };
            let introductions = rendezvous.introduce(exchange(1, claims)?).map_err(refuse)?;
            let allotments = rendezvous.allot(exchange(2, introductions)?).map_err(refuse)?;
            (rendezvous, self.all_to_all(&chain, 3, allotments))
        };
        match last {
            Ok(last) => Ok(self.adopt(rendezvous.finish(last.touched().map(|(_, word)| word)))),
            Err(error) => Err(chain.suspend(error, Progress::Shared(rendezvous))),
        }
    }

    /// A sparse array in which each rank has a range for each other, and the length of such a range.
    fn mailboxes(&self, chain: &Chain) -> Result<(Layout, u64)> {
        let cells = (self.size() as u64).pow(2) * self.mailbox_cells();
        Ok((chain.need(Layout::try_blocks(cells, self.size()))?, self.mailbox_cells()))
    }

    fn mailbox_cells(&self) -> u64 {
        (u64::MAX / 8 / (self.size() as u64).pow(2)).min(1 << 32)
    }

    /// `MPI_Alltoallv`, as a scatter into the mailboxes.
    fn all_to_all(&self, chain: &Chain, tag: u64, lists: Lists) -> Result<Scattered<u64>> {
        let (layout, room) = self.mailboxes(chain)?;
        if lists.iter().any(|list| list.len() as u64 > room) {
            return Err(chain.refuse("it shares too many nodes with one rank"));
        }
        let total = lists.iter().map(Vec::len).sum();
        let (mut cells, mut words) = (chain.array::<u64>(total)?, chain.array::<u64>(total)?);
        let first = |to: usize| layout.block(to).start + self.rank() as u64 * room;
        let writes = lists.into_iter().zip(0..).flat_map(|(list, to)| list.into_iter().zip(first(to)..));
        words.iter_mut().zip(&mut cells).zip(writes).for_each(|(place, write)| (*place.0, *place.1) = write);
        self.scatter_with(&layout, Op::Or, &cells, &words, chain.options(Options::new().tag(tag)))
    }

    /// What each rank has put into this one's mailboxes.
    fn lists_in(&self, result: &Scattered<u64>) -> Result<Lists, NoMemory> {
        let (mut received, room) = (vec![Vec::new(); self.size()], self.mailbox_cells());
        for (cell, word) in result.touched() {
            let list: &mut Vec<u64> = &mut received[(cell / room) as usize % self.size()];
            list.try_reserve(1).map_err(|_| NoMemory(2 * size_of_val(&list[..])))?;
            list.push(word);
        }
        Ok(received)
    }
}

#[test]
fn a_halo_whose_last_round_was_in_doubt_and_committed_is_given_again_without_a_round() {
    use coscatter_base::Round;
    use coscatter_core::node::Answer;
    let world = World::join(crate::Config::default()).unwrap();
    let (requests, chain) = (&world.engine.requests, world.chain(Collective::Shared, &[], None).unwrap());
    // No real doubt can be made to strike the last round every time, so this stages one.
    let mut rendezvous = Rendezvous::begin(&mut [7, 7].into_iter(), 1).unwrap().0;
    let last = world.all_to_all(&chain, 3, rendezvous.allot(Vec::new()).unwrap()).unwrap();
    let answer = Answer::Committed { record: last.record, block: Some(last.block), stats: Box::default() };
    chain.suspend(requests.hand_over(requests.withhold(answer)), Progress::Shared(rendezvous));
    for rounds in [1, 4] {
        world.shared(&[7, 7]).unwrap();
        assert_eq!(requests.commit_state().unwrap().decided(), Round(rounds));
    }
}
