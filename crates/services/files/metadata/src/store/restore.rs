//! Reads a [checkpoint](super::checkpoint) back, on several threads if it is large.
//!
//! One thread skims the items: it makes the directories, and cuts their entries into runs of one
//! leaf each. Checking, hashing and packing a run needs nothing else, so any thread may do it.

use std::collections::VecDeque;
use std::io::{self, BufRead};
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, Sender};
use std::{mem, thread};

use serde::Deserialize;

use super::PackBuffer;
use super::checkpoint::{FORMAT, Limits, MAX_BLOCK_BYTES};
use super::plain_item::PlainItem;
use super::{Directory, DirectoryId, Packed, Record, Store, Summary, Usage, seed_of};
use crate::api::{Kind, MAX_NUMBER};
use crate::hidden::is_hidden;
use crate::path::is_encoded_name;
use crate::tree::{
    FILLED_VALUE_BYTES, LONGEST_WITH_ONE_BYTE_OF_LENGTH, LeafBuilder, OutOfOrder, Page,
};

const SHEAF_BYTES: usize = 256 << 10;
/// Most partitions are smaller than this many sheaves, and start no thread.
const UNAIDED_SHEAVES: usize = 16;
/// Skimming is about a quarter of the work, so more would only wait.
const HELPERS: usize = 3;
const SHEAVES_PER_HELPER: usize = 8;

impl Store {
    pub fn restore(from: &mut dyn BufRead) -> io::Result<Store> {
        if read_array(from)? != [FORMAT] {
            return Err(damaged("its format is unknown"));
        }
        let mut skimmer = Skimmer::new();
        for _ in 0..UNAIDED_SHEAVES {
            let Some(sheaf) = skimmer.next_sheaf(from)? else { break };
            skimmer.store.attach(sheaf.build()?)?;
        }
        if !skimmer.is_done() {
            thread::scope(|scope| skimmer.finish_with_help(from, scope))?;
        }
        if u64::from_le_bytes(read_array(from)?) != skimmer.store.digest() {
            return Err(damaged("its digest does not match its contents"));
        }
        skimmer.store.hint_at_every_directory();
        skimmer.store.with_use_counted()
    }

    fn attach(&mut self, Built { leaves, summary, leased }: Built) -> io::Result<()> {
        for (parent, name, record) in leased {
            self.leases.change(parent, &name, None, Some(&record));
        }
        self.summary.add(summary);
        leaves.into_iter().try_for_each(|(parent, leaf, used)| {
            let mut directory = self.directory_mut(parent);
            directory.used = directory.used + used;
            directory.entries.append(leaf).map_err(out_of_order)
        })
    }

    /// Each directory has counted its own entries. Children come after their parents, so one pass
    /// backwards carries the sums up.
    fn with_use_counted(mut self) -> io::Result<Store> {
        for index in (1..self.directories.len()).rev() {
            let &Directory { used, parent, .. } = self.directories[index].checked();
            if used.bytes > MAX_NUMBER {
                return Err(damaged("a volume is impossibly large"));
            }
            let mut parent = self.directory_mut(parent);
            parent.used = parent.used + used;
        }
        self.directory_mut(DirectoryId::ROOT).used = Usage::ZERO;
        Ok(self)
    }
}

/// Directories get their places in the order in which they are named, which is also the order in
/// which their entries come.
struct Skimmer {
    store: Store,
    sheaf: Sheaf,
    /// The run that the next entry joins. Its parent is the current directory.
    parent: DirectoryId,
    start: usize,
    entries: usize,
    value_bytes: usize,
    /// How many entries that leaf is to have, and how many leaves have been filled before it.
    fill: usize,
    full_leaves: usize,
    first_child: DirectoryId,
}

/// Some whole runs.
#[derive(Default)]
struct Sheaf {
    items: Vec<u8>,
    runs: Vec<Run>,
}

struct Run {
    items: Range<usize>,
    parent: DirectoryId,
    parent_id: u64,
    /// The place of the first directory that it names. The others' follow.
    first_child: DirectoryId,
}

#[derive(Default)]
struct Built {
    leaves: Vec<(DirectoryId, Page, Usage)>,
    summary: Summary,
    leased: Vec<(DirectoryId, Vec<u8>, Record)>,
}

impl Skimmer {
    fn new() -> Skimmer {
        let (store, sheaf, parent) = (Store::new(), Sheaf::default(), DirectoryId::ROOT);
        let (fill, first_child) = (LeafBuilder::fill(0), DirectoryId(1));
        Skimmer {
            store,
            sheaf,
            parent,
            start: 0,
            entries: 0,
            value_bytes: 0,
            fill,
            full_leaves: 0,
            first_child,
        }
    }

    fn is_done(&self) -> bool {
        self.parent.0 as usize == self.store.directories.len()
    }

    /// The helpers take turns, so their results are attached in order.
    fn finish_with_help<'scope>(
        &mut self,
        from: &mut dyn BufRead,
        scope: &'scope thread::Scope<'scope, '_>,
    ) -> io::Result<()> {
        let helpers: [_; HELPERS] = std::array::from_fn(|_| start_helper(scope));
        let (mut turns, mut awaited) = (helpers.iter().cycle(), VecDeque::new());
        loop {
            while awaited.len() < HELPERS * SHEAVES_PER_HELPER
                && let Some(sheaf) = self.next_sheaf(from)?
                && let Some((sheaves, results)) = turns.next()
            {
                sheaves.send(sheaf).expect("a helper outlives its queue");
                awaited.push_back(results);
            }
            let Some(results) = awaited.pop_front() else { return Ok(()) };
            self.store.attach(results.recv().expect("a helper outlives its queue")?)?;
        }
    }

    fn next_sheaf(&mut self, from: &mut dyn BufRead) -> io::Result<Option<Sheaf>> {
        if self.is_done() {
            return Ok(None);
        }
        let mut items = mem::take(&mut self.sheaf.items);
        while !self.is_done() && items.len() < SHEAF_BYTES {
            let mut at = items.len();
            read_block(from, &mut items)?;
            while at < items.len() {
                at = self.skim_item(&items, at)?;
            }
        }
        let mut unfinished =
            Vec::with_capacity(if self.is_done() { 0 } else { SHEAF_BYTES * 5 / 4 });
        unfinished.extend_from_slice(&items[mem::take(&mut self.start)..]);
        self.sheaf.items = unfinished;
        Ok(Some(Sheaf { items, runs: mem::take(&mut self.sheaf.runs) }))
    }

    /// Says where the next item begins.
    #[inline]
    fn skim_item(&mut self, items: &[u8], at: usize) -> io::Result<usize> {
        if self.is_done() {
            return Err(damaged("something follows the last directory"));
        }
        let mut rest = &items[at..];
        let name = take_name(&mut rest)?;
        if name.is_empty() {
            self.end_run(at);
            self.parent.0 += 1;
            self.start = items.len() - rest.len();
            return Ok(self.start);
        }
        if self.entries == self.fill || self.value_bytes > FILLED_VALUE_BYTES {
            self.end_run(at);
            self.full_leaves += 1;
            self.fill = LeafBuilder::fill(self.full_leaves);
        }
        self.entries += 1;
        let value_start = items.len() - rest.len();
        match Packed::skip_file(rest) {
            Some(after) => rest = after,
            None => {
                rest = &items[at..];
                self.add_directory(take(&mut rest)?)?;
            }
        }
        let end = items.len() - rest.len();
        self.value_bytes += end - value_start;
        Ok(end)
    }

    fn end_run(&mut self, end: usize) {
        self.value_bytes = 0;
        let next_child = DirectoryId(self.store.directories.len() as u32);
        let run = Run {
            items: mem::replace(&mut self.start, end)..end,
            parent: self.parent,
            parent_id: self.store.directory(self.parent).id().0,
            first_child: mem::replace(&mut self.first_child, next_child),
        };
        if mem::take(&mut self.entries) > 0 {
            self.sheaf.runs.push(run);
        }
    }

    fn add_directory(&mut self, item: (&str, Record, Limits)) -> io::Result<()> {
        let (name, record, (names, bytes)) = item;
        if record.kind != Kind::Directory {
            return Err(garbled());
        }
        if !is_encoded_name(name.as_bytes()) && !is_hidden(name.as_bytes()) {
            return Err(damaged("an entry is impossible"));
        }
        if names.max(bytes) > Some(MAX_NUMBER) {
            return Err(damaged("a quota is impossible"));
        }
        let directory = self.store.allocate(Directory::of(&record, self.parent, name));
        self.store.set_limits(directory, Usage::limited_to(names, bytes));
        Ok(())
    }
}

fn start_helper<'scope>(
    scope: &'scope thread::Scope<'scope, '_>,
) -> (Sender<Sheaf>, Receiver<io::Result<Built>>) {
    let ((to_helper, sheaves), (to_skimmer, results)) = (mpsc::channel::<Sheaf>(), mpsc::channel());
    scope.spawn(move || sheaves.iter().for_each(|sheaf| _ = to_skimmer.send(sheaf.build())));
    (to_helper, results)
}

impl Sheaf {
    fn build(&self) -> io::Result<Built> {
        let (mut built, mut leaf) = (Built::default(), LeafBuilder::default());
        for run in &self.runs {
            let used = run.build(&self.items[run.items.start..], &mut leaf, &mut built)?;
            built.leaves.push((run.parent, leaf.finish(), used));
        }
        Ok(built)
    }
}

impl Run {
    /// `items` begin with its own, and go on to the end of the sheaf.
    fn build(
        &self,
        mut items: &[u8],
        leaf: &mut LeafBuilder,
        Built { summary, leased, .. }: &mut Built,
    ) -> io::Result<Usage> {
        let (mut used, mut children) = (Usage::ZERO, (self.first_child.0..).map(DirectoryId));
        let (mut buffer, later_bytes) = (PackBuffer::default(), items.len() - self.items.len());
        while items.len() > later_bytes {
            if self.parent != DirectoryId::ROOT
                && let Some(PlainItem { name, record, sizes, size, rest }) = PlainItem::read(items)
            {
                (used, items) = (used + Usage { names: 1, bytes: size }, rest);
                summary.add(Summary::with_seed(seed_of(self.parent_id, name), name, record, sizes));
                leaf.push(name, record.0).map_err(out_of_order)?;
                continue;
            }
            let name = take_name(&mut items)?;
            let (encoded, record) = (items, take::<Record>(&mut items)?);
            let encoded = &encoded[..encoded.len() - items.len()];
            let is_stray_file = !record.is_directory() && self.parent == DirectoryId::ROOT;
            let is_name =
                is_encoded_name(name) || self.parent == DirectoryId::ROOT && is_hidden(name);
            if !is_name || !record.is_sound() || is_stray_file {
                return Err(damaged("an entry is impossible"));
            }
            let packed = match record.kind {
                Kind::File | Kind::Symlink => Packed::of_file(encoded).ok_or_else(garbled)?,
                Kind::Directory => {
                    take::<Limits>(&mut items)?;
                    record.pack(children.next(), &mut buffer)
                }
            };
            used = used + record.weight();
            summary.add(Summary::of_entry(self.parent_id, name, packed));
            leaf.push(name, packed.0).map_err(out_of_order)?;
            if record.grant.is_some() {
                leased.push((self.parent, name.to_vec(), record));
            }
        }
        if items.len() == later_bytes { Ok(used) } else { Err(garbled()) }
    }
}

fn read_block(from: &mut dyn BufRead, items: &mut Vec<u8>) -> io::Result<()> {
    let (start, length) = (items.len(), u32::from_le_bytes(read_array(from)?) as usize);
    if !(1..=MAX_BLOCK_BYTES).contains(&length) {
        return Err(damaged("a block has an impossible length"));
    }
    items.resize(start + length, 0);
    from.read_exact(&mut items[start..])
}

#[inline]
fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> io::Result<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| garbled())?;
    *bytes = rest;
    Ok(value)
}

#[inline(always)]
fn take_name<'a>(items: &mut &'a [u8]) -> io::Result<&'a [u8]> {
    match items.split_first() {
        Some((&length, rest)) if usize::from(length) <= LONGEST_WITH_ONE_BYTE_OF_LENGTH => {
            let name;
            (name, *items) = rest.split_at_checked(length.into()).ok_or_else(garbled)?;
            Ok(name)
        }
        _ => take(items),
    }
}

fn read_array<const N: usize>(from: &mut dyn BufRead) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    from.read_exact(&mut bytes).map(|()| bytes)
}

fn garbled() -> io::Error {
    damaged("it is garbled")
}

fn out_of_order(_: OutOfOrder) -> io::Error {
    damaged("its names are out of order")
}

fn damaged(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("cannot restore a namespace: {why}"))
}
