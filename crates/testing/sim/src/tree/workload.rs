//! What the clients of a tree ask for, and what they make of the answers.

use gridlog_check::generator::Informed;
use gridlog_check::history::OwnedOp;
use gridlog_client::Failure;
use gridlog_client::routing::RouteCache;
use gridlog_metadata::api::{Op, Outcome};
use rand::Rng;

use super::revivals;
use crate::env::Env;
use crate::oracle::{Caller, OperationId, Violation};
use crate::scenario::pick;

/// Below this many entries, clients mostly fill the tree, so that there is soon something to split.
const FEW_ENTRIES: usize = 15;
/// So little that a cache keeps next to nothing.
const TINY_CACHE_BYTES: usize = 600;

pub struct Workload(Informed);

impl Workload {
    pub fn new(env: &mut Env) -> Workload {
        let tree = env.tree();
        let writes = Informed::new(tree.group.prefix, env.rng.random(), tree.sets_quotas);
        Workload(if tree.has_compounds() { writes.with_compounds() } else { writes })
    }

    pub fn next(&mut self, env: &mut Env) -> OperationId {
        loop {
            let op = self.filling(env).or_else(|| revivals::next(env));
            let op = op.unwrap_or_else(|| self.0.next(&env.oracle.tree_mut().sketch));
            let is_allowed = !env.tree().is_tenant || op.get().path() != "/";
            if is_allowed && let Some(id) = env.oracle.tree_mut().add(op) {
                return id;
            }
        }
    }

    fn filling(&mut self, env: &mut Env) -> Option<OwnedOp> {
        let [first, second, _] = env.tree().group.volumes;
        let sketch = &env.oracle.tree_mut().sketch;
        if sketch.paths().count() >= FEW_ENTRIES || env.rng.random_bool(0.3) {
            return None;
        }
        let (path, owner) =
            (pick(&mut env.rng, [first, second]), Some(env.rng.random_range(0..99)));
        match sketch.stat(path, 0) {
            Ok(_) => self.0.next_import(sketch),
            Err(_) => Some(Op::Mkdir { path, mode: None, owner }.into()),
        }
    }

    pub fn learn(&mut self, op: Op<'_>, outcome: &Outcome) {
        self.0.learn(op, outcome);
    }
}

pub fn draw_cache(env: &mut Env) -> RouteCache {
    match env.rng.random_bool(0.2) {
        true => RouteCache::with_capacity(TINY_CACHE_BYTES),
        false => RouteCache::default(),
    }
}

pub fn invoke(id: OperationId, env: &mut Env) -> (Caller, OwnedOp) {
    let op = env.oracle.tree_mut().op(id);
    env.trace(format_args!("CALL #{id} {op:?}"));
    (env.oracle.on_invoked(id), op)
}

/// Tells the oracle how a call has ended, and returns the outcome if there is one.
pub fn finish(
    caller: Caller,
    result: Result<&[u8], Failure>,
    env: &mut Env,
) -> Result<Option<Outcome>, Violation> {
    let outcome = env.oracle.on_returned(caller, result)?;
    env.trace(format_args!("DONE #{}: {outcome:?} {:?}", caller.id, result.err()));
    env.count("client_answered", outcome.is_some().into());
    Ok(outcome)
}

pub fn count_redirects(cache: &RouteCache, env: &mut Env) {
    for (kind, _) in cache.counts().redirected.into_iter().filter(|&(_, times)| times > 0) {
        env.oracle.tree_mut().reach(format!("redirect {kind}"));
    }
}
