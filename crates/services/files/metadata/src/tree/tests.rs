use std::collections::BTreeMap;

use gridlog_machine::alteration;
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
    let _ = tree.scan_leaves::<()>(after, &mut |page, first| {
        let later = page.entries(first..page.len());
        entries.extend(later.map(|(name, value)| (name.to_vec(), value.to_vec())));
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
    assert_eq!(alteration::take(), None);
}

/// Checks that every node but the root is well filled, and returns the height.
fn balanced_height(tree: &Tree) -> usize {
    let Tree::Branch(branch) = tree else { return 1 };
    assert_eq!(branch.separators.keys().len() + 1, branch.children.len());
    let height = balanced_height(branch.children[0].get());
    for child in branch.children.iter().map(Child::get) {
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

fn largest_leaf_with_several_entries(tree: &Tree) -> usize {
    match tree {
        Tree::Leaf(page) if page.len() > 1 => page.all().map(|(_, value)| value.len()).sum(),
        Tree::Leaf(_) => 0,
        Tree::Branch(branch) => branch
            .children
            .iter()
            .map(Child::get)
            .map(largest_leaf_with_several_entries)
            .max()
            .unwrap(),
    }
}

#[test]
fn large_values_among_small_ones_never_make_a_large_leaf() {
    let rng = &mut StdRng::seed_from_u64(2);
    let (mut tree, mut map) = (Tree::default(), Map::new());
    for step in 0..30_000 {
        let name = random_name(rng);
        let name = map
            .range(name.clone()..)
            .next()
            .filter(|_| rng.random())
            .map_or(name, |it| it.0.clone());
        if rng.random_bool(if step < 15_000 { 0.8 } else { 0.1 }) {
            let value = if rng.random_ratio(1, 8) {
                vec![7; rng.random_range(0..10_000)]
            } else {
                random_value(rng)
            };
            tree.put(&name, &value);
            map.insert(name, value);
        } else {
            tree.remove(&name);
            map.remove(&name);
        }
        if step % 1000 == 0 {
            assert_same(&tree, &map);
            assert!(largest_leaf_with_several_entries(&tree) <= MAX_VALUE_BYTES);
        }
    }
    let (mut bulk, entries) =
        (Tree::default(), Vec::from_iter(map.iter().map(|(name, it)| (&name[..], &it[..]))));
    bulk.insert_sorted(&entries, &mut PageBuilder::default());
    assert_same(&bulk, &map);
    assert!(largest_leaf_with_several_entries(&bulk) <= MAX_VALUE_BYTES);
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
    let mut builder = LeafBuilder::default();
    for count in [0u32, 1, 48, 49, 96, 97, 48 * 64 + 1, 48 * 65 + 1, 200_000] {
        let map: Map = (0..count).map(|n| (n.to_be_bytes().to_vec(), vec![n as u8])).collect();
        let mut tree = Tree::default();
        for run in map.iter().collect::<Vec<_>>().chunks(LeafBuilder::fill(0)) {
            run.iter().for_each(|(name, value)| builder.push(name, value).unwrap());
            tree.append(builder.finish()).unwrap();
        }
        assert_same(&tree, &map);
        map.keys().rev().for_each(|name| tree.remove(name));
        assert!(tree.is_empty());
    }
}

#[test]
fn the_builder_refuses_names_out_of_order() {
    let mut builder = LeafBuilder::default();
    assert_eq!(builder.push(b"", b""), Err(OutOfOrder));
    assert_eq!(builder.push(b"b", b""), Ok(()));
    assert_eq!(builder.push(b"b", b""), Err(OutOfOrder));
    assert_eq!(builder.push(b"a", b""), Err(OutOfOrder));
    let (mut tree, leaf) = (Tree::default(), builder.finish());
    assert_eq!(tree.append(leaf.clone()), Ok(()));
    assert_eq!(tree.append(leaf), Err(OutOfOrder));
}

/// What the tree has asked of the allocator.
fn heap_bytes(tree: &Tree) -> usize {
    const HEADER_BYTES: usize = 16;
    match tree {
        Tree::Leaf(page) => HEADER_BYTES + page.as_bytes().len(),
        Tree::Branch(branch) => {
            let names: usize = branch.separators.all().map(|name| 4 + name.len()).sum();
            let own = spares::capacity_for(2 + names)
                + size_of_val(branch.separators.keys())
                + branch.children.capacity() * size_of::<Child>();
            2 * HEADER_BYTES
                + size_of::<Branch>()
                + own
                + branch.children.iter().map(Child::get).map(heap_bytes).sum::<usize>()
        }
    }
}

/// A few long names are moved through the tree, so that leaves split between two of them. Then
/// random removals leave the leaves as sparse as they can be.
#[test]
fn neither_names_that_have_gone_nor_sparse_leaves_waste_much_memory() {
    let (rng, value) = (&mut StdRng::seed_from_u64(3), [0; 16]);
    let mut names: Vec<_> = (0..20_000u32).map(u32::to_be_bytes).collect();
    let check = |tree: &Tree, count: usize| {
        let (heap, packed) = (heap_bytes(tree), count * (ENTRY_OVERHEAD_BYTES + 4 + value.len()));
        assert!(heap <= packed * 4 / 3, "{heap} bytes hold {packed}");
    };
    let mut tree = Tree::default();
    for leaf in names.chunks(2 * MIN_FANOUT) {
        tree.append(leaf.iter().map(|name| (&name[..], &value[..])).collect()).unwrap();
    }
    for middle in names.iter().skip(MIN_FANOUT - 1).step_by(2 * MIN_FANOUT) {
        let long: Vec<_> = (0..20).map(|last| [&middle[..], &[0; 250], &[last]].concat()).collect();
        long.iter().for_each(|long| tree.put(long, &value));
        long.iter().for_each(|long| tree.remove(long));
    }
    assert!(names.iter().all(|name| tree.get(name).is_some()));
    names.shuffle(rng);
    while names.len() > 1000 {
        check(&tree, names.len());
        names.drain(..500).for_each(|name| tree.remove(&name));
    }
}

#[test]
fn ranges_are_inserted_and_removed_as_in_a_btree_map_and_leave_the_tree_balanced() {
    let rng = &mut StdRng::seed_from_u64(2);
    let (mut tree, mut map) = (Tree::default(), Map::new());
    for step in 0..300 {
        let (start, most) = (random_name(rng), 1 << rng.random_range(0..14));
        if rng.random_bool(0.5) {
            let prefix = &start[..rng.random_range(0..3).min(start.len())];
            let name = |rng: &mut _| prefix.iter().copied().chain(random_name(rng)).take(255);
            let mut new: Map =
                (0..most).map(|_| (name(rng).collect(), random_value(rng))).collect();
            new.retain(|name, _| !map.contains_key(name));
            let entries: Vec<_> = new.iter().map(|(name, value)| (&name[..], &value[..])).collect();
            tree.insert_sorted(&entries, &mut PageBuilder::default());
            map.append(&mut new);
        } else {
            let mut expected = map.split_off(&start).into_iter().enumerate().peekable();
            tree.remove_from(&start, |name, value| {
                let Some((_, offered)) = expected.next_if(|&(index, _)| index < most) else {
                    return Removal::Stop;
                };
                assert_eq!(offered.0, name);
                let is_kept = value.len() == step % 100;
                map.extend(is_kept.then_some(offered));
                if is_kept { Removal::Keep } else { Removal::Remove }
            });
            assert!(expected.peek().is_none_or(|&(index, _)| index == most));
            map.extend(expected.map(|(_, entry)| entry));
        }
        assert_same(&tree, &map);
        balanced_height(&tree);
    }
}

impl Tree {
    /// Flips one bit of the leaf where `name` belongs.
    pub fn flip(&mut self, name: &[u8], bit: usize) {
        match self {
            Tree::Leaf(page) => page.flip(bit),
            Tree::Branch(branch) => {
                let index = branch.index_of(name);
                Arc::make_mut(branch).children[index].edit(|child| child.flip(name, bit));
            }
        }
    }

    /// Flips the lowest bit of the last byte of a name, as bad memory would.
    pub fn spoil(&mut self, name: &[u8]) {
        self.edit_below(name, |page| {
            let stored = page.entry(page.find(name).unwrap().0).0;
            let last = stored.as_ptr_range().end.addr() - 1 - page.as_bytes().as_ptr().addr();
            page.flip(8 * last);
        });
    }
}

#[test]
fn any_one_bit_that_changes_in_a_page_is_reported() {
    let rng = &mut StdRng::seed_from_u64(4);
    for count in [0, 1, 2, 20, MAX_FANOUT] {
        let map: Map = (0..count).map(|_| (random_name(rng), random_value(rng))).collect();
        let mut page: Page = map.iter().map(|(name, value)| (&name[..], &value[..])).collect();
        for bit in 0..8 * page.as_bytes().len() {
            for is_altered in [true, false] {
                page.flip(bit);
                page.checked();
                assert_eq!(
                    alteration::take().is_some(),
                    is_altered,
                    "bit {bit} of {count} entries"
                );
            }
        }
    }
}

#[test]
fn no_one_bit_that_changes_in_a_page_changes_a_lookup_without_a_report() {
    // The names differ by single bits, and two of them probably share a tag.
    let map: Map = (0..40).map(|n| (format!("part-{n:04}").into(), vec![n; n.into()])).collect();
    let sound: Page = map.iter().map(|(name, value)| (&name[..], &value[..])).collect();
    let mut changed = 0;
    for bit in 0..8 * sound.as_bytes().len() {
        let mut page = sound.clone();
        page.flip(bit);
        for name in (0..50).map(|n| format!("part-{n:04}").into_bytes()) {
            page.candidates_and_span(&name);
            let is_wrong = page.get(&name) != map.get(&name).map(Vec::as_slice);
            assert!(alteration::take().is_some() || !is_wrong, "bit {bit}");
            changed += usize::from(is_wrong);
        }
    }
    assert!(changed > 0);
}

/// A change sets the page's checksum anew, so one that did not report would hide the fault.
#[test]
fn whatever_reads_changes_or_copies_an_altered_leaf_reports_it() {
    const BAD: &[u8] = &[1, 10];
    fn leaf(number: u8) -> Page {
        let names: Vec<_> = (0..MIN_FANOUT as u8).map(|last| [number, 2 * last]).collect();
        names.iter().map(|name| (&name[..], &b"value"[..])).collect()
    }
    let uses: [fn(&mut Tree); 11] = [
        |tree| _ = tree.get(BAD),
        |tree| _ = tree.get(&[1, 11]),
        |tree| _ = entries_after(tree, b""),
        |tree| _ = tree.scan_from(BAD, |_, _| ControlFlow::Break(())),
        |tree| _ = tree.clone().drain::<()>(&mut |_, _| ControlFlow::Continue(())),
        |tree| tree.put(&[1, 0], b"other"),
        |tree| tree.put(&[1, 1], b"new"),
        |tree| tree.insert_sorted(&[(&[1, 1], b"new")], &mut PageBuilder::default()),
        |tree| tree.remove_from(BAD, |_, _| Removal::Stop),
        // Each of these makes a sound leaf join the altered one.
        |tree| tree.remove(&[0, 0]),
        |tree| tree.remove(&[2, 0]),
    ];
    for (index, use_it) in uses.into_iter().enumerate() {
        for is_altered in [false, true] {
            let mut tree = Tree::default();
            (0..3).for_each(|number| tree.append(leaf(number)).unwrap());
            if is_altered {
                tree.spoil(BAD);
            }
            assert_eq!(alteration::take(), None);
            use_it(&mut tree);
            assert_eq!(alteration::take().is_some(), is_altered, "use {index}");
        }
    }
}

/// Between a lookup and its change, other changes move the name, and split or join its leaf.
#[test]
fn what_a_lookup_has_seen_is_harmless_however_stale_it_is() {
    let rng = &mut StdRng::seed_from_u64(5);
    let (mut tree, mut map, mut waiting) = (Tree::default(), Map::new(), Vec::new());
    for step in 0..20_000 {
        let mut name = random_name(rng);
        name.truncate(5);
        waiting.push((tree.look_up(&name).1, name));
        if waiting.len() > 20 {
            let (seen, name) = waiting.swap_remove(rng.random_range(0..waiting.len()));
            if rng.random_bool(if step % 5000 < 2500 { 0.8 } else { 0.1 }) {
                let value = random_value(rng);
                tree.put_after(seen, &name, &value);
                map.insert(name, value);
            } else {
                tree.remove_after(seen, &name);
                map.remove(&name);
            }
        }
        if step % 500 == 0 {
            assert_same(&tree, &map);
        }
    }
}

#[test]
fn a_change_after_a_lookup_reports_an_altered_neighbour() {
    for name in [b"a", b"b"] {
        let mut tree = Tree::default();
        [b"a", b"x"].into_iter().for_each(|it| tree.put(it, b"value"));
        tree.spoil(b"x");
        tree.put_after(tree.look_up(name).1, name, b"other");
        assert!(alteration::take().is_some(), "{name:?}");
    }
}
