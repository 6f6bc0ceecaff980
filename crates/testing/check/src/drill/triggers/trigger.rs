//! The triggers, and how each is applied to a running cluster.

use std::fmt;
use std::str::FromStr;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use gridlog_bench::Disturbance;
use gridlog_client::{Cluster, Namespace};
use gridlog_metadata::api;
use gridlog_planner::{Live, holders, split_at};
use gridlog_protocol::{Membership, NodeId, Role};

use crate::rig::Rig;
use crate::rig::network::End;

const PAUSE: Duration = Duration::from_secs(1);
const FREEZE: Duration = Duration::from_secs(1);
const OVERLOAD: Duration = Duration::from_secs(10);
/// The rate during an overload, as a multiple of the highest.
const OVERLOAD_FACTOR: f64 = 2.0;
/// Long enough for the nodes to notice the cut and to work around it.
const CUT: Duration = Duration::from_secs(5);
/// The time that is set aside for a move. One that takes longer leaves less to watch the recovery.
const MOVE: Duration = Duration::from_secs(5);

pub const ROLES: [Role; 6] =
    [Role::Batcher, Role::Leader, Role::Proxy, Role::Acceptor, Role::Replica, Role::Unbatcher];

/// The links that writes and reads cross, in the direction in which they first do.
const LINKS: [(Role, Role); 9] = [
    (Role::Batcher, Role::Proxy),
    (Role::Proxy, Role::Leader),
    (Role::Leader, Role::Acceptor),
    (Role::Proxy, Role::Acceptor),
    (Role::Proxy, Role::Replica),
    (Role::Acceptor, Role::Replica),
    (Role::Batcher, Role::Acceptor),
    (Role::Batcher, Role::Replica),
    (Role::Replica, Role::Unbatcher),
];

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Kind {
    /// The clients stall for 1 s, and then send their backlog
    Pause,
    /// One node is frozen for 1 s
    FreezeNode,
    /// Every node of a role is frozen for 1 s
    FreezeRole,
    /// Twice the highest rate is offered for 10 s
    Overload,
    /// One node is killed, and started again at once
    Restart,
    /// A range of the workload's volume moves to another partition
    Move,
    /// One link is cut in both directions for 5 s
    Cut,
    /// One link is cut in one direction for 5 s
    CutOneWay,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Trigger {
    Pause,
    FreezeNode(Role),
    FreezeRole(Role),
    Overload,
    Restart(Role),
    Move,
    Cut { link: Link, both_ways: bool, is_kept: bool },
}

/// Each end is the name of a node or of a role.
#[derive(Clone, Debug, PartialEq)]
pub struct Link {
    from: String,
    to: String,
}

impl Kind {
    pub fn all() -> &'static [Kind] {
        Kind::value_variants()
    }

    /// The triggers of this kind: one for each of the roles or links, if it applies to those.
    pub fn triggers(self, roles: &[Role], links: &[Link], is_kept: bool) -> Vec<Trigger> {
        let for_roles = |trigger: fn(Role) -> Trigger| roles.iter().copied().map(trigger).collect();
        let cut = |link| Trigger::Cut { link, both_ways: self == Kind::Cut, is_kept };
        match self {
            Kind::Pause => vec![Trigger::Pause],
            Kind::FreezeNode => for_roles(Trigger::FreezeNode),
            Kind::FreezeRole => for_roles(Trigger::FreezeRole),
            Kind::Overload => vec![Trigger::Overload],
            Kind::Restart => for_roles(Trigger::Restart),
            Kind::Move => vec![Trigger::Move],
            Kind::Cut | Kind::CutOneWay => links.iter().cloned().map(cut).collect(),
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("no kind is hidden").get_name())
    }
}

impl Trigger {
    pub fn kind(&self) -> Kind {
        match self {
            Trigger::Pause => Kind::Pause,
            Trigger::FreezeNode(_) => Kind::FreezeNode,
            Trigger::FreezeRole(_) => Kind::FreezeRole,
            Trigger::Overload => Kind::Overload,
            Trigger::Restart(_) => Kind::Restart,
            Trigger::Move => Kind::Move,
            Trigger::Cut { both_ways: true, .. } => Kind::Cut,
            Trigger::Cut { both_ways: false, .. } => Kind::CutOneWay,
        }
    }

    pub fn is_cut(&self) -> bool {
        matches!(self, Trigger::Cut { .. })
    }

    pub fn expected_length(&self) -> Duration {
        match self {
            Trigger::Pause => PAUSE,
            Trigger::FreezeNode(_) | Trigger::FreezeRole(_) => FREEZE,
            Trigger::Overload => OVERLOAD,
            Trigger::Move => MOVE,
            Trigger::Cut { is_kept: false, .. } => CUT,
            // These end almost at once. The second keeps that moment out of the time to recover.
            Trigger::Restart(_) | Trigger::Cut { is_kept: true, .. } => Duration::from_secs(1),
        }
    }

    /// The load generator's part in a trigger that begins at `from`. `load` is the steady rate, as
    /// a share of the highest.
    pub fn disturbance(&self, from: Duration, load: f64) -> Disturbance {
        let [from_ms, to_ms] =
            [from, from + self.expected_length()].map(|at| at.as_millis() as u64);
        match self {
            Trigger::Pause => Disturbance::Pause { from_ms, to_ms },
            Trigger::Overload => {
                Disturbance::Surge { from_ms, to_ms, factor: OVERLOAD_FACTOR / load }
            }
            _ => Disturbance::None,
        }
    }

    /// Fails if the cluster lacks a node that this trigger needs.
    pub fn check(&self, membership: &Membership) -> Result<()> {
        match self {
            Trigger::FreezeNode(role) | Trigger::FreezeRole(role) | Trigger::Restart(role) => {
                nodes_with(*role, membership, None).map(drop)
            }
            Trigger::Cut { link, .. } => link.ends(membership, None).map(drop),
            Trigger::Pause | Trigger::Overload | Trigger::Move => Ok(()),
        }
    }

    /// Applies the trigger, returns when it has ended, and says what it was applied to.
    /// A move needs the `volume` to move a range of.
    pub fn apply(&self, rig: &mut Rig, leader: NodeId, volume: Option<&str>) -> Result<String> {
        let membership = rig.nodes.membership().clone();
        let names_with = |role| -> Result<Vec<&str>> {
            let nodes = nodes_with(role, &membership, Some(leader))?;
            Ok(nodes.into_iter().map(|node| membership.name_of(node)).collect())
        };
        match *self {
            Trigger::Pause | Trigger::Overload => {
                sleep(self.expected_length());
                Ok(String::new())
            }
            Trigger::FreezeNode(role) => {
                let name = names_with(role)?[0];
                freeze(rig, &[name]);
                Ok(name.into())
            }
            Trigger::FreezeRole(role) => {
                freeze(rig, &names_with(role)?);
                Ok(role.to_string())
            }
            Trigger::Restart(role) => {
                let name = names_with(role)?[0];
                rig.nodes.restart(name)?;
                Ok(name.into())
            }
            Trigger::Move => {
                let volume = volume.expect("a move is given a volume");
                rig.runtime.block_on(move_range(&rig.cluster, volume))
            }
            Trigger::Cut { ref link, both_ways, is_kept } => {
                let (from, to) = link.ends(&membership, Some(leader))?;
                rig.network.cut(End::Node(from), End::Node(to));
                if both_ways {
                    rig.network.cut(End::Node(to), End::Node(from));
                }
                if !is_kept {
                    sleep(CUT);
                    rig.network.heal();
                }
                Ok(format!("{}:{}", membership.name_of(from), membership.name_of(to)))
            }
        }
    }
}

impl Link {
    pub fn one_of_each() -> Vec<Link> {
        LINKS.iter().map(|(from, to)| Link { from: from.to_string(), to: to.to_string() }).collect()
    }

    /// The first two different nodes that fit the two names.
    fn ends(&self, membership: &Membership, leader: Option<NodeId>) -> Result<(NodeId, NodeId)> {
        let nodes = |name: &str| match (membership.id_of(name), name.parse()) {
            (Some(node), _) => Ok(vec![node]),
            (None, Ok(role)) => nodes_with(role, membership, leader),
            (None, Err(_)) => {
                bail!("{name} is neither a role nor a node, such as proxy or proxy-0")
            }
        };
        let (from, to) = (nodes(&self.from)?, nodes(&self.to)?);
        let mut pairs = from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to)));
        pairs.find(|(from, to)| from != to).context("a link needs two different nodes")
    }
}

impl FromStr for Link {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Link, Self::Err> {
        let (from, to) = text.split_once(':').ok_or("write FROM:TO, such as leader:acceptor")?;
        Ok(Link { from: from.into(), to: to.into() })
    }
}

/// The nodes that have `role`, of which there is at least one. The active leader comes first.
fn nodes_with(role: Role, membership: &Membership, leader: Option<NodeId>) -> Result<Vec<NodeId>> {
    let mut nodes: Vec<_> = membership.with_role(role).collect();
    ensure!(!nodes.is_empty(), "the layout has no {role}; choose other roles or links");
    nodes.sort_by_key(|&node| Some(node) != leader);
    Ok(nodes)
}

fn freeze(rig: &mut Rig, names: &[&str]) {
    names.iter().for_each(|name| rig.nodes.pause(name));
    sleep(FREEZE);
    names.iter().for_each(|name| rig.nodes.resume(name));
}

/// Splits the volume at its middle name, as `gridlog split` would. Where there is a boundary
/// already, so that nothing would move, it goes down a level and tries again.
async fn move_range(cluster: &Cluster, volume: &str) -> Result<String> {
    let (files, live) = (Namespace::from(cluster.client()), Live::new(cluster.clone()));
    let mut directory = volume.to_owned();
    for depth in 1.. {
        let (entries, _) = files.list(&directory, None).await?;
        let Some(middle) = entries.get(entries.len() / 2) else { break };
        let before = holders(&live, volume).await?;
        let to = split_at(&live, &directory, &middle.name).await.context("cannot move a range")?;
        if !before.contains(&to) {
            live.close().await;
            return Ok(format!("at depth {depth}"));
        }
        if middle.attributes.kind != api::Kind::Directory {
            break;
        }
        directory = format!("{directory}/{}", middle.name);
    }
    bail!("found no range of {volume} to move; load more --files")
}
