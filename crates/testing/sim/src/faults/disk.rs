//! Faults that make a disk forget what it had synced.

use std::collections::BTreeSet;
use std::sync::Arc;

use gridlog_protocol::disk::ResumeRecord;
use gridlog_protocol::{Membership, NodeId};
use gridlog_storage::fs::{PageFault, Snapshot};
use gridlog_storage::{File, Fs, MemFs};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Fault, Nemesis, Nodes};
use crate::agenda::Event;
use crate::env::Env;
use crate::node::{Ending, Node, VOTES, folder_of};
use crate::scenario::pick;

/// A copy of all that a node keeps on disk.
#[derive(Clone)]
pub struct DiskImage {
    files: Snapshot,
    membership: Arc<Membership>,
    misplaced: BTreeSet<String>,
    /// What the machine's memory held, if this is a snapshot of a machine whose acceptor was stopped.
    pub resume_record: Option<ResumeRecord>,
}

impl DiskImage {
    pub fn of(node @ Node { disk, .. }: &Node) -> DiskImage {
        let resume_record = disk.resume_record.clone().filter(|_| !node.is_up());
        let (membership, misplaced) = (disk.membership.clone(), disk.misplaced.clone());
        DiskImage { files: disk.fs.snapshot(), membership, misplaced, resume_record }
    }

    fn files_in_use(&self) -> impl Iterator<Item = (&String, &Vec<u8>)> {
        self.files.0.iter().filter(|(path, bytes)| !bytes.is_empty() && !path.contains("spare"))
    }
}

impl Nemesis {
    /// Keeps a copy of each disk, and now and then takes a newer one.
    pub(super) fn take_images(&mut self, nodes: &Nodes, env: &mut Env) {
        for node in nodes.values() {
            let is_due = !self.images.contains_key(&node.id) || env.rng.random_bool(0.15);
            if is_due || !node.is_up() && node.disk.resume_record.is_some() {
                self.images.insert(node.id, DiskImage::of(node));
            }
        }
    }

    /// Says whether the fault happened.
    pub(super) fn harm(&mut self, fault: Fault, node: &mut Node, env: &mut Env) -> bool {
        if !self.budget.allows_harm(node.id, &env.oracle.log) {
            return false;
        }
        let happened = match (fault, self.images.get(&node.id)) {
            (Fault::Wipe, _) => {
                self.replace_disk(node, None, env);
                return true;
            }
            (Fault::RollBack, Some(image))
                if env.scenario.settings.trust_disks || env.rng.random_bool(0.3) =>
            {
                put_back(image, node, env)
            }
            (Fault::RollBack, Some(image)) => {
                self.replace_disk(node, Some(image.clone()), env);
                return true;
            }
            (Fault::Damage, _) if env.rng.random_bool(0.2) => {
                let victim = node.id;
                let others = self.images.iter().filter(|(id, _)| **id != victim);
                misplace(others.map(|(_, image)| image), node, env)
            }
            (Fault::Damage, _) => damage(node, env),
            _ => false,
        };
        if happened {
            self.on_harmed(node, env);
        }
        happened
    }

    /// Says whether the fault happened.
    pub(super) fn reformat(&mut self, victim: NodeId, nodes: &mut Nodes, env: &mut Env) -> bool {
        let remembers = |peer| nodes.get(&peer).is_some_and(|peer| peer.remembers(victim));
        if !self.budget.allows_second_format(victim, remembers, &env.oracle.log) {
            return false;
        }
        let node = nodes.get_mut(&victim).expect("a first member has a machine");
        self.replace_disk(node, None, env);
        node.format_again(env);
        self.budget.on_second_format(victim);
        true
    }

    /// Cuts the power, and puts the image on the disk or else empties it.
    pub(super) fn replace_disk(
        &mut self,
        node: &mut Node,
        image: Option<DiskImage>,
        env: &mut Env,
    ) {
        node.stop(Ending::PowerCut, env);
        on_votes_replaced(node.id, env);
        node.disk.is_old = image.is_some();
        let empty = || DiskImage {
            files: Snapshot::default(),
            membership: node.configured.clone(),
            misplaced: BTreeSet::new(),
            resume_record: None,
        };
        let DiskImage { files, membership, misplaced, resume_record } = image.unwrap_or_else(empty);
        // The budget does not limit the bad disks of a grid that has ended.
        if resume_record.as_ref().is_some_and(|it| it.epoch == env.oracle.log.membership().epoch) {
            env.count("machines_restored_with_memory", 1);
            node.disk.resume_record = resume_record;
        }
        node.disk.fs.restore(files);
        (node.disk.membership, node.disk.misplaced) = (membership, misplaced);
        self.on_harmed(node, env);
    }

    pub(super) fn on_harmed(&mut self, node: &mut Node, env: &mut Env) {
        node.disk.is_harmed = true;
        self.budget.on_harm(node, &env.oracle.log);
        env.oracle.log.on_bad_disks(self.budget.with_bad_votes());
    }
}

fn on_votes_replaced(node: NodeId, env: &mut Env) {
    if env.oracle.log.membership().grid.column_of(node).is_none() {
        env.replaced_when_retired.insert(node);
    }
}

/// Puts one file back as it was in the image, and leaves the others.
fn put_back(image: &DiskImage, node: &mut Node, env: &mut Env) -> bool {
    let (now, trusts) = (node.disk.fs.snapshot().0, env.scenario.settings.trust_disks);
    let changed = image.files_in_use().filter(|&(path, bytes)| now.get(path) != Some(bytes));
    let allowed = changed.filter(|(path, _)| !trusts || folder_of(path) != VOTES);
    let Some((path, bytes)) = allowed.choose(&mut env.rng) else { return false };
    env.trace(format_args!("{} gets an old {path}", node.id));
    env.count("files_put_back", 1);
    node.stop(Ending::Killed, env);
    node.disk.fs.put_file(path, Some(bytes.clone()));
    node.disk.misplaced.extend(image.misplaced.get(folder_of(path)).cloned());
    if folder_of(path) == VOTES {
        node.disk.is_old = true;
        on_votes_replaced(node.id, env);
    }
    true
}

/// Copies a file or a whole folder from another node, which may be of another shard.
fn misplace<'a>(
    others: impl Iterator<Item = &'a DiskImage>,
    node: &mut Node,
    env: &mut Env,
) -> bool {
    let own = node.disk.fs.snapshot().0;
    let Some(folder) = own.keys().map(|path| folder_of(path)).choose(&mut env.rng) else {
        return false;
    };
    let is_inside = |path: &String| folder_of(path) == folder;
    let files = others.flat_map(|image| image.files_in_use().map(move |(path, _)| (image, path)));
    // Files that were themselves misplaced may be this node's own. That would be a rollback.
    let files = files.filter(|(image, path)| is_inside(path) && !image.misplaced.contains(folder));
    let Some((image, chosen)) = files.choose(&mut env.rng) else { return false };
    let is_whole = env.rng.random_bool(0.3);
    let is_replaced = |path: &&String| *path == chosen || (is_whole && is_inside(path));
    env.trace(format_args!(
        "{} gets another's {}",
        node.id,
        if is_whole { folder } else { chosen }
    ));
    env.count("files_misplaced", 1);
    node.stop(Ending::Killed, env);
    for path in own.keys().chain(image.files.0.keys()).filter(is_replaced) {
        node.disk.fs.put_file(path, image.files.0.get(path).cloned());
    }
    node.disk.misplaced.insert(folder.into());
    if folder == VOTES {
        on_votes_replaced(node.id, env);
    }
    true
}

/// Inverts a byte of a file or ruins some of its pages, or shortens or removes one.
fn damage(node: &mut Node, env: &mut Env) -> bool {
    // A last write that loses its mark as well reads as a torn one, which is a rollback.
    let may_lose_mark = node.disk.may_lack_mark || node.disk.is_harmed || node.doom.is_some();
    if may_lose_mark && env.scenario.settings.trust_disks {
        return false;
    }
    let (fs, image) = (node.disk.fs.clone(), DiskImage::of(node));
    if !may_lose_mark {
        // As the kernel does in time.
        for path in image.files.0.keys() {
            fs.open(path).and_then(|file| file.sync()).expect("the disk has not been set to fail");
        }
    }
    let Some((path, bytes)) = image.files_in_use().choose(&mut env.rng) else { return false };
    let offset = env.rng.random_range(0..bytes.len() as u64) >> env.rng.random_range(0..2);
    env.trace(format_args!("{} is damaged in {path} at {offset}", node.id));
    node.disk.is_old |= may_lose_mark;
    if env.rng.random_bool(0.25) {
        node.stop(Ending::Killed, env);
        fs.put_file(path, env.rng.random::<bool>().then(|| bytes[..offset as usize].to_vec()));
        return true;
    }
    damage_in_place(&fs, path, offset, env);
    // The process may come upon the damage first. If not, its next start does.
    let restart = env.fault_end();
    env.agenda.add(restart, Event::Stop(node.id, node.run, Ending::Killed));
    true
}

/// Harms the byte at `offset`, or its page and perhaps some or all of those that follow.
pub fn damage_in_place(fs: &MemFs, path: &str, offset: u64, env: &mut Env) {
    let size = fs.open(path).and_then(|file| file.size()).expect("the file is there");
    let (pages, fault) =
        (pick(&mut env.rng, [0, 0, 1, 1, 4, usize::MAX]), PageFault::random(&mut env.rng));
    env.trace(format_args!("{pages} pages are {fault:?}"));
    if pages == 0 {
        fs.damage(path, offset).expect("as above");
    }
    for offset in (offset..size).step_by(fs.page_bytes() as usize).take(pages) {
        fs.damage_page(path, offset, fault).expect("as above");
        env.count("pages_ruined", 1);
    }
}

#[cfg(test)]
mod tests {
    use gridlog_protocol::Role;

    use super::*;
    use crate::episodes::{FEW_CLIENTS, warmed_up};

    #[test]
    fn a_node_never_gets_its_own_old_files_back_as_anothers() {
        let mut world = warmed_up(0, FEW_CLIENTS).unwrap();
        let acceptor = world.env.scenario.first.with_role(Role::Acceptor).next().unwrap();
        let node = world.nodes.get_mut(&acceptor).unwrap();
        // A peer that was given all of this node's files has such an image.
        let mut image = DiskImage::of(node);
        image.misplaced = image.files.0.keys().map(|path| folder_of(path).into()).collect();
        assert!(!(0..20).any(|_| misplace([&image].into_iter(), node, &mut world.env)));
        image.misplaced.clear();
        assert!((0..20).any(|_| misplace([&image].into_iter(), node, &mut world.env)));
    }
}
