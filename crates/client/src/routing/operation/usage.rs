//! Answers a `quota_get` of a split directory in one trip through the log.
//!
//! It is sent as a logged read to the directory's holders, and their parts are added up. Otherwise the
//! home partition counts, which takes three trips. But all who wait share one count, so that is the
//! cheaper way where there are many holders. It is also the way on if anything goes wrong with the read.
//!
//! A count needs the log and a key that may write, and a read needs neither. So a count that is refused gives way
//! to a read of all the holders, however many they are.

use gridlog_metadata::api::{Answer, Op, Quota, Reply, decode_reply, partition_of};
use gridlog_protocol::{Participants, PartitionId};

use super::{Operation, Progress, op_of};
use crate::decode_parts;
use crate::routing::RouteCache;
use crate::routing::destination::split_directory;

impl Operation {
    /// Chooses the logged read, if the operation needs a count and has yet to try that.
    pub(super) fn consider_reading_usage(&mut self, cache: &RouteCache) {
        if self.needs.homes
            && let (Progress::None, Op::QuotaGet { path }) = (&self.progress, op_of(&self.command))
            && let Some(directory) = split_directory(&cache.table(), path)
            && let holders = directory.hints.holders()
            && holders.len() <= self.limits.most_owners_without_counts
        {
            let asked = [partition_of(path)].into_iter().chain(holders.iter().copied());
            self.progress = Progress::Usage(Participants::distinct(asked));
        }
    }

    /// Whether the attempt is a count that has a read to fall back on.
    pub(super) fn is_first_count(&self) -> bool {
        self.is_count() && !self.was_count_refused
    }

    pub(super) fn is_count(&self) -> bool {
        self.needs.homes
            && self.tasks.is_empty()
            && matches!(self.progress, Progress::None | Progress::Count)
            && matches!(op_of(&self.command), Op::QuotaGet { .. })
    }

    /// It asks the home partition alone at first, since counts do not keep the cached holders fresh.
    pub(super) fn on_count_refused(&mut self) {
        self.was_count_refused = true;
        self.progress = Progress::Usage([partition_of(op_of(&self.command).path())].into());
    }

    /// `result` is that of the logged read, unless it has failed. The home partition was asked first.
    pub(super) fn on_usage(
        &mut self,
        cache: &RouteCache,
        asked: &[PartitionId],
        result: Option<&[u8]>,
    ) {
        self.progress = Progress::Count;
        let parts = result.and_then(|result| decode_parts(result).ok()).unwrap_or_default();
        let parts = Vec::from_iter(parts.into_iter().map_while(|part| decode_reply(part).ok()));
        let Some(Reply::QuotaPart { quota, holders }) = parts.first() else { return };
        if let Some(directory) = split_directory(&cache.table(), op_of(&self.command).path()) {
            directory.hints.holders().clone_from(holders);
        }
        let add = |sum: Quota, holder| match parts.get(asked.iter().position(|it| it == holder)?)? {
            Reply::QuotaPart { quota: part, .. } => Some(Quota {
                used_names: sum.used_names.checked_add(part.used_names)?,
                used_bytes: sum.used_bytes.checked_add(part.used_bytes)?,
                ..sum
            }),
            _ => None,
        };
        if let Some(sum) =
            holders.iter().try_fold(Quota { used_names: 0, used_bytes: 0, ..*quota }, add)
        {
            self.answer(Ok(Answer::Quota(sum)));
        } else if let [home] = *asked
            && (holders.len() <= self.limits.most_owners_without_counts || self.was_count_refused)
            && let all = Participants::distinct([home].into_iter().chain(holders.iter().copied()))
            && all.len() > 1
        {
            // It knew no holders. A second read is quicker than a count, and works while the log is full.
            self.progress = Progress::Usage(all);
        }
    }
}
