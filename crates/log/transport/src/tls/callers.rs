//! The certificates that callers have shown, so that audit records can name them,
//! and metrics can warn before one expires.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use gridlog_protocol::Principal;
use rustls::pki_types::CertificateDer;

use super::{Holder, chain};

const MOST_CALLERS: usize = 4096;
/// For how long a name is still listed after its certificate has expired.
const KEPT_AFTER_EXPIRY: Duration = Duration::from_hours(24);

#[derive(Clone, Debug)]
pub struct Caller {
    pub name: String,
    /// The latest of all its certificates that have been shown, so a renewal counts once it is used.
    pub expiry: SystemTime,
}

#[derive(Debug, Default)]
pub struct Callers(Mutex<BTreeMap<Principal, Caller>>);

impl Callers {
    /// Takes a certificate that has been verified. Without room, the last to expire gives way.
    pub(super) fn note(&self, certificate: &CertificateDer<'_>) {
        let parsed = x509_parser::parse_x509_certificate(certificate).ok();
        let Some((holder, (_, parsed))) = Holder::of(certificate).zip(parsed) else { return };
        let (principal, expiry, mut all) =
            (holder.principal(), chain::expiry(&parsed), self.lock());
        if all.len() >= MOST_CALLERS && !all.contains_key(&principal) {
            let last = all.iter().max_by_key(|(_, it)| it.expiry).map(|(&last, _)| last);
            all.remove(&last.expect("the table is full"));
        }
        let known = all.entry(principal).or_insert(Caller { name: holder.name, expiry });
        known.expiry = known.expiry.max(expiry);
    }

    pub fn name_of(&self, principal: Principal) -> Option<String> {
        self.lock().get(&principal).map(|it| it.name.clone())
    }

    pub fn list(&self) -> BTreeMap<Principal, Caller> {
        let (mut all, now) = (self.lock(), SystemTime::now());
        all.retain(|_, it| now < it.expiry + KEPT_AFTER_EXPIRY);
        all.clone()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Principal, Caller>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
