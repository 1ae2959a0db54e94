//! One rank's part in a recovery: it obeys the orders.

use super::{Control, Output, Saver};
use crate::commit::coordinator::Coordinator;
use crate::history::inventory::Neighbours;
use crate::history::state::{Alias, CommitId, EpochConfig, Fence, RecoveryState};
use crate::membership::fencing::{Claim, Held};
use crate::recovery::{Attempt, Ballot, Message, News, Order, PendingConfig, Step};
use coscatter_base::codec::decode;
use coscatter_base::{
    BlockId, Bug, CommitState, Durability, EpochId, Incarnation, Malformed, Permit, Rank, Roster, Round,
    Stop, Time,
};
use coscatter_channel::{Mail, PING_WAIT, Topic};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// How many promised epochs are remembered. If an earlier one wins, the ranks are sealed and found another.
const MAX_PENDING_CONFIGS: usize = 16;
/// How many promised epochs' voters are saved. Each takes up to 70 bytes.
const MAX_SUCCESSORS: usize = 64;
/// How long rank 0 waits for the old log, before it calls the roll again to see what has become of it.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(10);

impl Control {
    /// Anything that is said in an epoch shows that it has started, if its `Start` is still on the way.
    pub fn note_epoch(&mut self, mail: &mut Mail, epoch: EpochId) {
        let epoch_config = self.attempt.as_ref().and_then(|attempt| attempt.epoch_config.as_ref());
        if epoch_config.is_some_and(|epoch_config| epoch_config.epoch.id == epoch) {
            self.obey(mail, Order::Start);
        }
    }

    pub fn recovery_message(&mut self, mail: &mut Mail, from: Rank, bytes: &[u8]) -> Result<(), Malformed> {
        self.coordinator.iter_mut().for_each(|coordinator| coordinator.note_speaker(mail, from));
        match decode(bytes)? {
            // A rank that has heard the job close is leaving, and must not wait for ranks that have restarted.
            Message::Order(_, Order::MembershipCheck(claims), _) if self.is_closed() => {
                let member_infos = || claims.iter().map(|claim| &claim.member_info);
                self.coordinator
                    .iter_mut()
                    .for_each(|coordinator| coordinator.note_member_infos(mail.now, member_infos()));
            }
            _ if self.is_closed() => {}
            Message::Order(ballot, Order::MembershipCheck(claims), _) => {
                self.membership_check(mail, ballot, claims)?
            }
            Message::Order(ballot, order, news) if ballot == self.ballot => {
                self.hear_news(mail, news);
                self.obey(mail, order)
            }
            Message::Done(ballot, step, recovery_state, news) if ballot == self.ballot => {
                self.hear_news(mail, news);
                self.done(mail, from, step, recovery_state.map(|it| *it))
            }
            Message::HandedOver(last) => self.inherit(mail, last),
            _ => {}
        }
        Ok(())
    }

    /// A rank begins every epoch that it has slept through before it promises the next. Afterwards, it would show
    /// its caller a roster with processes that the others have already shut out.
    fn hear_news(&mut self, mail: &mut Mail, news: News) {
        let last = news.handed_over.as_ref().map(|(_, last)| last.clone());
        if let Some(attempt) = &mut self.attempt {
            attempt.hear(mail.now, news);
        }
        last.into_iter().for_each(|last| self.inherit(mail, last));
    }

    pub(super) fn membership_check(
        &mut self,
        mail: &mut Mail,
        ballot: Ballot,
        claims: Vec<Claim>,
    ) -> Result<(), Malformed> {
        let latest = self.refused.as_ref().map_or(self.ballot, |(refused, _)| *refused);
        if ballot <= latest
            || claims.get(mail.me.index()).is_none_or(|claim| claim.member_info != *self.member_info())
        {
            claims.first().into_iter().for_each(|founder| self.directory.question(mail.now, founder));
            return Ok(());
        }
        let roster = Roster::new(claims.iter().map(|claim| claim.member_info.clone()).collect());
        let roster = roster.filter(|_| claims.len() == self.settings.job_config.size as usize);
        let roster = roster.ok_or(Malformed("a roster with gaps"))?;
        let roster = Arc::new(if self.settings.has(Bug::FlatTree) { roster.flattened() } else { roster });
        self.refused = None;
        if !self.directory.enrol(mail.now, &claims) || !self.may_answer(mail.now, &claims) {
            self.refused = Some((ballot, claims));
            return Ok(());
        }
        mail.channels.set_roster(mail.now, roster.clone());
        self.coordinator
            .iter_mut()
            .for_each(|coordinator| coordinator.note_member_infos(mail.now, roster.member_infos().iter()));
        let held = claims.iter().map(|claim| Held::new(mail.now, claim.clone())).collect();
        (self.ballot, self.attempt) = (ballot, Some(Attempt::new(ballot, roster, held, self.permit)));
        self.resave.take_if(|(_, saver)| matches!(saver, Saver::Recovery(..)));
        self.release_annexed();
        self.obey(mail, Order::MembershipCheck(claims));
        Ok(())
    }

    /// Whether this process has the seat that a roll call of these `claims` gives it.
    pub(super) fn may_answer(&self, now: Time, claims: &[Claim]) -> bool {
        !self.is_released() && self.directory.may_answer(now, claims)
    }

    fn obey(&mut self, mail: &mut Mail, order: Order) {
        // It has heard of a member since it answered. A new name takes it out of this attempt, and into another roll call.
        if self.directory.awaits_seat(mail.now) && self.attempt.take().is_some() {
            self.directory.name_to_pass =
                self.directory.name_to_pass.max(Some(self.member_info().incarnation));
        }
        let Some(attempt) = self.attempt.as_mut().filter(|_| !self.directory.has_withdrawn) else { return };
        let is_starting =
            self.coordinator.is_none() && self.settings.job_config.durability == Durability::Stored;
        if matches!(order, Order::Find | Order::Annex(_)) && !is_starting {
            return tracing::warn!("rank 0 has asked a running or bare rank for other stores");
        }
        attempt.pass_on(mail, &order);
        match order {
            Order::MembershipCheck(_) => self.answer_roll(mail.now),
            Order::Seal => {
                self.pending_configs.clear();
                self.seal();
                self.out.push_back(Output::ReportState);
            }
            Order::Look(last) if is_starting => {
                attempt.last = last;
                self.out.push_back(Output::LookBeside);
            }
            Order::Look(_) => self.done(mail, mail.me, Step::Look, None),
            Order::Find => self.find_stores(mail),
            Order::Annex(stores) => {
                let folders = stores.iter().filter(|it| it.finder == mail.me).map(|it| it.folder).collect();
                attempt.annexed = stores;
                self.annex(folders);
            }
            // Every epoch needs every rank's promise, so another process has been this rank meanwhile.
            // One that has begun no epoch has only an old disk to show for it.
            Order::Promise(_, Some(last), ..)
                if self.coordinator.is_some() && self.memory.has_missed(&last) =>
            {
                self.out.push_back(Output::Stopped(Stop::Superseded { rank: mail.me }));
            }
            Order::Promise(number, last, handover, last_commit, timeline, custody) => {
                self.tenure.promise(&self.memory, last.as_ref(), (number, &custody), mail.me);
                self.origin.timeline = Some(timeline);
                if let Some(handover) = &handover {
                    let (roster, claims) = (attempt.roster.clone(), std::mem::take(&mut attempt.claims));
                    let custody = custody.clone();
                    self.pending_configs
                        .insert(0, PendingConfig { handover: handover.clone(), custody, roster, claims });
                    self.pending_configs.truncate(MAX_PENDING_CONFIGS);
                    self.successors.insert(0, (handover.to.id, handover.to.quorum()));
                    self.successors.truncate(MAX_SUCCESSORS);
                }
                (attempt.last, attempt.handover, attempt.last_commit) = (last, handover, last_commit);
                attempt.custody = custody;
                self.memory.promised = self.memory.promised.max(number);
                self.save(mail, Saver::Recovery(self.ballot, Step::Promise));
            }
            Order::HandOver => {
                attempt.expires_at = Some(mail.now + HANDOVER_PATIENCE);
                // Not before all have promised: a member makes rivals yield, and this one might never have begun.
                if let Some(PendingConfig { handover, claims, .. }) = self.pending_configs.first_mut() {
                    self.directory.join(mail.now, std::mem::take(claims), &handover.to);
                }
            }
            Order::Install(epoch_config) => {
                self.directory.join(mail.now, std::mem::take(&mut attempt.claims), &epoch_config.epoch);
                (attempt.epoch_config, self.custody) = (Some(epoch_config.clone()), attempt.custody.clone());
                self.install(mail, &epoch_config, Saver::Recovery(self.ballot, Step::Install));
            }
            Order::Start => {
                if let Some(Attempt { roster, epoch_config: Some(epoch_config), .. }) = self.attempt.take() {
                    self.handed_over = None;
                    self.start(mail, roster, epoch_config);
                }
            }
            Order::Abort(stop) => self.out.push_back(Output::Stopped(stop)),
            Order::Dismiss(ranks, stop) if ranks.contains(&mail.me) => self.part(mail, stop),
            Order::Leave(epoch, last) => {
                self.attempt = None;
                if let Some(coordinator) =
                    self.coordinator.as_mut().filter(|coordinator| coordinator.epoch() == epoch)
                {
                    coordinator.hear_close(mail, last.into());
                }
                self.hear_coordinator(mail);
            }
            Order::Dismiss(..) | Order::CallOff(_) | Order::Defer(..) => {
                match &order {
                    Order::Defer(ranks, patience) => self.defer(mail, ranks, *patience),
                    Order::Dismiss(ranks, _) => self.directory.dismiss(ranks),
                    Order::CallOff(ruling) => self.obey_ruling(mail.now, ruling),
                    _ => {}
                }
                self.attempt = None;
                // The save of a promise may have stood in for that of the epoch, and the membership check has dropped it.
                if self.coordinator.is_some() && self.awaits_disk() {
                    self.save(mail, Saver::EpochConfig);
                }
            }
        }
    }

    /// Stops a process that is dismissed. One in a `close` may be the only witness that nothing has committed unheard, so it
    /// leaves its word for the next start. Not in a temporary store, which must not be resumed if the job has closed.
    fn part(&mut self, mail: &mut Mail, stop: Stop) {
        if self.names_store && matches!(stop, Stop::MayHaveClosed { .. }) {
            self.seal();
            self.parting_yes = self.memory.epoch.as_ref().map(|epoch| epoch.id).zip(self.last_yes);
            self.save(mail, Saver::Parting(stop));
        } else {
            self.directory.retract(mail.now);
            self.out.extend(self.directory.out.drain(..).map(|(to, post)| Output::Post(to, post)));
            self.out.push_back(Output::Stopped(stop));
        }
    }

    pub(super) fn seal(&mut self) {
        if let Some(tail) = self.coordinator.as_mut().and_then(Coordinator::seal) {
            self.memory.tail = tail;
        }
        self.out.push_back(Output::Sealed);
    }

    /// Gives this rank's recovery state. These `blocks` are on its disk.
    pub fn report_state(&mut self, mail: &mut Mail, blocks: &[BlockId]) {
        let is_asked = |attempt: &&Attempt| matches!(attempt.step, Step::MembershipCheck | Step::Seal);
        let Some(attempt) = self.attempt.as_ref().filter(is_asked) else { return };
        let (me, topology) = (mail.me, attempt.roster.topology());
        let serving = self.coordinator.as_ref().filter(|coordinator| !coordinator.sealed);
        // Until it is sealed, this rank may yet be given copies in the old epoch, or in one that it has promised.
        let rosters = serving
            .map(|coordinator| &coordinator.roster)
            .into_iter()
            .chain(self.pending_configs.iter().map(|pending_config| &pending_config.roster));
        let rosters = rosters.filter(|_| self.settings.job_config.durability == Durability::Stored);
        let held = blocks
            .iter()
            .map(|id| id.owner)
            .chain(rosters.flat_map(|roster| roster.topology().primaries(me)));
        let is_extra_replica = |&owner: &Rank| topology.holders(owner).all(|holder| holder != me);
        let extra_replicas = Vec::from_iter(held.filter(is_extra_replica).collect::<BTreeSet<Rank>>());
        let is_fresh = self
            .coordinator
            .as_ref()
            .is_none_or(|it| it.roster.member_infos()[me.index()] != *self.member_info());
        let promised = self
            .pending_configs
            .iter()
            .map(|pending_config| (pending_config.handover.to.id, &pending_config.roster));
        let epochs =
            serving.map(|coordinator| (coordinator.epoch(), &coordinator.roster)).into_iter().chain(promised);
        let is_last = |(id, _): &(EpochId, _)| self.memory.epoch.as_ref().is_some_and(|it| it.id == *id);
        // A copy's word would let a job go on beside its original.
        let parting_yes = self.parting_yes.filter(|_| self.origin.fence != Fence::Copied);
        let last_yes = self.last_yes.or(parting_yes.filter(is_last).map(|(_, round)| round));
        let recovery_state = RecoveryState::of(me, self.memory.clone(), last_yes, is_fresh, &extra_replicas)
            .inheriting(self.last_yes.is_none())
            .resizing(self.directory.may_resize && self.coordinator.is_none())
            .declaring(self.declared.clone())
            .expecting(&self.successors)
            .known_as(me, self.alias)
            .answering(&self.tenure, &self.custody.given_up)
            .with_store(&self.other_labels, self.origin, blocks.iter().map(|id| id.round).max())
            .running(
                self.coordinator.as_ref().map(|coordinator| &coordinator.epoch_config.epoch),
                self.last_close,
            )
            .closing(self.coordinator.as_ref().and_then(|coordinator| coordinator.close_term))
            .sharing(
                epochs
                    .filter(|(_, roster)| roster.member_infos() == attempt.roster.member_infos())
                    .map(|(id, _)| id),
            )
            .serving(
                serving.filter(|coordinator| coordinator.keeps_log()).map(|coordinator| coordinator.epoch()),
            )
            .awaiting(
                self.pending_configs
                    .iter()
                    .map(|pending_config| &pending_config.handover.to)
                    .filter(|epoch| epoch.has_voter(me))
                    .map(|epoch| epoch.id),
            );
        let (step, number) = (attempt.step, self.coordinator.as_ref().map(|it| it.epoch_config.epoch.number));
        self.hear_news(mail, News::of_handover(number.zip(self.handed_over.clone())));
        self.take_inventory(blocks);
        self.done(mail, me, step, Some(recovery_state));
    }

    fn take_inventory(&mut self, blocks: &[BlockId]) {
        let has_strays = !self.beside.is_empty() && !self.strays(&self.beside).is_empty();
        let is_stored = self.settings.job_config.durability == Durability::Stored;
        let Some(Attempt { inventory, .. }) = self.attempt.as_mut().filter(|_| is_stored) else { return };
        inventory.neighbours =
            if has_strays { Neighbours::Strays } else { inventory.neighbours.max(self.neighbours) };
        blocks.iter().for_each(|&id| inventory.add_block(id));
        let Some(coordinator) = &self.coordinator else { return };
        let (topology, heard) = (coordinator.roster.topology(), &coordinator.commit_state);
        let is_held = |&owner: &Rank| topology.holders(owner).any(|it| it == self.settings.rank);
        for owner in topology.ranks().chain(heard.owners().skip(topology.size())).filter(is_held) {
            inventory.add_blocks_after(BlockId { round: heard.decided(), epoch: coordinator.epoch(), owner });
        }
    }

    /// Notes that a rank has done a step. When all have, rank 0 gives the next order.
    pub(super) fn done(
        &mut self,
        mail: &mut Mail,
        rank: Rank,
        step: Step,
        recovery_state: Option<RecoveryState>,
    ) {
        let Some(attempt) = &mut self.attempt else { return };
        if !attempt.done(mail, rank, step, recovery_state) {
            return;
        }
        // The only rank that heard of the last handover may have restarted since.
        let entry = attempt
            .recovery_state
            .as_ref()
            .filter(|_| step == Step::MembershipCheck)
            .and_then(RecoveryState::naming_entry);
        self.hear_news(mail, News::of_handover(entry));
        match self.next_order(mail.now, step) {
            Some(order) => self.obey(mail, order),
            None => self.directory.reopen(),
        }
    }

    /// Gives the handover to the old log. A rank without that log says so, and once all have, rank 0 begins again.
    pub(super) fn pursue_handover(&mut self, mail: &mut Mail) {
        let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.step == Step::HandOver) else {
            return;
        };
        if attempt.expires_at.take_if(|at| *at <= mail.now).is_some() && mail.me == Rank(0) {
            self.directory.reopen();
        }
        let coordinator = self.coordinator.as_mut().filter(|coordinator| coordinator.keeps_log());
        match attempt.handover.as_ref().zip(coordinator) {
            Some((handover, coordinator)) if coordinator.epoch() == handover.from => {
                coordinator.hand_over(handover)
            }
            _ => self.done(mail, mail.me, Step::HandOver, None),
        }
    }

    /// This rank was not running for a while, so the old log may have handed over unheard.
    pub fn excuse(&mut self, absence: Duration) {
        if let Some(Attempt { expires_at: Some(at), .. }) = &mut self.attempt {
            *at = at.saturating_add(absence);
        }
    }

    /// Begins the epoch that `last` names, if this rank has promised it, and waits for nobody.
    pub(super) fn inherit(&mut self, mail: &mut Mail, last: CommitState) {
        let named = |pending_config: &mut PendingConfig| {
            Some((
                pending_config.handover.epoch_config(&last)?,
                pending_config.roster.clone(),
                std::mem::take(&mut pending_config.claims),
                std::mem::take(&mut pending_config.custody),
            ))
        };
        let Some((epoch_config, roster, claims, custody)) = self.pending_configs.iter_mut().find_map(named)
        else {
            return;
        };
        self.pending_configs
            .retain(|pending_config| pending_config.handover.to.number > epoch_config.epoch.number);
        // This goes ahead of all that is said in the new epoch, which others would drop until they have it.
        let (topology, me) = (roster.topology(), mail.me);
        let mut hearers = BTreeSet::from_iter(topology.parent(me).into_iter().chain(topology.children(me)));
        if topology.voters().contains(&me)
            || self.coordinator.as_ref().is_some_and(|old| old.epoch_config.epoch.has_voter(me))
        {
            hearers.extend(topology.voters().into_iter().filter(|&voter| voter != me));
        }
        // Their outcome requests end with the old epoch, and they would repeat them too late to hear of the death in time.
        let proxy = self.coordinator.iter().filter(|old| !old.epoch_config.epoch.has_voter(me));
        hearers.extend(proxy.flat_map(Coordinator::waiting_siblings));
        let message = Message::HandedOver(self.handed_over.insert(last).clone());
        hearers.into_iter().for_each(|rank| _ = mail.send(rank, Topic::Recovery, &message));
        self.attempt
            .take_if(|attempt| attempt.handover.as_ref().is_some_and(|it| it.to.id == epoch_config.epoch.id));
        self.directory.join(mail.now, claims, &epoch_config.epoch);
        // A later roster was to follow the epoch that has now ended.
        if self.attempt.as_ref().is_some_and(|it| it.step == Step::HandOver && it.awaited.is_empty()) {
            self.directory.reopen();
        }
        self.seal();
        self.custody = custody;
        self.install(mail, &epoch_config, Saver::EpochConfig);
        self.start(mail, roster, epoch_config);
    }

    /// Answers a rank that speaks of another epoch. The dead may stand between it and the news.
    pub(super) fn tell_handover(&self, mail: &mut Mail, rank: Rank) {
        if let Some(last) = &self.handed_over {
            mail.offer(rank, Topic::Recovery, &Message::HandedOver(last.clone()));
        }
    }

    fn install(&mut self, mail: &mut Mail, epoch_config: &EpochConfig, saver: Saver) {
        self.memory.install(epoch_config);
        self.alias = Alias::of_voter(&epoch_config.epoch, mail.me, self.member_info().store)
            .unwrap_or(self.alias.after(self.origin.fence, epoch_config.epoch.id));
        self.successors.retain(|(_, quorum)| quorum.number > epoch_config.epoch.number);
        (self.other_labels, self.origin.fence) = (Vec::new(), Fence::Holds);
        self.last_yes.get_or_insert(Round(0));
        self.save(mail, saver);
    }

    fn start(&mut self, mail: &mut Mail, roster: Arc<Roster>, mut epoch_config: EpochConfig) {
        epoch_config.epoch.joint.clear();
        self.permit = Permit::Lacking;
        self.leave_joint_quorum(mail);
        tracing::info!(epoch = epoch_config.epoch.number, decided = %epoch_config.commit_state.decided(), "an epoch begins");
        self.directory.begin(&epoch_config.epoch, self.origin.timeline);
        let coordinator =
            self.coordinator.insert(Coordinator::new(mail, &self.settings, roster.clone(), &epoch_config));
        // Ranks may have restarted again since it was promised.
        mail.channels
            .roster()
            .into_iter()
            .for_each(|latest| coordinator.note_member_infos(mail.now, latest.member_infos().iter()));
        let commit_state = coordinator.commit_state.clone();
        self.record_commit(mail);
        self.out.push_back(Output::Started {
            epoch: epoch_config.epoch,
            roster,
            commit_state,
            extra_replicas: epoch_config.extra_replicas,
        });
    }

    /// A process that is shut out says so, unless the job has gone on without a commit that its store has given.
    pub(super) fn with_lost_commit(&self, stop: Stop) -> Stop {
        let is_stored = self.settings.job_config.durability == Durability::Stored;
        let lost = match self.directory.is_ousted_by_stranger {
            true => self.memory.given,
            false => self.directory.rivals_epoch.as_deref().and_then(|epoch| self.memory.lost_by(epoch)),
        };
        match (&stop, lost) {
            (&Stop::Superseded { rank }, Some(CommitId { round, .. })) if is_stored => {
                Stop::Forked { ranks: vec![rank], round }
            }
            _ => stop,
        }
    }

    /// Whether this is rank 0, and has member infos that nobody has been told of.
    pub(super) fn wants_attempt(&self) -> bool {
        let is_unanswered =
            self.attempt.as_ref().is_some_and(|attempt| attempt.step == Step::MembershipCheck);
        self.settings.rank == Rank(0) && !self.is_closed() && self.directory.has_new_roster(is_unanswered)
    }

    /// Takes a name above a predecessor's whose clock was ahead. To the job, that is a restart.
    ///
    /// A channel can't go back to a lesser name, so a new one of our own is also the only way out of a jam. It takes a roll call,
    /// so it waits for a rank 0 that answers: the takeover of a lost one needs the voters' log.
    pub(super) fn pass_rival(&mut self, mail: &mut Mail) {
        let own = (mail.channels.is_jammed() && !self.misses_rank_0(mail))
            .then_some(self.member_info().incarnation);
        let Some(rival) = self.directory.name_to_pass.take().or(own).filter(|_| !self.is_closed()) else {
            return;
        };
        // Two successors of one predecessor must not take the same name.
        let name = Incarnation(rival.0.saturating_add(1 + self.entropy % (1 << 24)));
        self.directory.rename(name);
        mail.channels.rename(&self.settings, name);
        (self.attempt, self.pending_configs) = (None, Vec::new());
        self.seal();
    }

    /// Whether rank 0 fails to answer, and not because its own channel is the one that is jammed.
    fn misses_rank_0(&self, mail: &mut Mail) -> bool {
        let enrolled = mail.channels.roster().map(|it| it.member_infos()[0].incarnation);
        mail.channels.fails_to_answer(mail.now, Rank(0), PING_WAIT)
            && mail.channels.ends(Rank(0)).map(|[_, theirs]| theirs) == enrolled
    }
}
