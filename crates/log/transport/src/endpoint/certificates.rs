//! Closes the connections whose certificates would no longer be accepted.

use std::time::SystemTime;

use super::Endpoint;
use super::connection::Key;
use super::hangup::Hangup;
use crate::tls::{Holder, Kind, RulesVersion, VERIFICATIONS_PER_ROUND};

/// All open connections have passed under `rules`, and none needs another check before `due`.
#[derive(Default)]
pub(super) struct LastCheck {
    rules: RulesVersion,
    due: Option<SystemTime>,
}

impl LastCheck {
    fn repeat_by(&mut self, time: Option<SystemTime>) {
        self.due = self.due.into_iter().chain(time).min();
    }
}

impl Endpoint {
    /// Comes at the end of a handshake, which may have passed the verifier before the rules changed.
    pub(super) fn admit_certificate(&mut self, key: Key) -> Result<(), Hangup> {
        if let Some((tls, peer)) = self.tls.as_ref().zip(self.connections[key].stream.peer()) {
            peer.check(tls, SystemTime::now())?;
            self.last_check.repeat_by(peer.expiry());
        }
        Ok(())
    }

    /// A removed node's key is refused as a client's. On a link it is only told of the removal.
    pub(super) fn is_removed(&self, holder: &Holder) -> bool {
        holder.kind == Kind::Node && self.removed_names.contains(&holder.name)
    }

    pub(super) fn close_withdrawn(&mut self) {
        let Some(tls) = &self.tls else { return };
        let (rules, now) = (tls.rules_version(), SystemTime::now());
        if self.last_check.rules == rules && self.last_check.due.is_none_or(|due| now < due) {
            return;
        }
        self.last_check = LastCheck { rules, due: None };
        let (mut verifications, mut refused) = (0, Vec::new());
        for (key, connection) in &mut self.connections {
            let Some(peer) = connection.stream.peer() else { continue };
            verifications += usize::from(peer.needs_verifying(rules, now));
            let (outcome, due) = match verifications <= VERIFICATIONS_PER_ROUND {
                true => (peer.check(tls, now), peer.expiry()),
                false => (peer.check_name(tls), Some(now)),
            };
            match outcome {
                Ok(()) => self.last_check.repeat_by(due),
                Err(error) => refused.push((key, error)),
            }
        }
        for (key, error) in refused {
            self.close(key, error.into());
        }
    }
}
