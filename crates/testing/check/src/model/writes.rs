//! The writes, as far as the quota check. Each may leave a mess when it fails: it runs on a copy.

use gridlog_metadata::api::{
    Answer, DEFAULT_DIRECTORY_MODE, DEFAULT_FILE_MODE, DEFAULT_SYMLINK_MODE, Error, Fields, Guard,
    Kind, LeaseAction, Op, Outcome,
};

use super::paths::{is_below, is_volume, volume, xattrs_fit};
use super::{Circumstances, Namespace, Node, Term};

impl Namespace {
    pub(super) fn write(&mut self, op: Op<'_>, at: Circumstances) -> Outcome {
        match op.general() {
            Op::Update { path: "/", .. }
            | Op::Remove { path: "/", .. }
            | Op::Limit { path: "/", .. }
            | Op::Move { from: "/", .. }
            | Op::Move { to: "/", .. }
            | Op::Exchange { from: "/", .. }
            | Op::Exchange { to: "/", .. }
            | Op::RemoveAll { path: "/", .. }
            | Op::Undelete { to: "/", .. } => Err(Error::Invalid),
            Op::Check { path, guard, is_absent } => self.check(path, guard, is_absent, at),
            Op::Exchange { from, to, guard, to_guard } => {
                self.exchange([from, to], [guard, to_guard], at)
            }
            Op::RemoveAll { path, guard, is_permanent } => {
                self.remove_all(path, guard, is_permanent, op.ended_leases(), at)
            }
            Op::MakeAll { path, fields } => self.make_all(path, fields, at),
            Op::TrashSet { path, keep_s } => self.set_trash(path, keep_s, at),
            // The model has no queues, so it knows only the forced way to stop.
            Op::CollectSet { path, collection } => {
                self.node(path)?;
                self.collecting.remove(volume(path));
                self.collecting.extend(collection.map(|it| (volume(path).into(), it)));
                Ok(Answer::Done)
            }
            Op::CollectForget { .. } => Ok(Answer::Done),
            Op::Undelete { to, id } => self.undelete(to, id, at),
            // It takes the row on trust. `Deaths` judges that.
            Op::Revive { path, row, fields, if_version: None } => {
                self.make(path, Kind::File, fields, at)?;
                self.node_mut(path)?.id = row.id;
                Ok(Answer::Changed { version: at.number })
            }
            Op::Revive { path, row, fields, if_version } => {
                let guard = Guard { if_id: Some(row.id), if_version, token: None };
                self.write(Op::Update { path, fields, guard }, at)
            }
            Op::Make { path, kind, fields } => {
                let id = self.make(path, kind, fields, at).map(|()| at.number)?;
                Ok(if let Op::Make { .. } = op {
                    Answer::Made { id }
                } else {
                    Answer::Created { id }
                })
            }
            Op::Update { path, fields, guard } => {
                let node = self.node_mut(path)?;
                refuse_if(node.is_directory && fields.size.is_some(), Error::IsADirectory)?;
                let changes_target = fields.size.is_some() || fields.data.is_some();
                refuse_if(node.is_symlink && changes_target, Error::Invalid)?;
                let before = node.clone();
                node.set(fields, at)?;
                check_identity(Some(&before), guard)?;
                node.check_token(guard.token, at)?;
                node.lease.take_if(|lease| lease.ends_ms < at.log_ms);
                Ok(Answer::Changed { version: node.version })
            }
            Op::Remove { path, guard } => {
                let node = self.node(path)?;
                refuse_if(self.below(path).next().is_some(), Error::NotEmpty)?;
                refuse_if(self.is_collecting_volume(path), Error::NotEmpty)?;
                refuse_if(self.is_volume_with_trashed(path, at.log_ms), Error::NotEmpty)?;
                check_identity(Some(node), guard)?;
                node.check_token(guard.token, at)?;
                self.discard(path, at);
                Ok(Answer::Done)
            }
            Op::Move { from, to, replace, guard, to_guard } => {
                self.rename(from, to, replace, [guard, to_guard], at)?;
                let changed = Answer::Changed { version: self.nodes[to].version };
                Ok(if matches!(op, Op::Move { .. }) { changed } else { Answer::Done })
            }
            Op::Limit { path, if_id, names, bytes } => {
                let node = self.node_mut(path)?;
                refuse_if(!node.is_directory, Error::NotADirectory)?;
                check_identity(Some(node), Guard { if_id, ..Guard::default() })?;
                (node.most_names, node.most_bytes) = (names, bytes);
                Ok(Answer::Done)
            }
            Op::Lease { path, if_id, action } => self.node_mut(path)?.lease(if_id, action, at),
            _ => unreachable!("{op:?} is not well formed"),
        }
    }

    fn make(
        &mut self,
        path: &str,
        kind: Kind,
        fields: Fields<'_>,
        at: Circumstances,
    ) -> Result<(), Error> {
        refuse_if(self.lookup(path)?.is_some(), Error::Exists)?;
        let (is_directory, is_symlink) = (kind == Kind::Directory, kind == Kind::Symlink);
        refuse_if(!is_directory && is_volume(path), Error::Invalid)?;
        let mode = match kind {
            Kind::File => DEFAULT_FILE_MODE,
            Kind::Directory => DEFAULT_DIRECTORY_MODE,
            Kind::Symlink => DEFAULT_SYMLINK_MODE,
        };
        let mut node = Node { is_directory, is_symlink, id: at.number, mode, ..Node::default() };
        node.set(fields, at)?;
        if is_symlink {
            node.size = node.details.data.len() as u64;
        }
        self.nodes.insert(path.into(), node);
        Ok(())
    }

    fn rename(
        &mut self,
        from: &str,
        to: &str,
        replace: bool,
        [guard, to_guard]: [Guard; 2],
        at: Circumstances,
    ) -> Result<(), Error> {
        let (source, target) = (self.lookup(from)?, self.lookup(to)?);
        let source = source.ok_or(Error::NotFound)?;
        refuse_if(target.is_some() && !replace, Error::Exists)?;
        let identities = check_identity(Some(source), guard).and(check_identity(target, to_guard));
        if from == to {
            return identities;
        }
        refuse_if(is_below(to, from), Error::Invalid)?;
        refuse_if(is_below(from, to), Error::NotEmpty)?;
        if let Some(target) = target {
            refuse_if(source.is_directory && !target.is_directory, Error::NotADirectory)?;
            refuse_if(!source.is_directory && target.is_directory, Error::IsADirectory)?;
            refuse_if(self.below(to).next().is_some(), Error::NotEmpty)?;
        }
        if volume(from) != volume(to) {
            let names_a_volume = is_volume(from) || is_volume(to);
            refuse_if(source.is_directory && names_a_volume, Error::CrossVolume)?;
            refuse_if(is_volume(to), Error::Invalid)?;
        }
        identities?;
        source.check_token(guard.token, at)?;
        target.unwrap_or(&Node::default()).check_token(to_guard.token, at)?;

        self.discard(to, at);
        let moved = self.detach(from);
        self.attach(to, moved);
        Ok(())
    }

    fn node_mut(&mut self, path: &str) -> Result<&mut Node, Error> {
        self.lookup(path)?;
        self.nodes.get_mut(path).ok_or(Error::NotFound)
    }
}

impl Node {
    fn set(&mut self, fields: Fields<'_>, at: Circumstances) -> Result<(), Error> {
        self.size = fields.size.unwrap_or(self.size);
        self.mode = fields.mode.unwrap_or(self.mode);
        self.owner = fields.owner.unwrap_or(self.owner);
        self.group = fields.group.unwrap_or(self.group);
        self.mtime_ms = fields.mtime_ms.unwrap_or(at.wall_ms);
        (self.ctime_ms, self.version) = (at.wall_ms, at.number);
        if let Some(data) = fields.data {
            self.details.data = data.into();
        }
        let xattrs = &mut self.details.xattrs;
        for (name, value) in fields.xattrs.iter() {
            xattrs.remove(name);
            xattrs.extend(value.map(|value| (name.into(), value.into())));
        }
        refuse_if(
            !xattrs_fit(xattrs.iter().map(|(name, it)| name.len() + it.len())),
            Error::Invalid,
        )
    }

    fn lease(&mut self, if_id: Option<u64>, action: LeaseAction, at: Circumstances) -> Outcome {
        refuse_if(self.is_directory, Error::IsADirectory)?;
        check_identity(Some(self), Guard { if_id, ..Guard::default() })?;
        let term = |token, ttl_ms| Some(Term { token, ttl_ms, ends_ms: at.log_ms + ttl_ms });
        self.lease = match action {
            LeaseAction::Acquire { ttl_ms } => {
                self.check_token(None, at)?;
                term(at.number, ttl_ms)
            }
            LeaseAction::Renew { token, ttl_ms } => {
                self.check_token(Some(token), at)?;
                self.lease.and_then(|last| term(token, ttl_ms.unwrap_or(last.ttl_ms)))
            }
            LeaseAction::Release { token } => {
                self.check_token(Some(token), at)?;
                None
            }
        };
        Ok(self.lease.map_or(Answer::Done, |lease| Answer::Leased { token: lease.token }))
    }

    pub(super) fn check_token(&self, given: Option<u64>, at: Circumstances) -> Result<(), Error> {
        let live = self.live_lease(at.log_ms).map(|lease| lease.token);
        refuse_if(given != live, if given.is_none() { Error::LeaseHeld } else { Error::LeaseLost })
    }
}

pub(super) fn check_identity(node: Option<&Node>, guard: Guard) -> Result<(), Error> {
    let has_id = guard.if_id.is_none_or(|id| node.is_some_and(|node| node.id == id));
    let has_version = guard.if_version.is_none_or(|it| node.is_some_and(|node| node.version == it));
    refuse_if(!has_id || !has_version, Error::VersionMismatch)
}

pub(super) fn refuse_if(condition: bool, error: Error) -> Result<(), Error> {
    if condition { Err(error) } else { Ok(()) }
}
