use std::collections::BTreeMap;

use rand::prelude::*;

use super::*;

type Map = BTreeMap<Vec<u8>, Vec<u8>>;

/// Few letters, so that names share prefixes and are prefixes of one another.
fn random_name(rng: &mut StdRng) -> Vec<u8> {
    let length = if rng.random_ratio(1, 50) { 255 } else { rng.random_range(1..12) };
    (0..length).map(|_| rng.random_range(b'a'..=b'd')).collect()
}

fn random_value(rng: &mut StdRng) -> Vec<u8> {
    (0..rng.random_range(0..80)).map(|_| rng.random()).collect()
}

fn entries_after(tree: &Tree, after: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut entries = Vec::new();
    let _ = tree.scan::<()>(after, &mut |name, value| {
        entries.push((name.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    });
    entries
}

fn assert_same(tree: &Tree, map: &Map) {
    assert!(entries_after(tree, b"").into_iter().eq(map.clone()));
    for (name, value) in map {
        assert_eq!(tree.get(name), Some(&value[..]));
    }
    assert_eq!(tree.is_empty(), map.is_empty());
}

/// Checks that every node but the root is well filled, and returns the height.
fn balanced_height(tree: &Tree) -> usize {
    let Tree::Branch(branch) = tree else { return 1 };
    assert_eq!(branch.separators.len() + 1, branch.children.len());
    let height = balanced_height(&branch.children[0]);
    for child in &branch.children {
        assert!((MIN_FANOUT..=MAX_FANOUT).contains(&child.fanout()));
        assert_eq!(balanced_height(child), height);
    }
    height + 1
}

#[test]
fn agrees_with_a_btree_map_while_growing_and_shrinking_and_leaves_clones_alone() {
    let rng = &mut StdRng::seed_from_u64(1);
    let (mut tree, mut map) = (Tree::default(), Map::new());
    let mut clones = Vec::new();
    let mut tallest = 0;
    for step in 0..90_000 {
        let name = random_name(rng);
        assert_eq!(tree.get(&name), map.get(&name).map(Vec::as_slice));
        if rng.random_bool(if step < 30_000 { 0.9 } else { 0.2 }) {
            let value = random_value(rng);
            tree.put(&name, &value);
            map.insert(name, value);
        } else {
            let name = map.range(name.clone()..).next().map_or(name, |(next, _)| next.clone());
            tree.remove(&name);
            map.remove(&name);
        }
        if step % 5000 == 0 {
            tallest = tallest.max(balanced_height(&tree));
            clones.push((tree.clone(), map.clone()));
        }
    }
    assert!(tallest >= 3 && balanced_height(&tree) < tallest);
    clones.push((tree, map));
    clones.iter().for_each(|(tree, map)| assert_same(tree, map));
}

#[test]
fn a_scan_starts_after_any_name_present_or_not() {
    let rng = &mut StdRng::seed_from_u64(2);
    let map: Map = (0..1000).map(|_| (random_name(rng), random_value(rng))).collect();
    let mut tree = Tree::default();
    map.iter().for_each(|(name, value)| tree.put(name, value));
    for _ in 0..500 {
        let after = random_name(rng);
        let expected = map.clone().into_iter().filter(|(name, _)| *name > after);
        assert!(entries_after(&tree, &after).into_iter().eq(expected));
    }
}

#[test]
fn a_built_tree_of_any_size_can_be_read_and_emptied_from_its_thin_end() {
    let mut builder = TreeBuilder::default();
    for count in [0u32, 1, 48, 49, 96, 97, 48 * 64 + 1, 48 * 65 + 1, 200_000] {
        let map: Map = (0..count).map(|n| (n.to_be_bytes().to_vec(), vec![n as u8])).collect();
        map.iter().for_each(|(name, value)| builder.push(name, value).unwrap());
        let mut tree = builder.finish();
        assert_same(&tree, &map);
        map.keys().rev().for_each(|name| tree.remove(name));
        assert!(tree.is_empty());
    }
}

#[test]
fn the_builder_refuses_names_out_of_order() {
    let mut builder = TreeBuilder::default();
    assert_eq!(builder.push(b"", b""), Err(OutOfOrder));
    assert_eq!(builder.push(b"b", b""), Ok(()));
    assert_eq!(builder.push(b"b", b""), Err(OutOfOrder));
    assert_eq!(builder.push(b"a", b""), Err(OutOfOrder));
}
