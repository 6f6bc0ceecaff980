//! What a write does that follows a lease, and has not found the file at its path.
//!
//! It asks the volume's holders for the file, as of one position, so that no rename or transfer can
//! hide it. The home partition's part says who the holders were there. The write is then sent to the new path.

use gridlog_metadata::api::{
    Answer, HeldLease, LeaseAction, Op, Reply, decode_command, decode_reply, partition_of,
    volume_of,
};
use gridlog_protocol::{Participants, codec};

use super::tasks::Task;
use super::{Operation, op_of};
use crate::{Call, decode_parts};

impl Operation {
    pub(super) fn on_moved(&mut self) {
        self.tasks.push_back(Task::FindLease([partition_of(op_of(&self.command).path())].into()));
    }

    pub(super) fn ask_for_lease(&mut self, partitions: Participants) -> Call<'_> {
        let op = op_of(&self.command);
        let lease = op.held_lease().unwrap_or(HeldLease { token: HeldLease::LOST_TOKEN, id: None });
        self.request =
            codec::encode(&Op::FindLease { path: &format!("/{}", volume_of(op.path())), lease });
        Call::ReadMany { partitions, query: &self.request }
    }

    pub(super) fn on_lease_parts(&mut self, asked: &Participants, parts: &[u8]) {
        let mut needed = Participants::from([asked[0]]);
        for part in decode_parts(parts).into_iter().flatten() {
            match decode_reply(part) {
                Ok(Reply::Ok(Answer::Located { path: Some(path), .. })) => {
                    return self.aim_at(Some(&path));
                }
                Ok(Reply::Ok(Answer::Located { holders, .. })) => {
                    holders.into_iter().for_each(|it| needed.add(it))
                }
                _ => {}
            }
        }
        match needed.iter().all(|holder| asked.contains(holder)) {
            true => self.aim_at(None),
            false => self.tasks.push_back(Task::FindLease(needed)),
        }
    }

    /// Without a path, the next attempt is one that answers `lease_lost`. A numbered write needs that
    /// answer stored, or a late copy of an earlier attempt could still run.
    fn aim_at(&mut self, path: Option<&str>) {
        let (op, options) = decode_command(&self.command).expect("a partition has decoded it");
        let mut command = codec::encode(&match (op, path) {
            (Op::UpdateHeld { fields, guard, .. }, Some(path)) => {
                Op::UpdateHeld { path, fields, guard }
            }
            (Op::LeaseHeld { if_id, action, .. }, Some(path)) => {
                Op::LeaseHeld { path, if_id, action }
            }
            _ => {
                let action = LeaseAction::Release { token: HeldLease::LOST_TOKEN };
                Op::LeaseHeld { path: op.path(), if_id: None, action }
            }
        });
        options.append_to(&mut command);
        (self.command, self.own_routes) = (command, None);
    }
}
