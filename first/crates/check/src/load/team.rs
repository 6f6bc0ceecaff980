//! Callers that work on the same group of volumes, and move on together.

use std::sync::{Arc, Mutex};

use crate::generator::Generator;
use crate::history::{OwnedOp, Reply};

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

    pub fn learn(&self, of_group: &str, op: &OwnedOp, reply: &Reply) {
        let mut group = self.current.lock().unwrap();
        match reply {
            _ if *group.name != *of_group => {}
            Reply::Answered(outcome) => group.generator.learn(op.get(), outcome),
            Reply::Unknown(_) => group.unknowns += 1,
            Reply::Refused(_) => {}
        }
    }
}

impl Group {
    fn new(team: &str, seed: u64) -> Group {
        let name: Arc<str> = format!("{team}-{seed:x}-").into();
        Group { seed, generator: Generator::new(&name, seed), name, ops: 0, unknowns: 0 }
    }
}
