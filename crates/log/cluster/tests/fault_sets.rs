//! No host or zone comes to hold every copy of a write, unless `init` or a guard has said so.
//!
//! The tests know where each machine really is from its name, `ZONE-NUMBER`. They never ask the
//! membership's labels or its fault sets.

use std::collections::BTreeSet;

use gridlog_cluster::{Layout, LayoutError, Loss, Tolerance, Weakening, bad_disks, edit, hosts};
use gridlog_protocol::membership::Repair;
use gridlog_protocol::{Member, Membership, NodeId, Role, ShardId};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

const ZONES: [&str; 4] = ["a", "b", "c", "d"];

/// What `init` makes of so many hosts in each zone.
fn init(layout: &Layout, sizes: &[usize], names_zones: bool) -> Result<Membership, LayoutError> {
    let line = |zone, number| format!("{zone}-{number} {}\n", if names_zones { zone } else { "" });
    let zones = ZONES.into_iter().zip(sizes);
    let lines = zones.flat_map(|(zone, &size)| (0..size).map(move |number| line(zone, number)));
    let config = layout.config_on(&hosts::parse(&String::from_iter(lines)).unwrap(), 7400)?;
    Ok(Membership::clone(&config.first))
}

fn layout(grid: &str, replicas: Option<u16>) -> Layout {
    Layout { grid: grid.parse().ok(), replicas, ..Layout::default() }
}

fn every_layout() -> Vec<Membership> {
    let sizes: [&[usize]; 14] = [
        &[2],
        &[3],
        &[4],
        &[6],
        &[1, 1],
        &[2, 1],
        &[1, 3],
        &[2, 2],
        &[3, 3],
        &[1, 1, 1],
        &[3, 1, 1],
        &[2, 2, 2],
        &[3, 3, 3],
        &[2, 2, 2, 2],
    ];
    let mut all = Vec::new();
    for grid in ["3x1", "3x2", "2x2", "5x1", "6x2"] {
        for replicas in [None, Some(2), Some(3), Some(4), Some(5), Some(6)] {
            for (shards, spares) in [(1, 0), (3, 0), (1, 1), (3, 1)] {
                let (shards, spares) = (Some(shards), Some(spares));
                let layout = Layout { shards, spares, ..layout(grid, replicas) };
                let both = |sizes| [false, true].map(|named| init(&layout, sizes, named));
                all.extend(sizes.into_iter().flat_map(both).flatten());
            }
        }
    }
    all
}

fn has_zones(membership: &Membership) -> bool {
    membership.nodes.values().any(|it| !it.zone.is_empty())
}

/// Each host, and each zone if any is named, as the beginning of its nodes' addresses.
fn places(membership: &Membership) -> BTreeSet<String> {
    let hosts = membership.nodes.values().map(|it| format!("{}:", it.host()));
    hosts.chain(ZONES.map(String::from).into_iter().filter(|_| has_zones(membership))).collect()
}

fn is_in(membership: &Membership, place: &str, node: NodeId) -> bool {
    membership.nodes[&node].address.starts_with(place)
}

/// Whether a write can be acknowledged, or trimmed from the log, with no copy outside `place`.
fn can_lose_data(membership: &Membership, place: &str) -> bool {
    let is_here = |node| is_in(membership, place, node);
    membership.grid.is_write_quorum(is_here)
        || membership.copy_rules().values().any(|rule| rule.saved_by_enough(is_here))
}

/// Checks `now` against what `init` said of the `first` membership.
#[track_caller]
fn assert_is_as_safe_as_said(first: &Tolerance, now: &Membership) {
    for place in places(now) {
        let said = if place.ends_with(':') { &first.host } else { first.zone.as_ref().unwrap() };
        let is_safe = matches!(said.0, Loss::Data(_)) || !can_lose_data(now, &place);
        assert!(is_safe, "{place} can lose data, though `init` said {said:?}: {now:#?}");
    }
}

#[test]
fn no_layout_of_init_loses_data_with_one_host_or_zone_unless_it_says_so() {
    let all = every_layout();
    assert!(all.len() > 2500);
    for first in all {
        assert_is_as_safe_as_said(&Tolerance::of(&first), &first);
        for place in places(&first) {
            let is_here = |node| is_in(&first, &place, node);
            let has_a_shard =
                first.shards().into_iter().any(|it| first.replicas_of(it).all(is_here));
            let is_plain_to_see = has_a_shard || first.grid.is_write_quorum(is_here);
            assert_eq!(can_lose_data(&first, &place), is_plain_to_see, "{place} of {first:#?}");
        }
    }
}

/// A repair that the healer's rule of placing allows, whichever nodes are absent.
fn any_repair(now: &Membership, rng: &mut SmallRng) -> Option<Repair> {
    let sets = now.fault_sets();
    let spare_for = |old, column: &[NodeId], rng: &mut SmallRng| {
        edit::spares(now).filter(|&it| sets.may_replace(it, old, column)).choose(rng)
    };
    let columns = now.grid.columns.iter();
    match rng.random_range(0..4) {
        0 => {
            let column = columns.choose(rng)?;
            let old = *column.iter().choose(rng)?;
            Some(Repair::PassSeat { old, spare: spare_for(old, column, rng)? })
        }
        1 if now.is_shrunk() => {
            let places = columns.zip(&now.healing.unseated);
            let third = |(column, &old): (&Vec<_>, _)| {
                edit::spares(now).filter(|&it| sets.may_grow(it, old, column)).choose(rng)
            };
            let spares: Option<Vec<_>> = places.map(third).collect();
            spares.filter(|it| BTreeSet::from_iter(it).len() == it.len()).map(Repair::Grow)
        }
        1 if (now.grid.rows(), now.grid.write_quorum) == (3, 2) => {
            Some(Repair::Shrink(columns.map(|it| it[rng.random_range(0..3)]).collect()))
        }
        2 if now.replacements().count() == 0 => {
            let old = now.with_role(Role::Replica).choose(rng)?;
            let group = Vec::from_iter(now.replicas_of(now.nodes[&old].shard?));
            let blanks = now.nodes.keys().copied().filter(|it| now.nodes[it].is_blank());
            let spare = blanks.filter(|&it| sets.may_replace(it, old, &group)).choose(rng)?;
            Some(Repair::Rebuild { old, spare })
        }
        _ => now.replacements().next().map(|(old, _)| Repair::Remove(old)),
    }
}

/// An operator adds, moves, replaces or removes a node, and may leave out its zone.
fn any_order(now: &Membership, rng: &mut SmallRng) -> Option<Membership> {
    let (mut next, zone) = (now.clone(), ZONES.into_iter().choose(rng)?);
    let (&old, like) = now.nodes.iter().choose(rng)?;
    let host = format!("{zone}-{}", rng.random_range(0..4));
    let label = if has_zones(now) && rng.random_bool(0.7) { zone } else { "" };
    let new = newcomer(now, like, &host, label);
    match rng.random_range(0..4) {
        0 => drop(edit::add(&mut next, new)),
        1 => {
            next.next_id.0 += 1;
            next.nodes.insert(old, Member { name: like.name.clone(), ..new });
        }
        2 => return Some(replaced(now, &like.name, &host, label)),
        _ => drop(next.nodes.remove(&old)),
    }
    next.check().is_ok().then_some(next)
}

fn newcomer(now: &Membership, like: &Member, host: &str, zone: &str) -> Member {
    let (name, port) = (format!("new-{}", now.next_id), 10_000 + 2 * now.next_id.0);
    let (address, http) = (format!("{host}:{port}"), format!("{host}:{}", port + 1));
    Member { name, address, http, zone: zone.into(), ..like.clone() }
}

fn replaced(now: &Membership, name: &str, host: &str, zone: &str) -> Membership {
    let (old, mut next) = (now.id_of(name).unwrap(), now.clone());
    let new = edit::add(&mut next, newcomer(now, &now.nodes[&old], host, zone));
    edit::pass_seat(&mut next, old, new).unwrap();
    edit::retire(&mut next, old, new).unwrap();
    next
}

#[test]
fn neither_repairs_nor_unforced_orders_let_one_host_or_zone_lose_data() {
    let mut made = [0, 0];
    for (seed, mut now) in (0..).zip(every_layout()).step_by(3) {
        let (mut rng, said) = (SmallRng::seed_from_u64(seed), Tolerance::of(&now));
        for step in 0..40 {
            let next = match step % 2 {
                0 => any_repair(&now, &mut rng).map(|it| it.after(&now)),
                _ => any_order(&now, &mut rng).filter(|it| Weakening::between(&now, it).is_none()),
            };
            if let Some(mut next) = next {
                next.carry_unseated(&now);
                assert_is_as_safe_as_said(&said, &next);
                (now, made[step % 2]) = (next, made[step % 2] + 1);
            }
        }
    }
    assert!(made.iter().all(|&count| count > 2000), "{made:?}");
}

fn host_of(membership: &Membership, name: &str) -> String {
    membership.nodes[&membership.id_of(name).unwrap()].host().into()
}

#[track_caller]
fn assert_concentrates(before: &Membership, after: &Membership, place: &str) {
    let found = Weakening::between(before, after);
    assert!(matches!(&found, Some(Weakening::Concentration(it)) if it.name == place), "{found:?}");
}

#[test]
fn a_node_is_in_the_zone_of_its_host_whatever_its_label() {
    let first = init(&layout("3x1", None), &[2, 2, 2], true).unwrap();
    let beside = ["a-0", "a-1"].into_iter().find(|&it| it != host_of(&first, "acceptor-0-0"));
    for label in ["", "a", "c"] {
        assert_concentrates(&first, &replaced(&first, "acceptor-0-2", beside.unwrap(), label), "a");
    }
}

#[test]
fn a_new_shard_in_one_zone_is_refused_though_a_replica_names_no_zone() {
    let first = init(&Layout::default(), &[3, 3, 3], true).unwrap();
    for unlabelled in ["a-2", "a-9"] {
        let mut next = first.clone();
        let like = &first.nodes[&first.id_of("replica-0-0").unwrap()];
        for (host, zone) in [("a-0", "a"), ("a-1", "a"), (unlabelled, "")] {
            let member = Member { shard: Some(ShardId(1)), ..newcomer(&next, like, host, zone) };
            edit::add(&mut next, member);
        }
        assert_concentrates(&first, &next, "a");
    }
}

#[test]
fn one_host_with_a_write_quorum_does_not_excuse_a_second() {
    let first = init(&layout("3x2", None), &[6], false).unwrap();
    let [one, other] = ["acceptor-0-0", "acceptor-1-0"].map(|it| host_of(&first, it));
    let forced = replaced(&first, "acceptor-0-1", &one, "");
    assert_concentrates(&forced, &replaced(&forced, "acceptor-1-1", &other, ""), &other);
}

#[test]
fn the_guards_hold_while_the_grid_is_shrunk() {
    let first = init(&Layout::default(), &[1, 1, 1], true).unwrap();
    let unseated = first.id_of("acceptor-0-0").unwrap();
    let shrunk = Repair::Shrink(vec![unseated]).after(&first);
    for name in ["leader-0", "replica-0-0"] {
        let next = Repair::Remove(first.id_of(name).unwrap()).after(&shrunk);
        assert!(Weakening::between(&shrunk, &next).is_some(), "{name}");
    }
    let mut moved = shrunk.clone();
    moved.nodes.insert(unseated, newcomer(&shrunk, &shrunk.nodes[&unseated], "b-0", "b"));
    assert_concentrates(&shrunk, &moved, "b-0");
}

#[test]
fn zones_can_be_named_node_by_node_without_force() {
    for sizes in [[1, 1, 1], [4, 4, 4]] {
        let mut now = init(&Layout::default(), &sizes, true).unwrap();
        now.nodes.values_mut().for_each(|it| it.zone.clear());
        for id in now.nodes.clone().into_keys() {
            let before = now.clone();
            now.nodes.entry(id).and_modify(|it| it.zone = it.address[..1].into());
            assert_eq!(Weakening::between(&before, &now), None);
        }
    }
}

#[test]
fn a_hosts_file_in_which_a_server_lacks_its_zone_is_refused_by_its_line() {
    assert!(hosts::parse("a\nb east\nc west").unwrap_err().starts_with("line 1: a has no zone"));
    assert!(hosts::parse("a east\n\nb replica").unwrap_err().starts_with("line 3: b has no zone"));
    assert!(hosts::parse("a east\nb sidecar").is_ok());
}

#[test]
fn the_second_of_two_hosts_or_zones_can_be_lost() {
    for (sizes, second) in [(&[2][..], "a-1"), (&[1, 1], "b"), (&[3, 3], "b")] {
        let layout = Layout { shards: Some(2), ..Layout::default() };
        let first = init(&layout, sizes, sizes.len() > 1).unwrap();
        let down = first.nodes.keys().copied().filter(|&it| is_in(&first, second, it));
        assert_eq!(Loss::of(&first, &down.collect()), Loss::Nothing);
    }
}

#[test]
fn a_layout_in_zones_tolerates_as_many_bad_replicas_as_bad_acceptors() {
    for (grid, quorum) in [("3x1", 2), ("5x1", 3), ("6x2", 4)] {
        for sizes in [[1, 1, 1], [2, 2, 2]] {
            let first = init(&layout(grid, None), &sizes, true).unwrap();
            assert_eq!(first.copies_to_trim(ShardId(0)), quorum);
            assert_eq!(Tolerance::of(&first).zone.unwrap().0, Loss::Nothing);
        }
    }
}

#[test]
fn more_copies_than_the_write_quorum_are_kept_or_refused() {
    let with = |replicas| Layout { copies: Some(4), ..layout("3x1", replicas) }.membership();
    for replicas in [None, Some(4), Some(5)] {
        assert!(bad_disks(&with(replicas).unwrap()).ends_with("and 3 in each shard."));
    }
    assert_eq!(with(Some(3)), Err(LayoutError::TooFewForCopies(4)));
}

#[test]
fn no_host_or_zone_gets_every_node_of_a_role_or_most_of_a_shard_without_force() {
    for (sizes, names_zones) in [(&[6][..], false), (&[2, 2, 2], true)] {
        let first =
            init(&Layout { leaders: Some(2), ..layout("3x1", None) }, sizes, names_zones).unwrap();
        for [kept, old] in [["leader-0", "leader-1"], ["replica-0-0", "replica-0-1"]] {
            let host = host_of(&first, kept);
            let zone = if names_zones { &host[..1] } else { "" };
            let beside = if names_zones { format!("{zone}-9") } else { host.clone() };
            let found = Weakening::between(&first, &replaced(&first, old, &beside, zone));
            assert!(found.is_some_and(|it| it.to_string().contains("would stop")), "{old}");
            let zone = &first.nodes[&first.id_of(old).unwrap()].zone;
            let in_place = replaced(&first, old, &host_of(&first, old), zone);
            assert_eq!(Weakening::between(&first, &in_place), None);
        }
    }
}

#[test]
fn a_replica_and_its_successor_count_as_one_when_another_is_removed() {
    let first = init(&Layout { spares: Some(1), ..Layout::default() }, &[4], false).unwrap();
    let [old, other, spare] =
        ["replica-0-0", "replica-0-1", "spare-0"].map(|it| first.id_of(it).unwrap());
    let now = Repair::Rebuild { old, spare }.after(&first);
    for (node, is_refused) in [(other, true), (old, false), (spare, false)] {
        let next = Repair::Remove(node).after(&now);
        assert_eq!(Weakening::between(&now, &next).is_some(), is_refused, "{}", now.name_of(node));
    }
}
