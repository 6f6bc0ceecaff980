//! Addresses that an operator has changed in the configuration, and that the log does not know.
//!
//! A change of membership needs a leader, and there is none while the nodes cannot find each other. So
//! each node corrects the addresses in the memberships that it holds and passes on. The next change of
//! membership starts from those, and so logs them. No decision that nodes must share depends on an address.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{Member, Membership, NodeId};

/// A node's `address` and `http`.
pub type Addresses = [String; 2];

#[derive(Clone, Debug, Default)]
pub struct Readdressing {
    edits: Vec<Edit>,
    /// Where these members are, whatever the log says.
    listed: BTreeMap<String, Addresses>,
}

/// What the file used to say of one address of a first member, and what it says now.
#[derive(Clone, Debug)]
struct Edit {
    member: NodeId,
    /// Its index in [`Addresses`]. The old value of one may be the new value of the other.
    which: usize,
    old: String,
    new: String,
}

fn addresses_of(member: &Member) -> [&String; 2] {
    [&member.address, &member.http]
}

impl Readdressing {
    /// `before` and `now` are the first membership, as the file had it at the node's last start and as
    /// it has it now. Only an edit counts, so that an old file cannot undo a `member move`.
    pub fn new(
        before: &Membership,
        now: &Membership,
        listed: BTreeMap<String, Addresses>,
    ) -> Readdressing {
        let both =
            before.nodes.iter().filter_map(|(&id, old)| Some((id, old, now.nodes.get(&id)?)));
        let edits = both.flat_map(|(member, old, new)| {
            [0, 1].map(|which| {
                let [old, new] = [old, new].map(|it| addresses_of(it)[which].clone());
                Edit { member, which, old, new }
            })
        });
        Readdressing { edits: edits.filter(|edit| edit.old != edit.new).collect(), listed }
    }

    /// Corrects the next membership that a node takes. An edit lapses once a membership no longer has
    /// the old address, so that the member can be moved back there.
    pub fn apply(&mut self, logged: Arc<Membership>) -> Arc<Membership> {
        self.edits.retain(|Edit { member, which, old, .. }| {
            logged.nodes.get(member).is_some_and(|it| addresses_of(it)[*which] == old)
        });
        if self.edits.is_empty() && self.listed.is_empty() {
            return logged;
        }
        let mut corrected = Membership::clone(&logged);
        for (id, member) in &mut corrected.nodes {
            for edit in self.edits.iter().filter(|edit| edit.member == *id) {
                [&mut member.address, &mut member.http][edit.which].clone_from(&edit.new);
            }
            if let Some(listed) = self.listed.get(&member.name) {
                [member.address, member.http] = listed.clone();
            }
        }
        Arc::new(corrected)
    }
}
