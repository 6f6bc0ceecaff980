//! Callers that work on the same group of volumes, and move on together.

use std::sync::{Arc, Mutex};

use gridlog_metadata::api::{Kind, Op, Outcome};

use crate::generator::Generator;
use crate::history::{OwnedOp, Reply};
use crate::model::{Circumstances, Namespace as Model};

const OPS_PER_GROUP: u32 = 400;
/// Each write of unknown outcome multiplies the orders that the judge may have to try.
const UNKNOWNS_PER_GROUP: u32 = 2;

pub struct Team {
    name: String,
    current: Mutex<Group>,
}

struct Group {
    seed: u64,
    name: Arc<str>,
    generator: Generator,
    /// Its directories, as far as the answers tell. They may come in another order than the writes.
    directories: Model,
    ops: u32,
    unknowns: u32,
}

impl Team {
    pub fn new(name: String, seed: u32) -> Team {
        Team { current: Mutex::new(Group::new(&name, seed.into())), name }
    }

    /// An operation, and the group that it is for.
    pub fn next_op(&self) -> (Arc<str>, OwnedOp) {
        let mut group = self.current.lock().unwrap();
        if group.ops == OPS_PER_GROUP || group.unknowns >= UNKNOWNS_PER_GROUP {
            *group = Group::new(&self.name, group.seed + 1);
        }
        group.ops += 1;
        (group.name.clone(), group.generator.next_op())
    }

    pub fn directories(&self) -> Model {
        self.current.lock().unwrap().directories.clone()
    }

    pub fn learn(&self, of_group: &str, op: &OwnedOp, reply: &Reply) {
        let mut group = self.current.lock().unwrap();
        match reply {
            _ if *group.name != *of_group => {}
            Reply::Answered(outcome) => group.learn(op.get(), outcome),
            Reply::Unknown(_) => group.unknowns += 1,
            Reply::Refused(_) => {}
        }
    }
}

impl Group {
    fn new(team: &str, seed: u64) -> Group {
        let name: Arc<str> = format!("{team}-{seed:x}-").into();
        Group {
            seed,
            generator: Generator::new(&name, seed).with_compounds(),
            name,
            directories: Model::default(),
            ops: 0,
            unknowns: 0,
        }
    }

    fn learn(&mut self, op: Op<'_>, outcome: &Outcome) {
        self.generator.learn(op, outcome);
        let op = match (op.general(), outcome) {
            (Op::Make { path, kind: Kind::Directory, .. }, Ok(_)) => {
                Op::Mkdir { path, mode: None, owner: None }
            }
            (Op::Move { from, to, replace, .. }, Ok(_)) => {
                Op::Rename { from, to, replace, token: None, to_token: None }
            }
            (Op::Remove { path, .. }, Ok(_)) => Op::Delete { path, if_version: None, token: None },
            (Op::MakeAll { .. }, Ok(_)) => op,
            (Op::RemoveAll { path, .. }, Ok(_)) => {
                Op::RemoveAll { path, guard: Default::default(), is_permanent: true }
            }
            _ => return,
        };
        let at = Circumstances { number: 0, log_ms: 0, wall_ms: 0, has_free_memory: true };
        _ = self.directories.execute(op, at);
    }
}
