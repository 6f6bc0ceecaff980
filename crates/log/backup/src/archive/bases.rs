//! Takes a base of one shard whenever it needs one, and checks that the newest one can be relied on.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::future::select;
use gridlog_log_client::Reader;
use gridlog_protocol::timeouts::STATE_TRANSFER_HOLD;
use gridlog_protocol::wire::catch_up::Answer;
use gridlog_protocol::{Epoch, LogFormat, Membership, NodeId, Slot};
use indicatif::ProgressBar;

use super::archiver::Event;
use super::follower::Follower;
use super::plan::{Base, Objects};
use super::{Timeline, timeline};
use crate::journal::digest;
use crate::manifest::NAME;
use crate::repeater::Repeater;
use crate::shard::{CopiedSlots, Copier};
use crate::{Error, Manifest, Source};

const BASE_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// The store is listed at most once in this many rounds, and for at most a quarter of the time.
const AUDIT_ROUNDS: u32 = 10;
/// A part is much larger than most segments, so its upload has this many rounds before it is repeated.
const PART_ROUNDS: u32 = 4;

/// The last base that this process has taken.
struct Taken {
    folder: String,
    bytes: u64,
    /// Where its journal came from.
    slots: Vec<CopiedSlots>,
    /// These are as they were when it was begun.
    began: Instant,
    format: LogFormat,
    divergences: u64,
    stored_bytes: u64,
}

impl<S: Source> Follower<'_, S> {
    /// It takes a base at once, since an upgrade or a divergence may have come while no archiver ran. Each is
    /// from the next replica, so that one bad replica cannot spoil them all.
    pub async fn take_bases(&self) -> Result<Infallible, Error> {
        let (archiver, clock) = (self.archiver, self.archiver.source.reader());
        let hold = STATE_TRANSFER_HOLD.lifetime(archiver.task.config.settings().patience);
        let (mut turn, mut disputes) = (0, 0);
        loop {
            let Some(stored) = self.stored.get().filter(|_| self.can_take_base()) else {
                clock.sleep(self.round / 4).await;
                continue;
            };
            let permit = archiver.copies.acquire().await;
            let began = clock.now();
            let outcome = self.take_base(self.stored.get().unwrap_or(stored), turn).await;
            drop(permit);
            // A base postpones its replica's checkpoints, so at most half of the time goes to copying.
            let rest = clock.now() - began;
            turn += 1;
            match outcome {
                Ok(taken) => {
                    let disputed = async {
                        // Once each replica has given a base, a restore has them all to choose from.
                        let others = archiver.membership().replicas_of(self.shard).count();
                        if !self.is_disputed(&taken).await || disputes + 1 >= others {
                            disputes = 0;
                            return std::future::pending().await;
                        }
                        disputes += 1;
                    };
                    select(pin!(disputed), pin!(self.wait_for_need(&taken, rest, 2 * hold))).await;
                }
                // The next attempt has the new membership.
                Err(Error::Moving) => clock.sleep(rest + self.round / 4).await,
                Err(error) => {
                    (archiver.task.report)(Event::Trouble(&error));
                    // The hold outlasts the attempt. A store that refuses at once would renew it for ever.
                    clock.sleep(rest + 2 * hold).await;
                }
            }
        }
    }

    /// A shard without partitions gets a base too, from which a restore can cross its first move.
    fn can_take_base(&self) -> bool {
        self.replicas.borrow().values().any(|it| it.is_settled)
    }

    /// Returns after `rest` at the earliest. A base that would only shorten a restore waits `longer` than that,
    /// since the replica keeps its files for a while after a copy.
    async fn wait_for_need(&self, last: &Taken, rest: Duration, longer: Duration) {
        let (archiver, clock) = (self.archiver, self.archiver.source.reader());
        clock.sleep(rest).await;
        let rested = clock.now() + longer;
        loop {
            clock.sleep(self.round / 4).await;
            // The last base may have been copied from a replica that has since been found to be wrong.
            let is_urgent = archiver.reach_of(self.shard) < self.stored.get()
                || self.divergences.get() != last.divergences
                || archiver.membership().format != last.format;
            let most_bytes = archiver.task.pace.least_journal_bytes.max(2 * last.bytes);
            let is_old = self.stored_bytes.get() - last.stored_bytes > most_bytes
                || clock.now() - last.began > BASE_LIFETIME;
            if is_urgent || is_old && clock.now() >= rested {
                return;
            }
        }
    }

    /// Backs up the shard, at `stored` or later, so that the follower's segments lead on from the base.
    async fn take_base(&self, stored: Slot, turn: usize) -> Result<Taken, Error> {
        let (archiver, shard, membership) =
            (self.archiver, self.shard, &self.archiver.membership());
        let (source, place, timeline) = (archiver.source, archiver.task.place, &archiver.timeline);
        let (began, format) = (source.reader().now(), membership.format);
        let (divergences, stored_bytes) = (self.divergences.get(), self.stored_bytes.get());
        let (progress, uploads) = (ProgressBar::hidden(), Repeater::new(PART_ROUNDS * self.round));
        let plan = archiver.new_plan(&progress);
        let goal = Cell::new(stored.max(membership.since).max(Slot(1)));
        let mut shared = plan.shared(source, archiver.log, membership, &goal);
        let id = std::mem::take(&mut shared.id);
        shared.id = format!("{timeline}/parts/{id}");
        let mut copier = Copier::new(shard, &shared).for_archive(turn, &uploads);
        let reached = copier.reach_goal().await;
        let slot = goal.get();
        if reached.is_err() || !self.is_in_force(membership, slot).await {
            copier.abandon().await;
            return Err(reached.err().unwrap_or(Error::Moving));
        }
        let folder = format!("{timeline}/bases/{}", timeline::name_of_base(shard, slot, &id));
        let (slots, mut copy) = (copier.take_copied_slots(), copier.finish().await);
        copy.state_hash = self.agreed_hash_before(slot.next());
        let mut manifest =
            Manifest { id: timeline.clone(), ..plan.manifest(slot, vec![copy], membership) };
        manifest.places = source.register(place, &manifest).await;
        archiver.add(&folder, &manifest).await?;
        self.may_have_base.set(false);
        {
            let Objects { bases, segments, .. } = &mut *archiver.objects.borrow_mut();
            bases.retain(|it| it.shard != shard || it.folder == folder);
            segments.retain(|it| it.shard != shard || it.last > slot);
        }
        if let Err(error) = source.link_records(place, &manifest).await {
            (archiver.task.report)(Event::Trouble(&error));
        }
        let bytes = manifest.size_bytes();
        (archiver.task.report)(Event::Base { shard, slot, bytes });
        Ok(Taken { folder, bytes, slots, began, format, divergences, stored_bytes })
    }

    /// Whether no later membership took effect by `slot`. A base must record the one that is in force.
    async fn is_in_force(&self, membership: &Membership, slot: Slot) -> bool {
        let archiver = self.archiver;
        for node in membership.replicas_of(self.shard) {
            let Ok(status) = archiver.source.status(membership, node).await else { continue };
            let has_passed =
                status.replica.is_some_and(|it| it.log == Some(archiver.log) && it.applied >= slot);
            if has_passed && status.epoch == membership.epoch {
                return true;
            }
        }
        let next = Epoch(membership.epoch.0 + 1);
        archiver.objects.borrow().epochs.get(&next).is_some_and(|(since, _)| *since > slot)
    }

    /// Whether some slots of the base differ in another replica's journal, and no other confirms them.
    ///
    /// A command can go bad on its way to the journal after it has run, and then no state hash of the replica
    /// shows that. If two others agree against the base, it is deleted.
    async fn is_disputed(&self, base: &Taken) -> bool {
        let mut connections = BTreeMap::new();
        for slots in &base.slots {
            let mut others = Vec::from_iter(self.replicas.borrow().keys().copied());
            others.retain(|&node| node != slots.replica);
            let mut digests = Vec::new();
            for node in others {
                if !digests.contains(&slots.digest) {
                    digests.extend(self.digest_at(node, slots, &mut connections).await);
                }
            }
            if digests.is_empty() || digests.contains(&slots.digest) {
                continue;
            }
            let (archiver, shard, after) = (self.archiver, self.shard, slots.after);
            let replica = &archiver.membership().name_of(slots.replica).to_string();
            (archiver.task.report)(Event::Disputed { shard, replica, after });
            if digests[1..].contains(&digests[0]) {
                archiver.objects.borrow_mut().bases.retain(|it| it.folder != base.folder);
                archiver.task.place.discard(&format!("{}/{NAME}", base.folder)).await;
            }
            return true;
        }
        false
    }

    /// The digest of the same slots in this replica's journal, if it has them all.
    async fn digest_at(
        &self,
        node: NodeId,
        &CopiedSlots { mut after, through, .. }: &CopiedSlots,
        connections: &mut BTreeMap<NodeId, S::Connection>,
    ) -> Option<u64> {
        let mut connection = match connections.remove(&node) {
            Some(connection) => connection,
            None => self.connect(node).await.ok()?,
        };
        let mut sum = 0;
        while after < through {
            let (question, wait) = (self.question(Some(after)), self.answer_wait());
            match self.archiver.source.ask(&mut connection, question, wait).await.ok()? {
                Answer::Slots { mut values, .. } if !values.is_empty() => {
                    values.truncate(through.since(after) as usize);
                    sum = digest(sum, self.shard, &values);
                    after = after.plus(values.len() as u64);
                }
                _ => break,
            }
        }
        connections.insert(node, connection);
        (after == through).then_some(sum)
    }

    /// Lists the store now and then, and has a base taken if the objects there do not reach as far as those
    /// that were stored. Somebody may have deleted one, or a proxy may have answered in the store's place.
    pub async fn audit(&self) -> Result<Infallible, Error> {
        let (archiver, clock) = (self.archiver, self.archiver.source.reader());
        let mut took = Duration::ZERO;
        loop {
            clock.sleep((AUDIT_ROUNDS * self.round).max(3 * took)).await;
            let began = clock.now();
            let _listing = archiver.listing.lock().await;
            let Some((base, reach)) = archiver.base_of(self.shard) else { continue };
            match Timeline::of_shard(archiver.task.place, &archiver.timeline, self.shard).await {
                Ok(Timeline { objects, .. }) => {
                    let is_same = archiver.base_of(self.shard).is_some_and(|it| it.0 == base);
                    if is_same && !self.are_whole(&objects, reach) {
                        archiver.objects.borrow_mut().bases.retain(|it| *it != base);
                        (archiver.task.report)(Event::Lost(self.shard));
                    }
                }
                Err(error) => (archiver.task.report)(Event::Trouble(&error)),
            }
            took = clock.now() - began;
        }
    }

    /// Whether the listed objects can restore the shard at `slot`, with every membership up to there.
    fn are_whole(&self, listed: &Objects, slot: Slot) -> bool {
        let known = &self.archiver.objects.borrow().epochs;
        let has_epochs = |base: &Base| {
            let mut needed = known.range(base.epoch..).filter(|(_, it)| it.0 <= slot);
            needed.all(|(epoch, _)| listed.epochs.contains_key(epoch))
        };
        let mut bases = listed.bases.iter().filter(|it| it.shard == self.shard);
        bases.any(|base| listed.reach(base) >= slot && has_epochs(base))
    }
}
