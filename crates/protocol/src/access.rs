//! Authorization: which requests a client's connection may make.
//!
//! The driver authenticates each connection and gives the [`Host`](crate::Host) its
//! [`Credentials`]. The host checks every request against them before any role sees it.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::wire::frontend::Request;
use crate::{Principal, Route};

/// Says whether a command or query, sent on this route, stays within these volumes. The log knows
/// nothing of volumes, so the service supplies it. It must refuse whatever it cannot decode.
/// The route of a logged read is a [`Route::Many`] of its partitions.
pub type Gate = fn(&BTreeSet<String>, &Route, &[u8]) -> bool;

/// Who is at the other end of a connection, and what they may do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Credentials {
    /// The owner of the sessions that the connection opens and uses.
    pub principal: Principal,
    pub rights: Rights,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Rights {
    /// May use every volume, and inspect and change the cluster.
    Admin,
    /// May use every volume, and act for any principal.
    Gateway,
    /// May use every volume.
    AllVolumes,
    /// May use only these volumes.
    Volumes(Arc<BTreeSet<String>>),
}

impl Credentials {
    /// What every connection has in a cluster that runs without TLS.
    pub const UNAUTHENTICATED: Credentials =
        Credentials { principal: Principal(0), rights: Rights::Admin };
}

impl Rights {
    /// Whether the request may go on to the node's roles.
    #[inline]
    pub(crate) fn permit(&self, request: &Request<'_>, gate: Gate) -> bool {
        match *request {
            Request::Write { ref route, command, .. } => self.cover(route, command, gate),
            Request::Read { partition, query, .. } => {
                self.cover(&Route::One(partition), query, gate)
            }
            Request::ReadMany { ref partitions, query, .. } => {
                self.cover(&Route::Many(partitions.clone()), query, gate)
            }
            Request::Admin { .. } => *self == Rights::Admin,
            Request::ActFor { .. } => *self == Rights::Gateway,
            // Only replicas know who owns a session, so they check that.
            Request::OpenSession { .. } | Request::OpenProvisionalSession { .. } => true,
            Request::Renew { .. }
            | Request::ConfirmSession { .. }
            | Request::CloseSession { .. } => true,
            Request::Hello { .. } | Request::Attach { .. } | Request::Membership { .. } => true,
        }
    }

    #[inline]
    fn cover(&self, route: &Route, bytes: &[u8], gate: Gate) -> bool {
        match self {
            Rights::Admin | Rights::Gateway | Rights::AllVolumes => true,
            Rights::Volumes(volumes) => gate(volumes, route, bytes),
        }
    }
}
