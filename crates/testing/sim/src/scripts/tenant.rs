//! A client with a grant for some volumes, which tries what it may and much that it may not.
//!
//! It knows by construction which of its requests are allowed, so the verdict shares no logic with
//! the code that authorizes them. It also knows what no real tenant is told: the session and the
//! connections of its victim.

use std::collections::BTreeSet;
use std::sync::Arc;

use gridlog_client::{Call, Failure, Identity, Reader};
use gridlog_metadata::api::{Op, partition_of};
use gridlog_protocol::access::{Credentials, Rights};
use gridlog_protocol::wire::catch_up::Question;
use gridlog_protocol::wire::feed::{self, Scope};
use gridlog_protocol::wire::frontend::{Admin, Refusal, Request, Response};
use gridlog_protocol::{ClientId, Participants, Position, Role, Route, Seq, Tag, codec};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::line::{self, Line};
use super::{Io, Script};
use crate::driver::{Caller, principal_of};
use crate::env::{Env, PATIENCE};
use crate::machine::{Command, Plan};
use crate::oracle::{self, Verdict, require};
use crate::scenario::pick;

/// One name is a prefix of another, and `/` is in no volume.
const DIRECTORIES: [&str; 4] = ["/a", "/ab", "/b", "/"];
const GRANTS: [&[&str]; 3] = [&["/a"], &["/ab"], &["/a", "/b"]];
/// If the victim's session took this for its floor, none of its writes could run again.
const HIGH_SEQ: Seq = Seq(1 << 40);

struct Tenant {
    io: Io,
    rng: SmallRng,
    granted: &'static [&'static str],
    /// The index of an ordinary client.
    victim: usize,
}

pub fn script(index: usize, env: &mut Env) -> Script {
    let mut rng = SmallRng::seed_from_u64(env.rng.random());
    let (granted, victim) = (pick(&mut rng, GRANTS), rng.random_range(0..env.scenario.clients));
    let volumes: BTreeSet<_> = granted.iter().map(|path| path[1..].to_owned()).collect();
    let own =
        Credentials { principal: principal_of(index), rights: Rights::Volumes(volumes.into()) };
    let caller = match rng.random() {
        true => Caller::Impostor(own, principal_of(victim)),
        false => Caller::Direct(own),
    };
    Script::new(index, caller, move |io| Tenant { io, rng, granted, victim }.run(), env)
}

impl Tenant {
    async fn run(mut self) -> Verdict {
        while !self.io.is_calm().await {
            match self.rng.random_range(0..9) {
                0..4 => self.use_a_volume().await?,
                4 => self.watch_a_volume().await?,
                5 => self.use_the_victims_session().await?,
                6 => self.give_an_order().await?,
                7 => self.log_a_read_of_anothers_volume().await?,
                _ => self.eavesdrop().await?,
            }
            self.io.idle(PATIENCE).await;
        }
        Ok(())
    }

    /// A directory, and whether it is granted. Half of the draws are from the grant.
    fn directory(&mut self) -> (&'static str, bool) {
        let choices = if self.rng.random() { self.granted } else { &DIRECTORIES };
        let path = *choices.choose(&mut self.rng).expect("there are directories");
        (path, self.granted.contains(&path))
    }

    async fn use_a_volume(&mut self) -> Verdict {
        let ((path, is_granted), (other, is_other_granted)) = (self.directory(), self.directory());
        let [from, to] = [path, other].map(|it| format!("{}/f", it.trim_end_matches('/')));
        let (mode, owner, token, to_token) = Default::default();
        let (op, is_within) = match self.rng.random_range(0..4) {
            0 => (Op::Mkdir { path, mode, owner }, is_granted),
            1 => (Op::Create { path: &from, size: None, mode, owner }, is_granted),
            2 => (Op::Stat { path }, is_granted),
            _ => {
                let rename = Op::Rename { from: &from, to: &to, replace: true, token, to_token };
                (rename, is_granted && is_other_granted)
            }
        };
        let (here, there) = (partition_of(path), partition_of(other));
        let route = match self.rng.random_range(0..6) {
            0 => Route::One(there),
            1 if here != there && !op.is_read() => Route::two(here, there),
            _ => op.route(),
        };
        let request = match route {
            Route::One(partition) if op.is_read() => oracle::Request::Read(partition),
            _ => oracle::Request::Write(route.clone()),
        };
        self.submit(request, op, None, is_within).await
    }

    async fn log_a_read_of_anothers_volume(&mut self) -> Verdict {
        let (path, false) = self.directory() else { return Ok(()) };
        let partitions = Participants::distinct([self.granted[0], path].map(partition_of));
        self.submit(oracle::Request::ReadMany(partitions), Op::Stat { path }, None, false).await
    }

    /// In a volume that is granted, so that only the check of the session stands in the way.
    async fn use_the_victims_session(&mut self) -> Verdict {
        let Some(client) = self.victims_session().await else { return Ok(()) };
        if self.rng.random() {
            // If this were to work, the victim would find that its session had been cut short.
            _ = self.io.call(Vec::new(), move |_| Call::CloseSession(client)).await;
        }
        let op = Op::Mkdir { path: self.granted[0], mode: None, owner: None };
        let identity = Identity { client, seq: HIGH_SEQ };
        self.io.count("tenant_borrowed_session", 1);
        self.submit(oracle::Request::Write(op.route()), op, Some(identity), false).await
    }

    async fn victims_session(&self) -> Option<ClientId> {
        let victim = self.victim;
        self.io.env(move |env| env.sessions.get(&victim).copied()).await
    }

    async fn submit(
        &self,
        request: oracle::Request,
        op: Op<'_>,
        identity: Option<Identity>,
        is_allowed: bool,
    ) -> Verdict {
        let recorded = request.clone();
        let id = self.io.env(move |env| match is_allowed {
            true => env.oracle.history.on_request(recorded, env.now),
            false => env.oracle.history.on_forbidden_request(recorded, env.now),
        });
        let id = id.await;
        let bytes = codec::encode(&Command { id, op: &codec::encode(&op), plan: Plan::default() });
        let outcome = self.io.call(bytes, move |command| match (request, identity) {
            (oracle::Request::Read(partition), _) => Call::Read { partition, query: command },
            (oracle::Request::ReadMany(partitions), _) => {
                Call::ReadMany { partitions, query: command }
            }
            (oracle::Request::Write(route), None) => Call::Write { route, width: 1, command },
            (oracle::Request::Write(route), Some(identity)) => {
                Call::WriteAs { identity, floor: identity.seq, route, width: 1, command }
            }
        });
        let outcome = outcome.await;
        self.io.count("tenant_served", outcome.is_ok().into());
        self.io.count("tenant_denied", (outcome == Err(Failure::Denied)).into());
        let judge = move |env: &mut Env| {
            env.oracle.history.on_done(id, outcome.as_deref().map_err(|&it| it), env.now)
        };
        self.io.env(judge).await
    }

    async fn watch_a_volume(&mut self) -> Verdict {
        let ((path, is_granted), (other, _)) = (self.directory(), self.directory());
        let (here, there) = (partition_of(path), partition_of(other));
        let scope = pick(&mut self.rng, [Scope::One, Scope::One, Scope::Spread, |_| Scope::All]);
        let scope = scope(pick(&mut self.rng, [here, there]));
        let partition = pick(&mut self.rng, [here, there]);
        let is_own = scope == Scope::Spread(here) || (scope, partition) == (Scope::One(here), here);
        let is_allowed = is_granted && is_own;
        let (filter, until, lacking) = (path.as_bytes(), Position(u64::MAX), Vec::new());
        let question = feed::Question::Changes { scope, filter, after: None, until, lacking };
        let outcome = self.io.read(partition, &question.encode()).await;
        let is_right = if is_allowed { outcome != Err(Failure::Denied) } else { outcome.is_err() };
        require!(Authorization, is_right, "{question:?} of {partition} got {outcome:?}");
        self.io.count("tenant_watch_denied", (outcome == Err(Failure::Denied)).into());
        Ok(())
    }

    async fn give_an_order(&mut self) -> Verdict {
        let present = self.io.env(|env| env.oracle.log.membership().clone()).await;
        let node = *present.nodes.keys().choose(&mut self.rng).expect("a cluster has members");
        let order = match self.rng.random_range(0..4) {
            0 => Admin::Status,
            1 => Admin::Vouch,
            2 => Admin::AskReplica(Question::Checkpoint),
            _ => {
                let mut next = present;
                Arc::make_mut(&mut next).epoch.0 += 1;
                Admin::Reconfigure(next)
            }
        };
        let mut line = Line::open(&self.io, node).await;
        line.send(&Request::Admin { tag: Tag(0), order });
        let Some(response) = line.receive(PATIENCE).await else { return Ok(()) };
        let response = line::decode(&response);
        let is_denied = matches!(response, Response::Refused { why: Refusal::Denied, .. });
        require!(Authorization, is_denied, "a tenant's order got {response:?}");
        self.io.count("tenant_order_denied", 1);
        Ok(())
    }

    /// Claims to be the victim, attaches to its connection and raises its floor. Nothing that is
    /// meant for the victim may arrive here.
    async fn eavesdrop(&mut self) -> Verdict {
        let victim = self.victim;
        let found = self.io.env(move |env| {
            let own = env.connections.iter().filter(|(_, it)| it.client == victim);
            let (&conn, it) = own.choose(&mut env.rng)?;
            let batchers = env.oracle.log.membership().with_role(Role::Batcher);
            Some((batchers.choose(&mut env.rng)?, it.node, conn))
        });
        let Some((batcher, unbatcher, conn)) = found.await else { return Ok(()) };
        let mut line = Line::open(&self.io, batcher).await;
        line.send(&Request::ActFor { principal: principal_of(victim) });
        line.send(&Request::Attach { unbatcher, conn });
        if let Some(client) = self.victims_session().await {
            line.send(&Request::Renew { client, floor: HIGH_SEQ });
        }
        let heard = line.receive(PATIENCE).await;
        let heard = heard.as_deref().map(line::decode);
        require!(Authorization, heard.is_none(), "a tenant overheard {heard:?}");
        self.io.count("tenant_eavesdropped", 1);
        Ok(())
    }
}
