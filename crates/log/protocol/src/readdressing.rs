//! Addresses that an operator has changed in the configuration, and that the log does not know.
//!
//! A change of membership needs a leader, and there is none while the nodes cannot find each other. So
//! each node corrects the addresses in the memberships that it holds and passes on. The next change of
//! membership starts from those, and so logs them. No decision that nodes must share depends on an address.
//!
//! State hashes cover the zones, so no node corrects those by itself. The leader logs an edited zone.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{Member, Membership, NodeId};

/// A node's `address` and `http`.
pub type Addresses = [String; 2];

#[derive(Clone, Debug, Default)]
pub struct Readdressing {
    edits: Vec<Edit>,
    /// The old and the new zone of each first member whose zone has been edited.
    zones: BTreeMap<NodeId, [String; 2]>,
    /// Where the file has the first members.
    in_file: BTreeMap<NodeId, Addresses>,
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
        let zones = both.clone().map(|(id, old, new)| (id, [old, new].map(|it| it.zone.clone())));
        let edits = both.flat_map(|(member, old, new)| {
            [0, 1].map(|which| {
                let [old, new] = [old, new].map(|it| addresses_of(it)[which].clone());
                Edit { member, which, old, new }
            })
        });
        let in_file = now.nodes.iter().map(|(&id, it)| (id, addresses_of(it).map(String::clone)));
        Readdressing {
            edits: edits.filter(|edit| edit.old != edit.new).collect(),
            zones: zones.filter(|(_, [old, new])| old != new).collect(),
            in_file: in_file.collect(),
            listed,
        }
    }

    /// Corrects the `change` that follows `held`, as it comes out of the log. It may have been proposed
    /// before the file was edited, and this process may not have seen that edit. So a member stays where
    /// both `held` and the file have it, unless the change moves it.
    pub fn carry_over(&self, held: &Membership, change: Arc<Membership>) -> Arc<Membership> {
        if change.epoch.0.checked_sub(1) != Some(held.epoch.0) {
            return change;
        }
        let mut corrected = change.clone();
        for id in held.members_moved_by(&change).difference(&change.moved) {
            let now = addresses_of(&held.nodes[id]).map(String::clone);
            if self.in_file.get(id) == Some(&now) {
                let member = Arc::make_mut(&mut corrected).nodes.get_mut(id).expect("it stays");
                [member.address, member.http] = now;
            }
        }
        // No node would take a membership that gives two nodes one address.
        if corrected.check().is_ok() { corrected } else { change }
    }

    /// Gives each member whose zone has been edited, and that still has the old one, its new zone.
    pub fn edit_zones(&self, membership: &mut Membership) {
        for (id, [old, new]) in &self.zones {
            let member = membership.nodes.get_mut(id).filter(|it| it.zone == *old);
            member.into_iter().for_each(|it| it.zone.clone_from(new));
        }
    }

    /// Puts back the old zones of the edits that have yet to be logged. A node remembers its file in
    /// that form, so that those edits outlast a restart.
    pub fn without_edited_zones(&self, first: &Membership) -> Membership {
        let mut unedited = first.clone();
        for (id, [old, _]) in &self.zones {
            unedited.nodes.entry(*id).and_modify(|it| it.zone.clone_from(old));
        }
        unedited
    }

    /// Corrects the next membership that a node takes. An edit lapses once a membership no longer has
    /// the old address, so that the member can be moved back there.
    pub fn apply(&mut self, logged: Arc<Membership>) -> Arc<Membership> {
        self.edits.retain(|Edit { member, which, old, .. }| {
            logged.nodes.get(member).is_some_and(|it| addresses_of(it)[*which] == old)
        });
        self.zones.retain(|id, [old, _]| logged.nodes.get(id).is_some_and(|it| it.zone == *old));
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
