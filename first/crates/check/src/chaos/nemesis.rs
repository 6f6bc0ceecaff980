//! Chooses faults and makes them.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use gridlog_client::admin;
use gridlog_protocol::{Membership, NodeId, Role};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;

use super::budget::Budget;
use super::changes;
use crate::rig::network::{End, Impairment};
use crate::rig::{Rig, disks};

const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Nemesis<'a> {
    rig: &'a mut Rig,
    rng: StdRng,
    budget: Budget,
    /// Who led when the episode began.
    leader: Option<NodeId>,
    /// Orders to change the membership, which run while other faults are made.
    orders: JoinSet<String>,
    began: Instant,
    diary: File,
}

impl<'a> Nemesis<'a> {
    pub fn new(rig: &'a mut Rig, dir: &Path, seed: u64) -> Result<Nemesis<'a>> {
        let mut nemesis = Nemesis {
            rig,
            rng: StdRng::seed_from_u64(seed),
            budget: Budget::default(),
            leader: None,
            orders: JoinSet::new(),
            began: Instant::now(),
            diary: File::create(dir.join("faults.txt"))?,
        };
        nemesis.note(format!("seed {seed}: {}", nemesis.rig.nodes.names().join(", ")))?;
        Ok(nemesis)
    }

    /// Piles up a few faults, lets them last, and ends them. Half the time, the next episode
    /// finds the cluster still recovering.
    pub fn episode(&mut self) -> Result<()> {
        let survey = self.rig.survey()?;
        self.budget.review(&survey);
        self.leader = survey.leader();
        for _ in 0..self.rng.random_range(1..=4) {
            let what = self.fault()?;
            self.note(what)?;
            self.linger(300);
        }
        self.linger(1_500);
        self.note("heal".into())?;
        self.rig.heal()?;
        if self.rng.random() {
            return self.settle();
        }
        self.linger(400);
        Ok(())
    }

    /// Requires every node and client to get back to work.
    pub fn settle(&mut self) -> Result<()> {
        while let Some(outcome) = self.rig.runtime.block_on(self.orders.join_next()) {
            self.note(outcome?)?;
        }
        self.rig.recover()?;
        self.budget.review(&self.rig.survey()?);
        self.note("recovered".into())
    }

    fn fault(&mut self) -> Result<String> {
        let membership = self.rig.nodes.membership().clone();
        let node = self.victim(&membership);
        let name = &membership.nodes[&node].name;
        Ok(match self.rng.random_range(0..100) {
            0..14 => self.kill(name).map(|()| format!("kill {name}"))?,
            14..22 => self.rig.nodes.restart(name).map(|()| format!("restart {name}"))?,
            22..26 => {
                self.rig.nodes.kill_all();
                "kill every node".into()
            }
            26..38 => {
                self.rig.nodes.pause(name);
                format!("pause {name}")
            }
            38..56 => self.partition(node, &membership),
            56..64 => self.impair(node, name),
            64..82 => self.spoil_disk(&membership)?,
            _ => self.change_membership(&membership)?,
        })
    }

    fn victim(&mut self, membership: &Membership) -> NodeId {
        let favourite = match self.rng.random_range(0..10) {
            0..2 => self.leader,
            2 => membership.with_role(Role::Proxy).choose(&mut self.rng),
            _ => None,
        };
        let anyone = membership.nodes.keys().copied().choose(&mut self.rng);
        favourite.or(anyone).expect("a membership is never empty")
    }

    /// Sometimes it also keeps a copy of the disk, to bring back when it is old.
    fn kill(&mut self, name: &str) -> Result<()> {
        self.rig.nodes.kill(name);
        let (disk, copy) = (self.rig.nodes.data_dir(name), self.rig.old_disk(name));
        if disk.exists() && (!copy.exists() || self.rng.random_bool(0.3)) {
            disks::copy(&disk, &copy)?;
        }
        Ok(())
    }

    /// Parts `node`, and perhaps some others, from the rest or from some of them.
    fn partition(&mut self, node: NodeId, membership: &Membership) -> String {
        let share = self.one_of(&[0.0, 0.0, 0.2, 0.5]);
        let everyone = membership.nodes.keys().map(|&id| End::Node(id)).chain([End::Clients]);
        let (near, mut far): (Vec<_>, Vec<_>) =
            everyone.partition(|&end| end == End::Node(node) || self.rng.random_bool(share));
        if self.rng.random_bool(0.3) {
            far.retain(|_| self.rng.random());
        }
        let arrow = self.one_of(&["<->", "<->", "->", "<-"]);
        for (&near, &far) in near.iter().flat_map(|near| far.iter().map(move |far| (near, far))) {
            if arrow.ends_with('>') {
                self.rig.network.cut(near, far);
            }
            if arrow.starts_with('<') {
                self.rig.network.cut(far, near);
            }
        }
        let name = |&end: &End| match end {
            End::Node(id) => membership.name_of(id).to_string(),
            End::Clients => "clients".into(),
        };
        let names = |ends: &[End]| ends.iter().map(name).collect::<Vec<_>>().join(", ");
        format!("cut {} {arrow} {}", names(&near), names(&far))
    }

    fn impair(&mut self, node: NodeId, name: &str) -> String {
        let impairment = Impairment {
            delay: Duration::from_millis(self.one_of(&[5, 50, 300])),
            loss: self.one_of(&[0.0, 0.01, 0.1]),
            reset: self.one_of(&[0.0, 0.01, 0.1]),
        };
        self.rig.network.impair(node, impairment);
        format!("give {name} {impairment:?}")
    }

    fn spoil_disk(&mut self, membership: &Membership) -> Result<String> {
        let allowed =
            membership.nodes.iter().filter(|&(&id, _)| self.budget.may_spoil(id, membership));
        let Some((&node, member)) = allowed.choose(&mut self.rng) else {
            return Ok("spare the disks, for enough are spoiled".into());
        };
        let name = &member.name;
        let (disk, old) = (self.rig.nodes.data_dir(name), self.rig.old_disk(name));
        let had_old = old.exists();
        if had_old {
            self.rig.nodes.kill(name)
        } else {
            self.kill(name)?
        }
        self.budget.spoil(node);
        let what = match self.rng.random_range(0..5) {
            0..3 if had_old => disks::copy(&old, &disk).map(|()| "an old disk".into())?,
            0 | 1 | 3 if disk.exists() => {
                let most_files = self.rng.random_range(1..4);
                format!("damage in {:?}", disks::damage(&disk, most_files, &mut self.rng)?)
            }
            _ => disks::wipe(&disk).map(|()| "an empty disk".into())?,
        };
        self.rig.nodes.start(name)?;
        Ok(format!("restart {name} with {what}"))
    }

    fn change_membership(&mut self, now: &Arc<Membership>) -> Result<String> {
        let Some(leader) = self.leader.filter(|_| self.budget.may_change_membership()) else {
            return Ok("leave the membership alone for now".into());
        };
        let first = self.rig.nodes.config().membership();
        let (next, what) = changes::next(&first, now, self.rig.nodes.ports(), &mut self.rng)?;
        self.budget.propose(next.epoch);
        let (cluster, now, asked) =
            (self.rig.cluster.clone(), now.clone(), format!("ask to {what}"));
        let order = async move {
            match admin::reconfigure(&cluster, &now, leader, next, CHANGE_TIMEOUT).await {
                Ok(()) => format!("done: {what}"),
                Err(error) => format!("not confirmed: {what} ({error})"),
            }
        };
        self.orders.spawn_on(order, self.rig.runtime.handle());
        Ok(asked)
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.random_range(0..choices.len())]
    }

    fn linger(&mut self, most_ms: u64) {
        sleep(Duration::from_millis(self.rng.random_range(0..most_ms)));
    }

    /// The diary's times are those of the history.
    fn note(&mut self, what: String) -> Result<()> {
        eprintln!("{:6.2} s  {what}", self.began.elapsed().as_secs_f64());
        Ok(writeln!(self.diary, "{} {what}", SystemTime::UNIX_EPOCH.elapsed()?.as_micros())?)
    }
}
