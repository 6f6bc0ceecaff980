//! Transactions, exchanges, recursive deletes, `mkdir` with parents, and the trash.

use std::collections::BTreeMap;

use gridlog_metadata::api::{
    Answer, EndedLeases, Error, Fields, Guard, Kind, MAX_PAGE_ENTRIES, Op, Outcome, StepAnswer,
    StepError, TrashEntry, TrashPage, TxnOutcome,
};

use super::paths::{ancestors, is_below, is_volume, is_well_formed, paths_of, volume};
use super::writes::{check_identity, refuse_if};
use super::{Circumstances, Namespace, Node};

/// An entry and all below it, each by the rest of its path.
type Subtree = Vec<(String, Node)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Trash {
    keep_s: u64,
    by_id: BTreeMap<u64, Trashed>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Trashed {
    path: String,
    log_ms: u64,
    wall_ms: u64,
    subtree: Subtree,
}

impl Trash {
    fn kept(&self, log_ms: u64) -> impl Iterator<Item = (&u64, &Trashed)> {
        self.by_id.iter().filter(move |(_, it)| log_ms < it.log_ms + 1000 * self.keep_s)
    }
}

fn is_write(op: Op<'_>) -> bool {
    !matches!(op, Op::Check { .. })
}

fn may_follow(step: Op<'_>, earlier: &[Op<'_>], volume: &str) -> bool {
    let covers = |write, other| {
        is_write(write)
            && paths_of(write).any(|top| paths_of(other).any(|it| it == top || is_below(it, top)))
    };
    let is_banned = matches!(
        step,
        Op::Txn { .. }
            | Op::MakeAll { .. }
            | Op::TrashSet { .. }
            | Op::Undelete { .. }
            | Op::Revive { .. }
            | Op::CollectSet { .. }
            | Op::CollectAbandon { .. }
            | Op::CollectForget { .. }
    );
    is_well_formed(step)
        && !is_banned
        && !step.is_read()
        && paths_of(step).all(|path| is_below(path, volume) || path == volume && !is_write(step))
        && !earlier.iter().any(|&other| covers(step, other) || covers(other, step))
}

impl Namespace {
    /// No step names what another changes, so running them in turn judges each against the first state.
    pub(super) fn txn(&mut self, op: Op<'_>, at: Circumstances) -> TxnOutcome {
        let steps = Vec::from_iter(op.steps());
        let at_step = |index: usize| move |error| StepError { index: index as u32, error };
        for (index, &step) in steps.iter().enumerate() {
            refuse_if(!may_follow(step, &steps[..index], op.path()), Error::Invalid)
                .map_err(at_step(index))?;
        }
        let (mut next, mut answers, mut last_to_grow) = (self.clone(), Vec::new(), 0);
        for (index, &step) in steps.iter().enumerate() {
            let at = Circumstances { number: at.number + 1 + index as u64, ..at };
            answers.push(StepAnswer::from(next.write(step, at).map_err(at_step(index))?));
            let grows = match step.general() {
                Op::Make { .. } => true,
                Op::Update { path, .. } => next.nodes[path].size > self.nodes[path].size,
                _ => step.destination().is_some_and(|to| to != step.path()),
            };
            last_to_grow = if grows { index } else { last_to_grow };
        }
        let mut written = steps.iter().copied().filter(|&step| is_write(step)).flat_map(paths_of);
        written
            .try_for_each(|path| self.check_quotas(&next, path))
            .map_err(at_step(last_to_grow))?;
        *self = next;
        Ok(answers)
    }

    pub(super) fn check(
        &self,
        path: &str,
        guard: Guard,
        is_absent: bool,
        at: Circumstances,
    ) -> Outcome {
        match (self.node(path), is_absent) {
            (Err(Error::NotFound), true) => {}
            (node, true) => return node.and(Err(Error::Exists)),
            (node, false) => {
                check_identity(Some(node?), guard)?;
                guard.token.map_or(Ok(()), |token| node?.check_token(Some(token), at))?;
            }
        }
        Ok(Answer::Done)
    }

    pub(super) fn exchange(
        &mut self,
        [from, to]: [&str; 2],
        guards: [Guard; 2],
        at: Circumstances,
    ) -> Outcome {
        let (Some(one), Some(other)) = (self.lookup(from)?, self.lookup(to)?) else {
            return Err(Error::NotFound);
        };
        refuse_if(is_below(from, to) || is_below(to, from), Error::Invalid)?;
        let is_judged = from != to || !self.is_format_4;
        refuse_if(is_judged && (is_volume(from) || is_volume(to)), Error::CrossVolume)?;
        check_identity(Some(one), guards[0]).and(check_identity(Some(other), guards[1]))?;
        if is_judged {
            one.check_token(guards[0].token, at).and(other.check_token(guards[1].token, at))?;
        }
        if from != to {
            let (one, other) = (self.detach(from), self.detach(to));
            self.attach(to, one);
            self.attach(from, other);
        }
        Ok(Answer::Changed { version: self.nodes[to].version })
    }

    pub(super) fn remove_all(
        &mut self,
        path: &str,
        guard: Guard,
        is_permanent: bool,
        ended: EndedLeases<'_>,
        at: Circumstances,
    ) -> Outcome {
        let node = self.node(path)?;
        refuse_if(self.is_collecting_volume(path), Error::NotEmpty)?;
        let loses_trash = is_volume(path) && self.trashes.contains_key(volume(path));
        let is_guarded = !self.is_format_4 || self.below(path).next().is_some();
        refuse_if(loses_trash && !is_permanent && is_guarded, Error::NotEmpty)?;
        check_identity(Some(node), guard)?;
        node.check_token(guard.token, at)?;
        let is_ended = ended.matcher();
        let stays = |(leased, token)| is_below(leased, path) && !is_ended(token);
        refuse_if(!self.is_format_4 && self.leases(at.log_ms).any(stays), Error::LeaseHeld)?;
        if is_permanent && !is_volume(path) {
            self.detach(path);
        }
        self.discard(path, at);
        Ok(Answer::Done)
    }

    pub(super) fn make_all(
        &mut self,
        path: &str,
        fields: Fields<'_>,
        at: Circumstances,
    ) -> Outcome {
        let mut created = 0;
        for directory in ancestors(path).chain([path]) {
            if self.lookup(directory)?.is_none() {
                let fields = if directory == path { fields } else { Fields::default() };
                let at = Circumstances { number: at.number + u64::from(created), ..at };
                self.write(Op::Make { path: directory, kind: Kind::Directory, fields }, at)?;
                created += 1;
            }
        }
        let Node { is_directory, id, version, .. } = self.nodes[path];
        refuse_if(!is_directory, Error::Exists)?;
        Ok(Answer::MadeAll { id, version, created })
    }

    /// Deletes what is at `path`, if anything, and puts it in its volume's trash if there is one.
    pub(super) fn discard(
        &mut self,
        path: &str,
        Circumstances { log_ms, wall_ms, .. }: Circumstances,
    ) {
        let mut subtree = self.detach(path);
        self.end_leases_in(&mut subtree);
        if is_volume(path) {
            self.trashes.remove(volume(path));
        }
        if let (Some(trash), Some((_, top))) = (self.trashes.get_mut(volume(path)), subtree.first())
        {
            trash.by_id.insert(top.id, Trashed { path: path.into(), log_ms, wall_ms, subtree });
        }
    }

    /// Format 4 ended only the lease of the entry itself.
    fn end_leases_in(&self, subtree: &mut Subtree) {
        let ended = subtree.iter_mut().filter(|(rest, _)| !self.is_format_4 || rest.is_empty());
        ended.for_each(|(_, node)| node.lease = None);
    }

    pub(super) fn set_trash(&mut self, path: &str, keep_s: u64, at: Circumstances) -> Outcome {
        self.node(path)?;
        let old = self.trashes.remove(volume(path)).unwrap_or_default();
        let by_id = old.kept(at.log_ms).map(|(&id, it)| (id, it.clone())).collect();
        self.trashes.extend((keep_s > 0).then(|| (volume(path).into(), Trash { keep_s, by_id })));
        Ok(Answer::Done)
    }

    pub(super) fn undelete(&mut self, to: &str, id: u64, at: Circumstances) -> Outcome {
        let trash = self.trashes.get_mut(volume(to)).ok_or(Error::NotFound)?;
        refuse_if(trash.kept(at.log_ms).all(|(&kept, _)| kept != id), Error::NotFound)?;
        let mut subtree = trash.by_id.remove(&id).expect("it is kept").subtree;
        refuse_if(self.lookup(to)?.is_some(), Error::Exists)?;
        self.end_leases_in(&mut subtree);
        self.attach(to, subtree);
        Ok(Answer::Changed { version: self.nodes[to].version })
    }

    pub(super) fn list_trash(
        &self,
        path: &str,
        after: Option<u64>,
        limit: Option<u32>,
        log_ms: u64,
    ) -> Outcome {
        self.node(path)?;
        let none = Trash::default();
        let trash = self.trashes.get(volume(path)).unwrap_or(&none);
        let mut all = trash.kept(log_ms).filter(|(id, _)| Some(**id) > after).map(|(&id, it)| {
            let top = it.subtree[0].1.attributes(0);
            TrashEntry {
                id,
                path: it.path.clone(),
                kind: top.kind,
                size: top.size,
                deleted_ms: it.wall_ms,
            }
        });
        let limit = limit.unwrap_or(MAX_PAGE_ENTRIES).min(MAX_PAGE_ENTRIES) as usize;
        let entries = all.by_ref().take(limit).collect();
        Ok(Answer::Trash(TrashPage { keep_s: trash.keep_s, entries, more: all.next().is_some() }))
    }

    /// All that can be brought back, each with the name of its volume.
    pub(super) fn trashed(&self, log_ms: u64) -> impl Iterator<Item = (&str, &Node)> {
        self.trashes.iter().flat_map(move |(volume, trash)| {
            trash.kept(log_ms).flat_map(|(_, it)| &it.subtree).map(|(_, node)| (&**volume, node))
        })
    }

    pub(super) fn is_volume_with_trashed(&self, path: &str, log_ms: u64) -> bool {
        !self.is_format_4
            && is_volume(path)
            && self.trashed(log_ms).any(|(name, _)| name == volume(path))
    }

    pub(super) fn is_collecting_volume(&self, path: &str) -> bool {
        is_volume(path) && self.collecting.contains_key(volume(path))
    }

    pub(super) fn detach(&mut self, top: &str) -> Subtree {
        let taken = self.nodes.extract_if(.., |path, _| path == top || is_below(path, top));
        taken.map(|(path, node)| (path[top.len()..].into(), node)).collect()
    }

    pub(super) fn attach(&mut self, top: &str, subtree: Subtree) {
        self.nodes.extend(subtree.into_iter().map(|(rest, node)| (format!("{top}{rest}"), node)));
    }
}
