//! Authorization: which requests a client's connection may make.
//!
//! The driver authenticates each connection and gives the [`Host`](crate::Host) its
//! [`Credentials`]. The host checks every request against them before any role sees it.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::wire::catch_up::Question;
use crate::wire::feed;
use crate::wire::frontend::{Admin, Request};
use crate::{Membership, Principal, Role, Route};

/// Says whether a client that is not an administrator may send a command or query on this route.
/// It is given the client's volumes, or `None` if the client has all. The log knows nothing of
/// volumes, so the service supplies it. For a client with only some, it must refuse whatever it
/// cannot decode. The route of a logged read is a [`Route::Many`] of its partitions.
pub type Gate = fn(Option<&BTreeSet<String>>, &Route, &[u8]) -> bool;

/// The gate of a service that has no volumes. It serves only the clients that have all.
pub const NO_VOLUMES: Gate = |volumes, _, _| volumes.is_none();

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
    /// May read and watch these volumes, or all if that is `None`. It can send no command, and a query
    /// changes no state, so this holds for every state machine.
    ReadOnly(Option<Arc<BTreeSet<String>>>),
    /// May do what a backup or an archive needs, and so can copy every volume.
    Backup,
    /// The key of the node with this name. By itself it may only ask for the membership. While the
    /// node is a member, it has one of the next two instead.
    Node(Arc<str>),
    /// May ask for a node's status, which every member's status page needs, and for the places of
    /// backups.
    Member,
    /// May also use every volume and see samples of requests. A leader node runs the planner.
    Planner,
    /// What the key of a node that has been removed has, on a connection that it opened before.
    Removed,
    /// What a revoked name has left. It may only ask for the membership.
    Revoked,
}

/// The most that each principal may still do, if `ca.pem` has revoked its name or taken volumes from it.
/// This holds whichever key speaks for the principal, since a gateway or a sidecar may lack that file.
///
/// Hosts' files differ, so it is applied only before a request is logged, and never while one executes.
#[derive(Debug, Default)]
pub struct Withdrawn(foldhash::HashMap<Principal, Rights>);

impl Withdrawn {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the rights that `principal` has left pass the test `may`.
    #[inline]
    pub(crate) fn allows(&self, principal: Principal, may: impl FnOnce(&Rights) -> bool) -> bool {
        self.0.get(&principal).is_none_or(may)
    }
}

/// Of two entries for one principal, the later counts.
impl FromIterator<Credentials> for Withdrawn {
    fn from_iter<T: IntoIterator<Item = Credentials>>(left: T) -> Withdrawn {
        Withdrawn(left.into_iter().map(|it| (it.principal, it.rights)).collect())
    }
}

impl Credentials {
    /// What every connection has in a cluster that runs without TLS.
    pub const UNAUTHENTICATED: Credentials =
        Credentials { principal: Principal(0), rights: Rights::Admin };
}

impl Rights {
    /// The rights as they are under this membership. Only those of a node's key depend on it.
    #[inline]
    pub(crate) fn under(self, membership: &Membership) -> Rights {
        let Rights::Node(name) = &self else { return self };
        match membership.id_of(name) {
            Some(node) if membership.has_role(node, Role::Leader) => Rights::Planner,
            Some(_) => Rights::Member,
            None if membership.is_former_name(name) => Rights::Removed,
            None => self,
        }
    }

    /// Whether there is any order that it may give.
    #[inline]
    pub(crate) fn include_orders(&self) -> bool {
        matches!(self, Rights::Admin | Rights::Planner | Rights::Member | Rights::Backup)
    }

    /// Whether it may have sessions. A client keeps trying to open one before its first write, so a
    /// read-only key may have them too, and then hears at once that the write is denied.
    #[inline]
    pub(crate) fn include_sessions(&self) -> bool {
        self.include_commands() || matches!(self, Rights::ReadOnly(_))
    }

    #[inline]
    fn include_commands(&self) -> bool {
        match self {
            Rights::Admin | Rights::Gateway | Rights::Planner => true,
            Rights::AllVolumes | Rights::Volumes(_) => true,
            Rights::ReadOnly(_) | Rights::Backup | Rights::Node(_) | Rights::Member => false,
            Rights::Removed | Rights::Revoked => false,
        }
    }

    /// Whether the request may go on to the node's roles.
    #[inline]
    pub(crate) fn permit(&self, request: &Request<'_>, gate: Gate) -> bool {
        match *request {
            Request::Write { ref route, command, .. } => self.cover_command(route, command, gate),
            Request::Read { partition, query, .. } => {
                self.cover_query(&Route::One(partition), query, gate)
            }
            Request::ReadMany { ref partitions, query, .. } => {
                self.cover_query(&Route::Many(partitions.clone()), query, gate)
            }
            Request::Admin { order: Admin::Status | Admin::BackupPlaces(None), .. } => {
                self.include_orders()
            }
            Request::Admin { order: Admin::Samples(_), .. } => {
                matches!(self, Rights::Admin | Rights::Planner)
            }
            Request::Admin { ref order, .. } if *self == Rights::Backup => is_for_backups(order),
            Request::Admin { .. } => *self == Rights::Admin,
            Request::ActFor { .. } => *self == Rights::Gateway,
            // Only replicas know who owns a session, so they check that.
            Request::OpenProvisionalSession { .. }
            | Request::Renew { .. }
            | Request::ConfirmSession { .. }
            | Request::CloseSession { .. } => self.include_sessions(),
            Request::Hello { .. } | Request::Attach { .. } => true,
            Request::Membership { .. } => *self != Rights::Removed,
            Request::Retired { .. } => false,
        }
    }

    #[inline]
    pub(crate) fn cover_command(&self, route: &Route, bytes: &[u8], gate: Gate) -> bool {
        self.include_commands() && self.cover_query(route, bytes, gate)
    }

    #[inline]
    pub(crate) fn cover_query(&self, route: &Route, bytes: &[u8], gate: Gate) -> bool {
        match self {
            // A gateway puts its callers' requests through the gate itself.
            Rights::Admin | Rights::Gateway => true,
            Rights::AllVolumes | Rights::Planner => gate(None, route, bytes),
            Rights::Volumes(volumes) => gate(Some(volumes), route, bytes),
            Rights::ReadOnly(volumes) => gate(volumes.as_deref(), route, bytes),
            Rights::Backup => {
                matches!(route, Route::One(_))
                    && matches!(feed::Question::decode(bytes), Some(feed::Question::Now))
            }
            Rights::Node(_) | Rights::Member | Rights::Removed | Rights::Revoked => false,
        }
    }
}

/// Whether a backup key may give this order.
fn is_for_backups(order: &Admin) -> bool {
    match order {
        Admin::Status | Admin::BackupPlaces(_) | Admin::BackupFinished(_) => true,
        Admin::AskReplica(question) => match question {
            Question::Checkpoint | Question::Chunk { .. } | Question::Hold { .. } => true,
            Question::After(_) | Question::Follow { .. } => true,
            // Each makes the replica write its checkpoint again, so repeating it stops all trimming.
            Question::Spoiled => false,
            // Only a salvage and a replica's peers ask these.
            Question::Between { .. }
            | Question::DespiteDivergence
            | Question::QuickestAfter(_)
            | Question::Rebuild { .. }
            | Question::RetainedCheckpoint { .. } => false,
        },
        _ => false,
    }
}

#[cfg(test)]
mod tests;
