//! Passes what `ca.pem` withdraws on to the node's roles, and saves it in the node's folder. So an older
//! file undoes nothing, even after a restart.
//!
//! A node goes only by the files that it has read itself. If nodes took each other's word, one stolen
//! key could revoke all others.

use std::io;

use gridlog_protocol::{Context, Epoch};
use gridlog_storage::DataDir;
use gridlog_transport::tls::{Tls, Withdrawals};

use crate::cache::Cache;

#[derive(Default)]
pub struct Revocations {
    saved: Withdrawals,
    /// The version of the lists and the epoch that were last acted on.
    followed: Option<(usize, Epoch)>,
    /// The lines that were last found to be missing from `ca.pem`.
    missing: Vec<String>,
}

impl Revocations {
    /// Comes before the node calls anybody.
    pub fn recall(tls: Option<&Tls>, dir: &DataDir) -> io::Result<Revocations> {
        let Some(tls) = tls else { return Ok(Revocations::default()) };
        let saved: Withdrawals = dir.revocations()?;
        tls.recall(saved.clone());
        Ok(Revocations { saved, ..Revocations::default() })
    }

    /// Says whether there was any news. `own_name` and the names of members are not saved, so a file that
    /// was meant for another cluster keeps no member out once it has been replaced.
    #[inline]
    pub fn follow(&mut self, tls: &Tls, own_name: &str, cx: &mut Context, cache: &Cache) -> bool {
        let present = Some((tls.revoked().version(), cx.membership.epoch));
        if std::mem::replace(&mut self.followed, present) == present {
            return false;
        }
        cx.withdrawn = tls.revoked().table();
        let is_member = |name: &str| name == own_name || cx.membership.id_of(name).is_some();
        let accepted = tls.revoked().accepted().without_names(is_member);
        if accepted != self.saved {
            cache.keep_revocations(accepted.clone());
            self.saved = accepted;
        }
        true
    }

    pub fn log_missing_lines(&mut self, tls: &Tls) {
        let missing = tls.revoked().missing_lines();
        if missing != self.missing {
            for line in &missing {
                tracing::warn!("ca.pem has lost this line, which still applies here: {line}");
            }
            self.missing = missing;
        }
    }
}
