//! The certificate at the other end of an open connection.
//!
//! Invariant: a connection has rights only while a new handshake would accept its certificate. The one
//! exception is the expiry of a node's certificate. Those of a cluster usually all expire at once, and
//! closing their links would turn a missed renewal into an outage.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustls::pki_types::CertificateDer;
use rustls::{CertificateError, CommonState, Error};
use x509_parser::parse_x509_certificate;

use super::{Holder, Kind, Tls, chain};

/// Verifying the certificates of thousands of clients takes seconds, so it is spread over rounds.
pub const VERIFICATIONS_PER_ROUND: usize = 32;

pub struct Peer {
    holder: Holder,
    /// Its own certificate, and then those that lead to an authority.
    chain: Vec<CertificateDer<'static>>,
    shown_at: SystemTime,
    /// When the next certificate of the chain expires.
    expiry: Option<SystemTime>,
    /// The rules under which it was last accepted.
    accepted: RulesVersion,
}

/// Changes whenever a process learns something that may end a certificate that it has accepted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RulesVersion {
    pub(super) revocations: usize,
    /// Counts the changes to the authorities and the grants.
    pub(super) verifier: usize,
}

impl Peer {
    /// `None` until the handshake has shown a certificate that names its holder.
    pub fn of(session: &CommonState) -> Option<Peer> {
        let chain = session.peer_certificates().filter(|_| !session.is_handshaking())?.to_vec();
        Peer::new(chain, RulesVersion::default())
    }

    /// Spares the first [`check`](Self::check) its signatures, if `rules` have held since before the handshake.
    pub(crate) fn verified_under(self, rules: RulesVersion) -> Peer {
        Peer { accepted: rules, ..self }
    }

    /// Certificates that no handshake of this process has verified. The first [`check`](Self::check) does.
    pub(super) fn unverified(chain: Vec<CertificateDer<'static>>) -> Option<Peer> {
        Peer::new(chain, RulesVersion { verifier: usize::MAX, ..Default::default() })
    }

    fn new(chain: Vec<CertificateDer<'static>>, accepted: RulesVersion) -> Option<Peer> {
        let (holder, shown_at) = (Holder::of(chain.first()?)?, SystemTime::now());
        let mut peer = Peer { holder, chain, shown_at, expiry: None, accepted };
        peer.expiry = peer.first_expiry_after(UNIX_EPOCH);
        Some(peer)
    }

    pub fn holder(&self) -> &Holder {
        &self.holder
    }

    pub(super) fn chain(&self) -> &[CertificateDer<'static>] {
        &self.chain
    }

    /// When it must be checked again, even if the rules stay the same.
    pub fn expiry(&self) -> Option<SystemTime> {
        self.expiry
    }

    /// Whether the next [`check`](Self::check) will verify signatures.
    #[inline]
    pub fn needs_verifying(&self, rules: RulesVersion, now: SystemTime) -> bool {
        rules.verifier != self.accepted.verifier || self.expiry.is_some_and(|it| it <= now)
    }

    /// Fails if the connection must be closed.
    #[inline]
    pub fn check(&mut self, tls: &Tls, now: SystemTime) -> Result<(), Error> {
        let rules = tls.rules_version();
        self.check_name(tls)?;
        if self.needs_verifying(rules, now) {
            self.verify(tls, now)?;
        }
        self.accepted = rules;
        Ok(())
    }

    /// The part of [`check`](Self::check) that is always cheap.
    #[inline]
    pub fn check_name(&self, tls: &Tls) -> Result<(), Error> {
        let revoked = tls.revoked();
        match revoked.count() != self.accepted.revocations && revoked.contains(&self.holder.name) {
            true => Err(CertificateError::Revoked.into()),
            false => Ok(()),
        }
    }

    #[cold]
    fn verify(&mut self, tls: &Tls, now: SystemTime) -> Result<(), Error> {
        let time = if self.holder.kind == Kind::Node { self.shown_at } else { now };
        let verifier = tls.loaded().verifier.clone();
        verifier.verify_client_cert(&self.chain[0], &self.chain[1..], super::unix_time(time))?;
        self.expiry = self.first_expiry_after(now);
        Ok(())
    }

    fn first_expiry_after(&self, time: SystemTime) -> Option<SystemTime> {
        if self.holder.kind == Kind::Node {
            return None;
        }
        let certificates = self.chain.iter().flat_map(|it| parse_x509_certificate(it));
        // A certificate is still valid throughout the second that it names.
        let ends = certificates.map(|(_, it)| chain::expiry(&it) + Duration::from_secs(1));
        ends.filter(|&end| end > time).min()
    }
}
