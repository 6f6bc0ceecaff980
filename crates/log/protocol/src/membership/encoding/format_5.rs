//! How format 5 lays out the aliases of hosts and the flags of replicas.
//!
//! Clients of format 4 had to read it, and would fail on a further field. So each alias and flag is one more
//! entry of `former_names`, as `ALIAS=HOST` or `FLAG@NODE`. No command or file gives a node such a name.

use std::borrow::Cow;

use crate::{Membership, NodeId};

pub fn with_additions_as_names(membership: &Membership) -> Cow<'_, Membership> {
    let mut packed = Cow::Borrowed(membership);
    for (alias, host) in &membership.aliases {
        packed.to_mut().former_names.insert(format!("{alias}={host}"));
    }
    for (flag, node) in &membership.flags {
        packed.to_mut().former_names.insert(format!("{flag}@{node}"));
    }
    packed
}

pub fn take_additions_from_names(Membership { former_names, aliases, flags, .. }: &mut Membership) {
    let pairs = former_names.iter().filter_map(|name| name.split_once('='));
    aliases.extend(pairs.map(|(alias, host)| (alias.into(), host.into())));
    let pairs = former_names.iter().filter_map(|name| name.split_once('@'));
    flags.extend(
        pairs.filter_map(|(flag, id)| Some((flag.parse().ok()?, NodeId(id.parse().ok()?)))),
    );
    former_names.retain(|name| !name.contains(['=', '@']));
}
