//! One rank's part in giving up blocks, once an epoch has begun. `history::state::custody` has the rule.

use super::{Control, Saver};
use coscatter_base::{BlockId, Durability, EpochId, Stop};
use coscatter_channel::Mail;

impl Control {
    /// Every holder of these blocks in `epoch` has said that it has none. Fails if this rank must stop for that.
    pub fn give_up(
        &mut self,
        mail: &mut Mail,
        epoch: EpochId,
        mut blocks: impl Iterator<Item = BlockId>,
    ) -> Result<(), Stop> {
        let is_due = self.number_in_custody(epoch).is_some();
        let give_up = |is_news, id: BlockId| Ok(self.custody.give_up((id.round, id.owner))? || is_news);
        if is_due && blocks.try_fold(false, give_up)? {
            self.save(mail, Saver::Custody);
        }
        Ok(())
    }

    /// All ranks have caught up in `epoch`, so no replaced store is needed any more.
    pub fn all_have_caught_up(&mut self, mail: &mut Mail, epoch: EpochId, has_loss: bool) {
        let Some(number) = self.number_in_custody(epoch) else { return };
        self.custody.replaced.clear();
        if !has_loss {
            self.empty_vacated(mail);
        }
        if self.tenure.add(number, epoch) {
            self.save(mail, Saver::Custody);
        }
    }

    /// The number of `epoch`, if that is the last which this rank has stored. A later one asks all holders again.
    fn number_in_custody(&self, epoch: EpochId) -> Option<u64> {
        let is_stored = self.settings.job_config.durability == Durability::Stored;
        self.memory.epoch.as_ref().filter(|it| is_stored && it.id == epoch).map(|it| it.number)
    }
}
