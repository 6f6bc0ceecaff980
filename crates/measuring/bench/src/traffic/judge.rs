//! Checks the answers to the requests of a `[mix]`, and updates what the thread knows from them.

use gridlog_metadata::api::{Answer, Attributes, Error, Kind, Outcome, Quota, decode_outcome};

use super::expectation::{Expectation, OwnLease, Target};
use super::files::{FileTraffic, IdleLease};
use super::own::{Own, Sort};
use super::page::check_attributes;
use super::{Fate, MILLISECOND, Nanos, Traffic, Verdict, Wrong, shortest_term};
use crate::namespace::{Folder, quota_limits, text};

type Judged = Result<Verdict, &'static str>;

fn require(holds: bool, fault: &'static str) -> Judged {
    if holds { Ok(Verdict::Succeeded) } else { Err(fault) }
}

impl FileTraffic {
    pub(super) fn verdict(
        &mut self,
        expectation: Expectation,
        now: Nanos,
        result: &[u8],
    ) -> Judged {
        if let Expectation::List { folder, first } = expectation {
            let model = &self.shared.model;
            let page = self.pages.check(&model.names, model.files_in(folder), first.into(), result);
            return page.map(Verdict::Listed);
        }
        let outcome = match decode_outcome(result).map_err(|_| "it does not decode")? {
            Ok(Answer::FullStat(seen, details)) => {
                require(
                    details.data == self.shared.model.layout(seen.owner),
                    "its layout is wrong",
                )?;
                Ok(Answer::Stat(seen))
            }
            Ok(Answer::Made { id }) => Ok(Answer::Created { id }),
            other => other,
        };
        match (expectation, outcome) {
            (Expectation::Stat { target, floor }, Ok(Answer::Stat(seen))) => {
                self.judge_stat(target, floor, &seen)
            }
            (Expectation::StatMissing(_), Err(Error::NotFound)) => Ok(Verdict::Succeeded),
            (Expectation::StatOwn(own), Ok(Answer::Stat(seen))) => {
                self.pools.put(own);
                let made = (Kind::File, own.id, own.size.into(), own.id, None);
                let seen = (seen.kind, seen.id, seen.size, seen.version, seen.lease);
                require(seen == made, "it is not the file that was made")
            }
            (Expectation::SetAttr { target, floor, size }, Ok(Answer::Changed { version })) => {
                self.judge_set_attr(target, floor, version, size)
            }
            (Expectation::SetAttr { .. }, Err(Error::LeaseHeld)) => Ok(Verdict::Declined),
            (Expectation::QuotaSet { .. }, Ok(Answer::Done)) => Ok(Verdict::Succeeded),
            (Expectation::QuotaGet { folder, level }, Ok(Answer::Quota(seen))) => {
                self.judge_quota(folder, level, seen)
            }
            (
                Expectation::Acquire { .. }
                | Expectation::Renew { .. }
                | Expectation::Release { .. },
                outcome,
            ) => self.judge_lease(expectation, now, outcome),
            (_, outcome) => self.judge_own_write(expectation, now, outcome),
        }
    }

    fn judge_own_write(
        &mut self,
        expectation: Expectation,
        now: Nanos,
        outcome: Outcome,
    ) -> Judged {
        match (expectation, outcome) {
            (Expectation::Make(own), Ok(Answer::Created { id })) => {
                self.pools.put(Own { id, ..own })
            }
            (Expectation::CreateInside(own), Ok(Answer::Created { id })) => {
                self.pools.put(Own { id, sort: Sort::WithFile, ..own });
            }
            // The name is not noted as removed, since the write with the unknown outcome may still
            // create it.
            (
                Expectation::Delete(Own { sort: Sort::Uncertain, .. }),
                Ok(Answer::Done) | Err(Error::NotFound),
            ) => {}
            (Expectation::Delete(own), Ok(Answer::Done)) => self.pools.note_removed(own.place),
            (Expectation::Rename { own, to }, Ok(Answer::Done)) => {
                self.pools.note_removed(own.place);
                self.pools.put(Own { place: to, ..own });
            }
            (
                Expectation::Make(_) | Expectation::CreateInside(_) | Expectation::Rename { .. },
                Err(Error::NoSpace),
            ) => {
                self.withdraw(expectation, now, Fate::Refused);
                return Ok(Verdict::NoSpace);
            }
            _ => return Err("that cannot be its answer"),
        }
        Ok(Verdict::Succeeded)
    }

    fn judge_stat(&mut self, target: Target, floor: u64, seen: &Attributes) -> Judged {
        check_attributes(target.seed, seen)?;
        require(seen.version >= floor, "a later version had been seen before it was asked")?;
        let Some(register) = self.register(&target) else {
            self.recent.read(target.seed, seen);
            return Ok(Verdict::Succeeded);
        };
        register.read(seen.id, seen.version, seen.size).map(|()| Verdict::Linearized)
    }

    fn judge_set_attr(&mut self, target: Target, floor: u64, version: u64, size: u32) -> Judged {
        require(version > floor.max(1), "that version had been seen before it was sent")?;
        let Some(register) = self.register(&target) else {
            self.recent.saw(target.seed, version);
            return Ok(Verdict::Succeeded);
        };
        register.wrote(version, size.into()).map(|()| Verdict::Linearized)
    }

    fn judge_quota(&self, folder: Folder, level: u32, seen: Quota) -> Judged {
        let nonce = seen.names.unwrap_or_default() as u32;
        require((seen.names, seen.bytes) == quota_limits(nonce), "nobody set these limits")?;
        let loaded = self.shared.model.files_below(folder, level);
        require(seen.used_names >= loaded, "it counts fewer names than were loaded")
    }

    fn judge_lease(&mut self, expectation: Expectation, now: Nanos, outcome: Outcome) -> Judged {
        let leases = &self.shared.workload.leases;
        let until = now + leases.step_ms * MILLISECOND;
        match (expectation, outcome) {
            (Expectation::Acquire { target, floor, sent }, Ok(Answer::Leased { token })) => {
                if let Some(register) = self.register(&target) {
                    register.leased(token);
                }
                let lease = OwnLease { target, token, renewals_left: leases.renewals };
                self.leases.push_back(IdleLease { lease, since: sent, until });
                require(token > floor, "a token as high had been given before")
            }
            (Expectation::Acquire { .. }, Err(Error::LeaseHeld)) => Ok(Verdict::Declined),
            (Expectation::Renew { lease, sent, .. }, Ok(Answer::Leased { token })) => {
                let lease = OwnLease { renewals_left: lease.renewals_left - 1, ..lease };
                self.leases.push_back(IdleLease { lease, since: sent, until });
                require(token == lease.token, "renewing changed the token")
            }
            (Expectation::Release { .. }, Ok(Answer::Done)) => Ok(Verdict::Succeeded),
            (
                Expectation::Renew { since, .. } | Expectation::Release { since, .. },
                Err(Error::LeaseLost),
            ) => {
                require(now - since >= shortest_term(leases.ttl_ms), "the lease ended early")?;
                Ok(Verdict::Declined)
            }
            _ => Err("that cannot be its answer"),
        }
    }

    #[cold]
    pub(super) fn describe(&self, expectation: Expectation, fault: &str, result: &[u8]) -> Wrong {
        let (model, mut path) = (&self.shared.model, Vec::new());
        match expectation {
            Expectation::Make(own) | Expectation::Delete(own) | Expectation::Rename { own, .. } => {
                own.place.path(model, &mut path);
            }
            Expectation::CreateInside(own) | Expectation::StatOwn(own) => {
                own.file_path(model, &mut path)
            }
            Expectation::StatMissing(place) => place.path(model, &mut path),
            Expectation::Stat { target, .. }
            | Expectation::SetAttr { target, .. }
            | Expectation::Acquire { target, .. }
            | Expectation::Renew { lease: OwnLease { target, .. }, .. }
            | Expectation::Release { lease: OwnLease { target, .. }, .. } => {
                target.path(model, &mut path)
            }
            Expectation::List { folder, .. } => model.folder_path(folder, &mut path),
            Expectation::QuotaSet { folder, level } | Expectation::QuotaGet { folder, level } => {
                model.ancestor_path(folder, level, &mut path);
            }
        }
        let answer = match decode_outcome(result) {
            Ok(outcome) => format!("{outcome:?}"),
            Err(_) => format!("{result:02x?}"),
        };
        Wrong(format!("{}: {fault}: {expectation:?} got {answer:.400}", text(&path)))
    }
}
