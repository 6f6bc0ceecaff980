//! The faults that last. Each leaves a working path, though that path may be slow.

use std::time::Duration;

use gridlog_protocol::{NodeId, Role};
use rand::Rng;
use rand::rngs::SmallRng;

use super::hardware::{DiskFault, LinkFault};
use super::{HOSTS, PROMPT, SECOND, host, with_role};
use crate::agenda::Event;
use crate::env::Env;
use crate::network::{Cut, CutEffect};
use crate::node::{Ending, REPLICA, folder_of};
use crate::oracle::{Verdict, Violation, require};
use crate::scenario::pick;
use crate::world::World;

/// How many kinds [`Fault::draw`] goes through.
pub const KINDS: u64 = 11;
/// What each host's disk has free when the log begins to fill it. The log's share is then many times
/// what the clients have in flight.
const FREE_BYTES: u64 = 24 << 20;
/// A replica that is rebuilt must copy this many, which takes the thinnest link 7.5 s.
const REBUILT_LARGE_WRITES: usize = 12;
/// For so long two replicas are down.
const ABSENCE: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "lasting_")]
pub enum Fault {
    /// The first `hosts` have slow syncs, and one host then loses its power.
    SlowDisks {
        hosts: usize,
        sync: Duration,
        restarted: usize,
    },
    StalledDisk {
        host: usize,
    },
    /// Another program takes all the room on one host.
    FullDisk {
        host: usize,
    },
    /// Two replicas are down until the log has filled the disks, which then stay as small.
    LogFillsDisks {
        free_bytes: u64,
        ends_in_power_cut: bool,
    },
    /// The links to the busiest node of a role are thin, or those from it.
    ThinLinks {
        role: Role,
        is_inward: bool,
        rate: u64,
    },
    /// Every proxy leader's links are thin, and a few writes need seconds of them.
    LargeWrite {
        rate: u64,
    },
    /// A replica loses its files, and all the links to it are thin.
    RebuildOverThinLinks {
        host: usize,
        rate: u64,
    },
    LargeMessagesLost {
        role: Role,
        is_inward: bool,
    },
    LeaderCut {
        from: Role,
        and_standby: bool,
    },
    /// The leader and its proxy leader reach only each other and the acceptors.
    LeaderStranded,
    /// All proxy leaders but one are cut from a role, or only for large messages.
    OneGoodProxy {
        good: usize,
        from: Role,
        is_only_large: bool,
    },
}

impl Fault {
    pub fn draw(kind: u64, proxies: usize, rng: &mut SmallRng) -> Fault {
        use Role::*;
        let (host, role) =
            (rng.random_range(0..HOSTS), pick(rng, [Proxy, Proxy, Acceptor, Replica, Batcher]));
        match kind {
            0 => Fault::SlowDisks {
                hosts: pick(rng, [1, HOSTS]),
                sync: Duration::from_millis(pick(rng, [40, 400, 2500])),
                restarted: host,
            },
            1 => Fault::StalledDisk { host },
            2 => Fault::FullDisk { host },
            3 => Fault::LogFillsDisks { free_bytes: FREE_BYTES, ends_in_power_cut: rng.random() },
            4 => Fault::ThinLinks {
                role,
                is_inward: rng.random(),
                rate: pick(rng, [10_000, 30_000]),
            },
            5 => Fault::LargeWrite { rate: pick(rng, [200_000, 1_000_000]) },
            6 => Fault::LargeMessagesLost { role, is_inward: rng.random() },
            7 => Fault::LeaderCut {
                from: pick(rng, [Acceptor, Batcher, Proxy, Replica]),
                and_standby: rng.random(),
            },
            8 => Fault::LeaderStranded,
            9 => Fault::RebuildOverThinLinks { host, rate: pick(rng, [400_000, 1_000_000]) },
            _ => {
                let from = pick(rng, [Leader, Acceptor, Batcher]);
                let is_only_large = from != Leader && rng.random();
                Fault::OneGoodProxy { good: rng.random_range(0..proxies), from, is_only_large }
            }
        }
    }

    /// How much each write carries besides its command.
    pub fn padding_bytes(self) -> usize {
        match self {
            Fault::SlowDisks { .. } | Fault::LargeWrite { .. } => 0,
            _ => 2_000,
        }
    }

    /// How long the cluster has to adapt, from the start of the fault.
    pub fn grace(self) -> Duration {
        match self {
            Fault::SlowDisks { sync, .. } => 8 * SECOND + 40 * sync,
            Fault::LogFillsDisks { .. } | Fault::RebuildOverThinLinks { .. } => 25 * SECOND,
            Fault::LargeWrite { .. } => 20 * SECOND,
            _ => 8 * SECOND,
        }
    }

    /// How long a request may take after that.
    pub fn time_limit(self) -> Duration {
        match self {
            Fault::SlowDisks { hosts: HOSTS, sync, .. } => PROMPT + 8 * sync,
            _ => PROMPT,
        }
    }

    /// Begins the fault, and returns the nodes that cannot be expected to keep up.
    pub fn begin(self, world: &mut World) -> Result<Vec<NodeId>, Violation> {
        let env = &mut world.env;
        let (leader, everyone) = (env.oracle.log.ballot.leader, everyone(env));
        match self {
            Fault::SlowDisks { hosts, sync, restarted } => {
                (0..hosts).for_each(|index| spoil_disk(index, DiskFault::Slow(sync), env));
                world.run_until(world.env.now + SECOND + 4 * sync)?;
                cut_power(restarted, world);
            }
            Fault::StalledDisk { host: index } => {
                spoil_disk(index, DiskFault::Stalled, env);
                return Ok(host(index, env).into());
            }
            Fault::FullDisk { host: index } => {
                let fs = &world.nodes[&host(index, env)[0]].disk.fs;
                fs.set_capacity(Some(fs.used_bytes()));
                let freed = Event::FreeSpace(host(index, env)[0]);
                env.agenda.add(env.scenario.calm_at, freed);
                return Ok(host(index, env).into());
            }
            Fault::LogFillsDisks { free_bytes, ends_in_power_cut } => {
                fill_disks_with_the_log(free_bytes, ends_in_power_cut, world)?;
            }
            Fault::ThinLinks { role, is_inward, rate } => {
                return Ok(spoil_busiest(role, is_inward, LinkFault::Thin(rate), env));
            }
            Fault::LargeMessagesLost { role, is_inward } => {
                return Ok(spoil_busiest(role, is_inward, LinkFault::LosesLarge, env));
            }
            Fault::LargeWrite { rate } => {
                spoil_links(&with_role(Role::Proxy, env), &everyone, LinkFault::Thin(rate), env);
                env.lasting().large_writes = 4;
            }
            Fault::RebuildOverThinLinks { host: index, rate } => {
                let [_, replica] = host(index, env);
                env.lasting().large_writes = REBUILT_LARGE_WRITES;
                world.run_until(world.env.now + 8 * SECOND)?;
                spoil_links(&everyone, &[replica], LinkFault::Thin(rate), &mut world.env);
                wipe_replica(replica, world);
            }
            Fault::LeaderCut { from, and_standby } => {
                let standbys = with_role(Role::Leader, env).into_iter().filter(|&it| it != leader);
                let mut others = with_role(from, env);
                others.extend(standbys.filter(|_| and_standby));
                cut(&[leader], &others, env);
            }
            Fault::LeaderStranded => {
                let (pair, acceptors) =
                    ([leader, busiest(Role::Proxy, env)], with_role(Role::Acceptor, env));
                let is_other = |it: &NodeId| !pair.contains(it) && !acceptors.contains(it);
                cut(&pair, &Vec::from_iter(everyone.into_iter().filter(is_other)), env);
            }
            Fault::OneGoodProxy { good, from, is_only_large } => {
                let (mut bad, others) = (with_role(Role::Proxy, env), with_role(from, env));
                bad.remove(good);
                if is_only_large {
                    spoil_links(&bad, &others, LinkFault::LosesLarge, env);
                    spoil_links(&others, &bad, LinkFault::LosesLarge, env);
                } else {
                    cut(&bad, &others, env);
                }
            }
        }
        Ok(Vec::new())
    }
}

fn fill_disks_with_the_log(free_bytes: u64, ends_in_power_cut: bool, world: &mut World) -> Verdict {
    let hosts = Vec::from_iter((0..HOSTS).map(|index| host(index, &world.env)));
    for [acceptor, _] in &hosts {
        let fs = &world.nodes[acceptor].disk.fs;
        fs.set_capacity(Some(fs.used_bytes() + free_bytes));
    }
    for [_, replica] in &hosts[1..] {
        let node = world.nodes.get_mut(replica).expect("a member has a machine");
        node.stop(Ending::Killed, &mut world.env);
        node.is_retired = true;
    }
    let (end, mut has_filled) = (world.env.now + ABSENCE, false);
    while world.env.now < end {
        has_filled |= is_log_full(world);
        // Ordinary writes would take minutes to fill the larger disks.
        world.env.lasting().large_writes = usize::from(!has_filled && free_bytes == FREE_BYTES);
        world.run_until(world.env.now + SECOND / 10)?;
    }
    require!(Liveness, has_filled, "the disks did not fill");
    for (index, [_, replica]) in hosts.iter().enumerate() {
        let node = world.nodes.get_mut(replica).expect("as above");
        node.is_retired = false;
        match ends_in_power_cut {
            true => cut_power(index, world),
            false => node.start(&mut world.env)?,
        }
    }
    Ok(())
}

fn is_log_full(world: &World) -> bool {
    let acceptors = world.nodes.values().filter_map(|node| node.status()?.acceptor);
    2 * acceptors.filter(|it| it.is_disk_full).count() > HOSTS
}

fn wipe_replica(id: NodeId, world: &mut World) {
    let node = world.nodes.get_mut(&id).expect("a member has a machine");
    node.stop(Ending::Killed, &mut world.env);
    let files = node.disk.fs.snapshot().0.into_keys().filter(|path| folder_of(path) == REPLICA);
    files.for_each(|path| node.disk.fs.put_file(&path, None));
    node.disk.is_harmed = true;
}

fn cut_power(index: usize, world: &mut World) {
    for id in host(index, &world.env) {
        let node = world.nodes.get_mut(&id).expect("a member has a machine");
        node.stop(Ending::PowerCut, &mut world.env);
    }
}

fn spoil_disk(index: usize, fault: DiskFault, env: &mut Env) {
    let nodes = host(index, env);
    env.lasting().hardware.disks.extend(nodes.map(|node| (node, fault)));
}

fn spoil_busiest(role: Role, is_inward: bool, fault: LinkFault, env: &mut Env) -> Vec<NodeId> {
    let (victim, others) = (vec![busiest(role, env)], everyone(env));
    match is_inward {
        true => spoil_links(&others, &victim, fault, env),
        false => spoil_links(&victim, &others, fault, env),
    }
    victim
}

fn spoil_links(from: &[NodeId], to: &[NodeId], fault: LinkFault, env: &mut Env) {
    env.trace(format_args!("{fault:?} from {from:?} to {to:?}"));
    let links = from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to)));
    env.lasting().hardware.links.extend(links.filter(|(a, b)| a != b).map(|link| (link, fault)));
}

fn cut(these: &[NodeId], those: &[NodeId], env: &mut Env) {
    for (from, to) in [(these, those), (those, these)] {
        let (until, effect) = (env.scenario.calm_at, CutEffect::Drop);
        let cut = Cut { from: from.into(), to: to.into(), topic: None, until, effect };
        env.trace(format_args!("{cut:?}"));
        env.network.cut(cut, env.now);
    }
}

fn busiest(role: Role, env: &mut Env) -> NodeId {
    let (nodes, work) = (with_role(role, env), &env.lasting().hardware.work);
    nodes.into_iter().max_by_key(|node| work.get(node)).expect("every role is staffed")
}

fn everyone(env: &Env) -> Vec<NodeId> {
    env.scenario.first.nodes.keys().copied().collect()
}
