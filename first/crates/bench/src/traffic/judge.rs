//! Says whether the metadata service could have given an answer, and learns from it.

use gridlog_metadata::api::{Answer, Attributes, Error, Kind, Outcome, Quota, decode_outcome};

use super::files::{FileTraffic, Held, Resting, Target, Ticket};
use super::own::{Own, Sort};
use super::page::check_attributes;
use super::{MILLISECOND, Nanos, Verdict, Wrong};
use crate::namespace::{Folder, quota_limits, text};

type Judged = Result<Verdict, &'static str>;

fn require(holds: bool, fault: &'static str) -> Judged {
    if holds { Ok(Verdict::Succeeded) } else { Err(fault) }
}

impl FileTraffic {
    pub(super) fn verdict(&mut self, ticket: Ticket, now: Nanos, result: &[u8]) -> Judged {
        if let Ticket::List { folder, first } = ticket {
            let model = &self.shared.model;
            let page = self.pages.check(&model.names, model.files_in(folder), first.into(), result);
            return page.map(Verdict::Listed);
        }
        match (ticket, decode_outcome(result).map_err(|_| "it does not decode")?) {
            (Ticket::Stat { target, floor }, Ok(Answer::Stat(seen))) => {
                self.judge_stat(target, floor, &seen)
            }
            (Ticket::StatMissing(_), Err(Error::NotFound)) => Ok(Verdict::Succeeded),
            (Ticket::StatOwn(own), Ok(Answer::Stat(seen))) => {
                self.pools.put(own);
                let made = (Kind::File, own.id, own.size.into(), 1, None);
                let seen = (seen.kind, seen.id, seen.size, seen.version, seen.lease);
                require(seen == made, "it is not the file that was made")
            }
            (Ticket::SetAttr { target, floor, size }, Ok(Answer::Changed { version })) => {
                self.judge_set_attr(target, floor, version, size)
            }
            (Ticket::SetAttr { .. }, Err(Error::LeaseHeld)) => Ok(Verdict::Declined),
            (Ticket::QuotaSet { .. }, Ok(Answer::Done)) => Ok(Verdict::Succeeded),
            (Ticket::QuotaGet { folder, level }, Ok(Answer::Quota(seen))) => {
                self.judge_quota(folder, level, seen)
            }
            (Ticket::Acquire { .. } | Ticket::Renew { .. } | Ticket::Release { .. }, outcome) => {
                self.judge_lease(ticket, now, outcome)
            }
            (_, outcome) => self.judge_own_write(ticket, outcome),
        }
    }

    fn judge_own_write(&mut self, ticket: Ticket, outcome: Outcome) -> Judged {
        match (ticket, outcome) {
            (Ticket::Make(own), Ok(Answer::Created { id })) => self.pools.put(Own { id, ..own }),
            (Ticket::Furnish(own), Ok(Answer::Created { id })) => {
                self.pools.put(Own { id, sort: Sort::Furnished, ..own });
            }
            (Ticket::Delete(own), Ok(Answer::Done)) => self.pools.bury(own.place),
            (Ticket::Rename { own, to }, Ok(Answer::Done)) => {
                self.pools.bury(own.place);
                self.pools.put(Own { place: to, ..own });
            }
            (Ticket::Make(_) | Ticket::Furnish(_) | Ticket::Rename { .. }, Err(Error::NoSpace)) => {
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
            self.recent.saw(target.seed, seen.version);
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

    fn judge_lease(&mut self, ticket: Ticket, now: Nanos, outcome: Outcome) -> Judged {
        let leases = &self.shared.workload.leases;
        let until = now + leases.step_ms * MILLISECOND;
        match (ticket, outcome) {
            (Ticket::Acquire { target, floor, sent }, Ok(Answer::Leased { token })) => {
                if let Some(register) = self.register(&target) {
                    register.leased(token);
                }
                let held = Held { target, token, renewals_left: leases.renewals };
                self.leases.push_back(Resting { held, since: sent, until });
                require(token > floor, "a token as high had been given before")
            }
            (Ticket::Acquire { .. }, Err(Error::LeaseHeld)) => Ok(Verdict::Declined),
            (Ticket::Renew { held, sent, .. }, Ok(Answer::Leased { token })) => {
                let held = Held { renewals_left: held.renewals_left - 1, ..held };
                self.leases.push_back(Resting { held, since: sent, until });
                require(token == held.token, "renewing changed the token")
            }
            (Ticket::Release { .. }, Ok(Answer::Done)) => Ok(Verdict::Succeeded),
            (
                Ticket::Renew { since, .. } | Ticket::Release { since, .. },
                Err(Error::LeaseLost),
            ) => {
                // Log time counts whole milliseconds, on a clock that may run a little faster.
                let least_ms = (leases.ttl_ms - leases.ttl_ms / 100).saturating_sub(2);
                require(now - since >= least_ms * MILLISECOND, "the lease ended early")?;
                Ok(Verdict::Declined)
            }
            _ => Err("that cannot be its answer"),
        }
    }

    #[cold]
    pub(super) fn describe(&self, ticket: Ticket, fault: &str, result: &[u8]) -> Wrong {
        let (model, mut path) = (&self.shared.model, Vec::new());
        match ticket {
            Ticket::Make(own) | Ticket::Delete(own) | Ticket::Rename { own, .. } => {
                own.place.path(model, &mut path);
            }
            Ticket::Furnish(own) | Ticket::StatOwn(own) => own.file_path(model, &mut path),
            Ticket::StatMissing(place) => place.path(model, &mut path),
            Ticket::Stat { target, .. }
            | Ticket::SetAttr { target, .. }
            | Ticket::Acquire { target, .. }
            | Ticket::Renew { held: Held { target, .. }, .. }
            | Ticket::Release { held: Held { target, .. }, .. } => {
                let Target { folder, file, .. } = target;
                model.file_path(folder, model.files_in(folder), file.into(), &mut path);
            }
            Ticket::List { folder, .. } => model.folder_path(folder, &mut path),
            Ticket::QuotaSet { folder, level } | Ticket::QuotaGet { folder, level } => {
                model.ancestor_path(folder, level, &mut path);
            }
        }
        let answer = match decode_outcome(result) {
            Ok(outcome) => format!("{outcome:?}"),
            Err(_) => format!("{result:02x?}"),
        };
        Wrong(format!("{}: {fault}: {ticket:?} got {answer:.400}", text(&path)))
    }
}
