//! The kinds of trouble, how bad each is, and what to do about it. docs/health.md lists them.

use serde::Serialize;

/// The number of each is the exit status of `gridlog health`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Severity {
    Ok = 0,
    Warning = 1,
    Critical = 2,
}

impl Severity {
    pub fn summary(self) -> &'static str {
        match self {
            Severity::Ok => "All is well",
            Severity::Warning => "Serving, but needs attention",
            Severity::Critical => "Needs attention at once",
        }
    }
}

/// Within a severity, causes come before their effects.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    strum::Display,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Kind {
    NoAnswer,
    LogBeganAgain,
    ReplicaDiverged,
    AcceptorDiskFull,
    DiskInDoubt,
    NoQuorum,
    NoLeader,
    RoleDown,
    LogStalled,
    ShardDown,
    ShardFull,
    GenerationEnded,
    RequestsRefused,
    ZoneDown,
    NodeDown,
    DiskStalled,
    LinkCut,
    NodeWaiting,
    ReplicaLagging,
    Healing,
    HealingBlocked,
    RedundancyLost,
    MoveUnfinished,
    ShardNearlyFull,
    GenerationEnding,
    PlannerFailing,
    CertificateExpiring,
    RevocationMissing,
    KeyUnrevoked,
    StraySeed,
    ZoneUnclear,
    CopiesInOnePlace,
    AuthorityExpiring,
    UpgradeUnfinished,
}

impl Kind {
    pub fn severity(self) -> Severity {
        use Kind::*;
        match self {
            NoAnswer | LogBeganAgain | ReplicaDiverged | AcceptorDiskFull | DiskInDoubt
            | NoQuorum | NoLeader | RoleDown | LogStalled | ShardDown | ShardFull
            | GenerationEnded | RequestsRefused => Severity::Critical,
            NodeDown | LinkCut | NodeWaiting | ReplicaLagging | RedundancyLost
            | ShardNearlyFull | GenerationEnding | PlannerFailing | CertificateExpiring => {
                Severity::Warning
            }
            ZoneDown | DiskStalled | MoveUnfinished | RevocationMissing | StraySeed
            | CopiesInOnePlace => Severity::Warning,
            Healing | HealingBlocked | ZoneUnclear | KeyUnrevoked => Severity::Warning,
            AuthorityExpiring => Severity::Warning,
            // A rolling upgrade waits until all is well after its last machine, and only then finishes.
            UpgradeUnfinished => Severity::Ok,
        }
    }

    pub fn remedy(self) -> &'static str {
        match self {
            Kind::NoAnswer => {
                "Start the cluster. If it is running, check the network, the addresses in the \
                 configuration and the certificates."
            }
            Kind::LogBeganAgain => {
                "Stop the cluster and copy this replica's folder somewhere safe. Then follow 'If \
                 the log has begun again' in docs/troubleshooting.md."
            }
            Kind::AcceptorDiskFull => {
                "Make room on its disk, but never delete its files. Mend any shard that is down, \
                 since acceptors keep the votes that it has not saved. Those may take only a third \
                 of the free disk, and without healing 300,000 slots."
            }
            Kind::DiskInDoubt => {
                "Bring back the acceptors that are down. If that must wait, and this one's disk was \
                 not restored and no other folder or machine has taken its place, run `gridlog vouch` \
                 with its name. If that is not enough, `gridlog status` says why."
            }
            Kind::ZoneDown => {
                "Bring back the zone's power or network, and its nodes catch up by themselves. Until \
                 then, ask `gridlog health --may-stop` before you stop any other node. If the zone is \
                 gone for good, follow 'If a zone is lost' in docs/troubleshooting.md."
            }
            Kind::Healing => {
                "Nothing need be done. Afterwards, replace any spare that has been used."
            }
            Kind::HealingBlocked => {
                "Bring back the absent nodes, or add a spare with `gridlog member add acceptor` or \
                 `gridlog member add-spare`. See docs/healing.md."
            }
            Kind::NoQuorum => {
                "Start the acceptors that are down, and make room on any disk that is full. Never \
                 format an acceptor or delete its files. If too many disks are lost for good, follow \
                 'When the acceptors are lost' in docs/backup.md."
            }
            Kind::NoLeader => {
                "If this lasts more than a moment, start a leader, or the acceptors that the \
                 leaders are waiting for, and mend any link that is cut."
            }
            Kind::RoleDown => {
                "Start a node of this role, or mend its links to the rest of the cluster."
            }
            Kind::ShardDown => {
                "Start one of its replicas, let one catch up, or mend their links. Keep their \
                 disks, which may hold the only copies."
            }
            Kind::LogStalled => {
                "Mend any other trouble first. Then look at the links between the leader, the proxy \
                 leaders and the acceptors."
            }
            Kind::DiskStalled => {
                "Mend its disk, or use `gridlog member replace`. Until then, restart no other node."
            }
            Kind::MoveUnfinished => {
                "Let the command that began it end. If that was cut short, run `gridlog shard \
                 finish` or `gridlog shard cancel`."
            }
            Kind::ShardFull | Kind::ShardNearlyFull => {
                "Delete files, or spread the data with `gridlog shard add` and `gridlog shard \
                 rebalance`, or raise memory_limit_mib and restart its replicas one at a time."
            }
            Kind::GenerationEnded | Kind::GenerationEnding => {
                "Take a backup and restore it, which begins the next generation. See \
                 'Generations' in docs/backup.md."
            }
            Kind::RequestsRefused => {
                "Mend any other trouble first. Then lower the load, or add nodes of the busiest \
                 role, which `gridlog status` names."
            }
            Kind::ReplicaDiverged => {
                "Run `gridlog verify`. If a majority agrees, stop the other replica, move its \
                 `replica` folder aside and start it again. Otherwise start the shard's other \
                 replicas, or remove the wrong one with `gridlog member remove`. Delete nothing. \
                 Until then the log is not trimmed past it, so writes may stop."
            }
            Kind::NodeDown => {
                "Read its log and start it again. If its machine is lost, use `gridlog member \
                 replace`, or 'New addresses' in docs/changing.md if no leader or no proxy leader \
                 is left. If `gridlog healing` is on and shows spares, an acceptor or a replica is \
                 replaced unasked."
            }
            Kind::LinkCut => {
                "Check the network and the firewalls between these nodes, and their logs for a \
                 refused certificate."
            }
            Kind::NodeWaiting => {
                "Give it what it says it lacks. A node that has just started needs only time."
            }
            Kind::ReplicaLagging => {
                "A replica that has just started needs only time. If all of a shard's replicas \
                 lag, run `gridlog shard add` and `gridlog shard rebalance`. If one does, look at its \
                 machine's processors, disk and network."
            }
            Kind::RedundancyLost => {
                "Bring back the missing nodes, or add one with `gridlog member add`. An acceptor \
                 needs `gridlog member replace` instead. Until then, restart none of the others."
            }
            Kind::PlannerFailing => {
                "Mend any shard that is down or full, or add one. If the error is another, report \
                 it as a bug. Until it is mended, that volume is neither spread nor merged."
            }
            Kind::CertificateExpiring => {
                "Run `gridlog certs renew`, and copy the new files to the nodes and clients. None \
                 needs a restart."
            }
            Kind::AuthorityExpiring => {
                "Renew or replace the authority, as 'Renewal' in docs/security.md says, and take the \
                 old one out of every ca.pem. Then run `gridlog certs renew`."
            }
            Kind::ZoneUnclear => {
                "Give each node of that host the host's zone, with `gridlog member move NAME --zone \
                 ZONE`."
            }
            Kind::CopiesInOnePlace => {
                "Put one of those nodes elsewhere with `gridlog member replace`, or correct its zone \
                 with `gridlog member move`. Until then, losing those disks can lose acknowledged writes."
            }
            Kind::UpgradeUnfinished => {
                "Run `gridlog upgrade finish`, unless you may still go back to the earlier release. \
                 The changelog says which fixes begin only then."
            }
            Kind::StraySeed => {
                "Take it out of `seeds` in every copy of cluster.toml. A node that starts may \
                 believe any node's key that answers there."
            }
            Kind::KeyUnrevoked => {
                "Run `gridlog certs revoke --force NAME` for a removed node. Put an unknown name in \
                 quotes, and if it is mistyped, add a line with the right one. Then copy ca.pem to all nodes, gateways and clients."
            }
            Kind::RevocationMissing => {
                "Put every `revoked:` and `granted:` line in one ca.pem, and copy it to all nodes, \
                 gateways and clients. Until then, a revoked key may still work somewhere."
            }
        }
    }
}
