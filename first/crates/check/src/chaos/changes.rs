//! Random changes of membership. A few in a row replace a node or reshape the grid.

use std::io;

use gridlog_cluster::Ports;
use gridlog_protocol::{Epoch, Member, Membership, NodeId, Role};
use rand::Rng;
use rand::seq::IteratorRandom;

/// The next membership, and what it changes in words. No kind of node gets fewer than in `first`.
pub fn next(
    first: &Membership,
    now: &Membership,
    ports: &mut Ports,
    rng: &mut impl Rng,
) -> io::Result<(Membership, String)> {
    let mut next = Membership { epoch: Epoch(now.epoch.0 + 1), ..now.clone() };
    let is_unseated = |&node: &NodeId| now.grid.column_of(node).is_none();
    let spares: Vec<_> = now.with_role(Role::Acceptor).filter(is_unseated).collect();
    let count = |of: &Membership, like: &Member| {
        of.nodes.values().filter(|it| (&it.roles, it.shard) == (&like.roles, like.shard)).count()
    };
    let extra = now.nodes.iter().filter(|(_, member)| count(now, member) > count(first, member));
    let extra = extra.map(|(&node, _)| node).filter(is_unseated).choose(rng);
    let (rows, columns) = (now.grid.rows(), now.grid.columns.len());
    let what = match (rng.random_range(0..10), spares.last(), extra) {
        (0..4, ..) if spares.len() >= rows => {
            next.grid.columns.push(spares[..rows].to_vec());
            "add a column".into()
        }
        (0..2, ..) if columns > 1 => {
            next.grid.columns.remove(rng.random_range(0..columns));
            "remove a column".into()
        }
        (0..6, Some(&spare), _) => {
            let column = &mut next.grid.columns[rng.random_range(0..columns)];
            let old = std::mem::replace(&mut column[rng.random_range(0..rows)], spare);
            format!("seat {} in place of {}", now.name_of(spare), now.name_of(old))
        }
        (4..9, _, Some(node)) => {
            next.nodes.remove(&node);
            format!("remove {}", now.name_of(node))
        }
        (choice @ 0..4, ..) => {
            let column = now.grid.columns[0].iter().take(if choice == 0 { rows } else { 1 });
            let names = column.map(|like| add(&mut next, &now.nodes[like], ports));
            format!("add {}", names.collect::<io::Result<Vec<_>>>()?.join(", "))
        }
        _ => {
            let like = now.nodes.values().choose(rng).expect("a membership is never empty");
            format!("add {}", add(&mut next, like, ports)?)
        }
    };
    Ok((next, what))
}

/// Adds a node with the roles and the shard of `like`, and returns its name.
fn add(to: &mut Membership, like: &Member, ports: &mut Ports) -> io::Result<String> {
    let id = to.next_id;
    let kind = like.name.split('-').next().unwrap_or_default();
    let (name, address, http) = (format!("{kind}-new{id}"), ports.take()?, ports.take()?);
    to.nodes.insert(id, Member { name: name.clone(), address, http, ..like.clone() });
    to.next_id = NodeId(id.0 + 1);
    Ok(name)
}
