//! Takes backups with the production code, during the faults and once more after them.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use gridlog_backup::{Error, Manifest, Place, Plan, Source, take_from};
use gridlog_client::{Reader, admin};
use gridlog_cluster::Config;
use gridlog_protocol::wire::catch_up::{Answer, Question};
use gridlog_protocol::wire::frontend::{Admin, Request, Response};
use gridlog_protocol::wire::status::Status;
use gridlog_protocol::{Membership, NodeId, Position, Tag};
use indicatif::ProgressBar;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Io;
use super::line::{self, Line};
use crate::connections::CLUSTER;
use crate::env::{Env, PATIENCE};
use crate::oracle::{Verdict, require};

/// How long a backup waits for a shard from which nothing comes.
pub(super) const STALL_TIMEOUT: Duration = PATIENCE.saturating_mul(20);
/// How many nodes are asked for the membership before the cluster counts as unreachable.
const NODES_TO_TRY: usize = 8;
/// Now and then the backup's storage is so slow that replicas stop keeping their files for it.
const SLOW_UPLOAD: Duration = PATIENCE.saturating_mul(80);
/// How often a backup is told an old membership.
const OUTDATED_CHANCE: f64 = 0.5;
/// Each is restored at the end of the run, which takes time.
const MOST_BACKUPS_IN_STORM: usize = 2;

/// A backup that was reported as complete.
pub struct Backup {
    pub place: Place,
    pub manifest: Manifest,
    pub config: Config,
    /// The furthest position that any client had been told of when the backup began.
    pub acknowledged: Position,
}

pub async fn run(io: Io) -> Verdict {
    let mut taken = 0;
    while !io.is_calm().await {
        io.idle(PATIENCE * 20).await;
        if taken < MOST_BACKUPS_IN_STORM {
            taken += usize::from(take(&io, io.env(draw_outdated).await).await?);
        }
    }
    // By now the most moves lie between an old membership and the present.
    if let Some(outdated) = io.env(draw_outdated).await {
        take(&io, Some(outdated)).await?;
    }
    // Without faults a backup must succeed, unless the operator has left a move unfinished.
    let is_moving = |env: &mut Env| env.oracle.log.membership().placement.target.is_some();
    while !io.env(is_moving).await && !take(&io, None).await? {
        io.sleep(PATIENCE).await;
    }
    Ok(())
}

/// Says whether it succeeded.
async fn take(io: &Io, outdated: Option<Arc<Membership>>) -> Result<bool, crate::Violation> {
    let begin = |env: &mut Env| (env.rng.random(), config(env), env.oracle.history.seen());
    let (id, config, acknowledged) = io.env(begin).await;
    let source = Simulated { io, outdated, links: Links::default() };
    let (place, progress) = (Place::in_memory(), &ProgressBar::hidden());
    let (began, patience) = (SystemTime::UNIX_EPOCH, STALL_TIMEOUT);
    let plan = Plan { id, began, config: &config, place: &place, patience, progress };
    let outcome = take_from(&source, plan).await;
    let summary = format!("{:?}", outcome.as_ref().map(|manifest| manifest.slot));
    let is_expected = match outcome {
        Ok(manifest) => {
            let backup = Backup { place, manifest, config, acknowledged };
            io.post(move |_, env| {
                env.trace(format_args!("BACKUP {summary}"));
                env.count(if env.is_calm() { "backups_in_calm" } else { "backups_in_storm" }, 1);
                env.backups.push(backup);
            });
            return Ok(true);
        }
        Err(Error::Moving) => Some("backups_met_a_move"),
        Err(Error::Stalled { .. }) => Some("backups_stalled"),
        Err(Error::Cluster(_) | Error::Admin(admin::Error::Unreachable)) => Some("backups_cut_off"),
        Err(_) => None,
    };
    require!(Backup, is_expected.is_some(), "a backup ended with {summary}");
    io.post(move |_, env| env.trace(format_args!("BACKUP {summary}")));
    is_expected.into_iter().for_each(|what| io.count(what, 1));
    Ok(false)
}

/// A node that is cut off goes on giving its old membership, and may be the first to answer.
fn draw_outdated(env: &mut Env) -> Option<Arc<Membership>> {
    let (_, past) = env.oracle.log.memberships().split_last()?;
    let outdated =
        past.choose(&mut env.rng).cloned().filter(|_| env.rng.random_bool(OUTDATED_CHANCE));
    env.count("backups_told_an_old_epoch", outdated.is_some().into());
    outdated
}

pub(super) fn config(env: &Env) -> Config {
    let mut config = Config::new(Membership::clone(&env.scenario.first), env.scenario.machine());
    config.cluster = CLUSTER;
    config
}

pub(super) struct Simulated<'a> {
    pub io: &'a Io,
    /// What the backup is told whenever it asks for the membership, if not what some node says.
    pub outdated: Option<Arc<Membership>>,
    pub links: Links,
}

/// What delays the answers to an archiver, beyond the weather.
#[derive(Clone, Copy, Default)]
pub(super) struct Links {
    pub round_trip: Duration,
    /// How long a page takes from the first replica of a shard that has others.
    pub slow_page: Duration,
}

impl Simulated<'_> {
    async fn delay(&self, replica: NodeId, answer: &Answer) {
        let is_slow = move |env: &mut Env| {
            let membership = env.oracle.log.membership();
            let shard = membership.nodes.get(&replica).and_then(|it| it.shard);
            let all = Vec::from_iter(shard.into_iter().flat_map(|it| membership.replicas_of(it)));
            all.len() > 1 && all[0] == replica
        };
        self.io.sleep(self.links.round_trip).await;
        if matches!(answer, Answer::Slots { .. }) && self.io.env(is_slow).await {
            self.io.count("archive_slow_pages", (!self.links.slow_page.is_zero()).into());
            self.io.sleep(self.links.slow_page).await;
        }
    }
}

impl Source for Simulated<'_> {
    type Connection = (NodeId, Line);

    fn reader(&self) -> &impl Reader {
        self.io
    }

    async fn membership(&self) -> Result<Arc<Membership>, admin::Error> {
        if let Some(outdated) = &self.outdated {
            return Ok(outdated.clone());
        }
        for _ in 0..NODES_TO_TRY {
            let node = self.io.driver(|driver, env| driver.any_node(env)).await;
            let mut line = Line::open(self.io, node).await;
            let answer = line.exchange(Request::Membership { tag: Tag(0) }).await;
            if let Ok(Response::Membership { membership, .. }) = answer.as_deref().map(line::decode)
            {
                let latest = self.io.driver(|driver, _| {
                    driver.directory.learn(membership);
                    driver.directory.membership()
                });
                return latest.await.ok_or(admin::Error::Unexpected);
            }
        }
        Err(admin::Error::Unreachable)
    }

    async fn status(&self, _: &Membership, node: NodeId) -> Result<Status, admin::Error> {
        let mut line = Line::open(self.io, node).await;
        match line::decode(&line.order(Admin::Status).await?) {
            Response::Status { status, .. } => Ok(*status),
            other => Err(admin::Error::Refused(format!("{other:?}"))),
        }
    }

    async fn connect(
        &self,
        _: &Membership,
        replica: NodeId,
    ) -> Result<Self::Connection, admin::Error> {
        Ok((replica, Line::open(self.io, replica).await))
    }

    async fn ask(
        &self,
        (node, replica): &mut Self::Connection,
        question: Question,
        _: Duration,
    ) -> Result<Answer, admin::Error> {
        if self.io.env(|env| env.rng.random_bool(env.scenario.slow_upload_chance)).await {
            self.io.idle(SLOW_UPLOAD).await;
        }
        let is_follow = matches!(question, Question::Follow { .. });
        match line::decode(&replica.order(Admin::AskReplica(question)).await?) {
            Response::ReplicaAnswer { answer, .. } => {
                self.io.count("backup_chunks", matches!(answer, Answer::Chunk(_)).into());
                self.io.count("backup_files_replaced", matches!(answer, Answer::Replaced).into());
                if is_follow {
                    self.delay(*node, &answer).await;
                }
                Ok(answer)
            }
            Response::Done { .. } => Err(admin::Error::Unexpected),
            other => Err(admin::Error::Refused(format!("{other:?}"))),
        }
    }
}
