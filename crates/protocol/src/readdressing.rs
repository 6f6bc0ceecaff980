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
    /// For each first member, what the file used to say, and what it says now.
    edits: Vec<(NodeId, String, String)>,
    /// Where these members are, whatever the log says.
    listed: BTreeMap<String, Addresses>,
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
        let pairs = both.flat_map(|(id, old, new)| {
            [(id, &old.address, &new.address), (id, &old.http, &new.http)]
        });
        let edits = pairs.filter(|(_, old, new)| old != new);
        Readdressing {
            edits: edits.map(|(id, old, new)| (id, old.clone(), new.clone())).collect(),
            listed,
        }
    }

    /// Corrects the next membership that a node takes. An edit lapses once a membership no longer has
    /// the old address, so that the member can be moved back there.
    pub fn apply(&mut self, logged: Arc<Membership>) -> Arc<Membership> {
        let is_at = |member: &Member, old: &String| member.address == *old || member.http == *old;
        self.edits.retain(|(id, old, _)| logged.nodes.get(id).is_some_and(|it| is_at(it, old)));
        if self.edits.is_empty() && self.listed.is_empty() {
            return logged;
        }
        let mut corrected = Membership::clone(&logged);
        for (id, member) in &mut corrected.nodes {
            for address in [&mut member.address, &mut member.http] {
                if let Some((.., new)) =
                    self.edits.iter().find(|it| (&it.0, &it.1) == (id, address))
                {
                    address.clone_from(new);
                }
            }
            if let Some(listed) = self.listed.get(&member.name) {
                [member.address, member.http] = listed.clone();
            }
        }
        Arc::new(corrected)
    }
}
