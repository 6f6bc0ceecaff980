//! The writes, as far as the quota check. Each may leave a mess when it fails: it runs on a copy.

use gridlog_metadata::api::{
    Answer, DEFAULT_DIRECTORY_MODE, DEFAULT_FILE_MODE, Error, Op, Outcome,
};

use super::paths::{is_below, is_volume, volume};
use super::{Circumstances, Namespace, Node, Term};

impl Namespace {
    pub(super) fn write(&mut self, op: Op<'_>, at: Circumstances) -> Outcome {
        match op {
            Op::SetAttr { path: "/", .. }
            | Op::Delete { path: "/", .. }
            | Op::QuotaSet { path: "/", .. }
            | Op::Rename { from: "/", .. }
            | Op::Rename { to: "/", .. } => Err(Error::Invalid),
            Op::Mkdir { path, mode, owner } => {
                let (mode, owner) = (mode.unwrap_or(DEFAULT_DIRECTORY_MODE), owner.unwrap_or(0));
                self.make(path, Node { is_directory: true, mode, owner, ..Node::default() }, at)
            }
            Op::Create { path, size, mode, owner } => {
                let (mode, owner) = (mode.unwrap_or(DEFAULT_FILE_MODE), owner.unwrap_or(0));
                self.make(
                    path,
                    Node { size: size.unwrap_or(0), mode, owner, ..Node::default() },
                    at,
                )
            }
            Op::SetAttr { path, size, mode, owner, if_version, token } => {
                let node = self.node_mut(path)?;
                refuse_if(node.is_directory && size.is_some(), Error::IsADirectory)?;
                node.check_version(if_version)?;
                node.check_token(token, at)?;
                node.size = size.unwrap_or(node.size);
                node.mode = mode.unwrap_or(node.mode);
                node.owner = owner.unwrap_or(node.owner);
                node.mtime_ms = at.wall_ms;
                node.version += 1;
                Ok(Answer::Changed { version: node.version })
            }
            Op::Delete { path, if_version, token } => {
                let node = self.node(path)?;
                refuse_if(self.below(path).next().is_some(), Error::NotEmpty)?;
                node.check_version(if_version)?;
                node.check_token(token, at)?;
                self.nodes.remove(path);
                Ok(Answer::Done)
            }
            Op::Rename { from, to, replace, token, to_token } => {
                self.rename(from, to, replace, [token, to_token], at).map(|()| Answer::Done)
            }
            Op::QuotaSet { path, names, bytes } => {
                let node = self.node_mut(path)?;
                refuse_if(!node.is_directory, Error::NotADirectory)?;
                (node.most_names, node.most_bytes) = (names, bytes);
                Ok(Answer::Done)
            }
            _ => self.node_mut(op.path())?.lease(op, at),
        }
    }

    fn make(&mut self, path: &str, node: Node, at: Circumstances) -> Outcome {
        refuse_if(self.lookup(path)?.is_some(), Error::Exists)?;
        refuse_if(!node.is_directory && is_volume(path), Error::Invalid)?;
        let node = Node { id: at.number, mtime_ms: at.wall_ms, version: 1, ..node };
        self.nodes.insert(path.into(), node);
        Ok(Answer::Created { id: at.number })
    }

    fn rename(
        &mut self,
        from: &str,
        to: &str,
        replace: bool,
        [token, to_token]: [Option<u64>; 2],
        at: Circumstances,
    ) -> Result<(), Error> {
        let (source, target) = (self.lookup(from)?, self.lookup(to)?);
        let source = source.ok_or(Error::NotFound)?;
        refuse_if(target.is_some() && !replace, Error::Exists)?;
        if from == to {
            return Ok(());
        }
        refuse_if(is_below(to, from), Error::Invalid)?;
        refuse_if(is_below(from, to), Error::NotEmpty)?;
        if let Some(target) = target {
            refuse_if(source.is_directory && !target.is_directory, Error::NotADirectory)?;
            refuse_if(!source.is_directory && target.is_directory, Error::IsADirectory)?;
            refuse_if(self.below(to).next().is_some(), Error::NotEmpty)?;
        }
        if volume(from) != volume(to) {
            refuse_if(source.is_directory, Error::CrossVolume)?;
            refuse_if(is_volume(to), Error::Invalid)?;
        }
        source.check_token(token, at)?;
        target.unwrap_or(&Node::default()).check_token(to_token, at)?;

        let moves = |path: &String, _: &mut Node| path == from || is_below(path, from);
        let moved: Vec<_> = self.nodes.extract_if(.., moves).collect();
        for (path, node) in moved {
            self.nodes.insert(format!("{to}{}", &path[from.len()..]), node);
        }
        Ok(())
    }

    fn node_mut(&mut self, path: &str) -> Result<&mut Node, Error> {
        self.lookup(path)?;
        self.nodes.get_mut(path).ok_or(Error::NotFound)
    }
}

impl Node {
    fn lease(&mut self, op: Op<'_>, at: Circumstances) -> Outcome {
        refuse_if(self.is_directory, Error::IsADirectory)?;
        let term = |token, ttl_ms| Some(Term { token, ttl_ms, ends_ms: at.log_ms + ttl_ms });
        self.lease = match op {
            Op::LeaseAcquire { ttl_ms, .. } => {
                self.check_token(None, at)?;
                term(at.number, ttl_ms)
            }
            Op::LeaseRenew { token, ttl_ms, .. } => {
                self.check_token(Some(token), at)?;
                self.lease.and_then(|last| term(token, ttl_ms.unwrap_or(last.ttl_ms)))
            }
            Op::LeaseRelease { token, .. } => {
                self.check_token(Some(token), at)?;
                None
            }
            _ => unreachable!("{op:?} is not about a lease"),
        };
        Ok(self.lease.map_or(Answer::Done, |lease| Answer::Leased { token: lease.token }))
    }

    fn check_version(&self, if_version: Option<u64>) -> Result<(), Error> {
        refuse_if(if_version.is_some_and(|version| version != self.version), Error::VersionMismatch)
    }

    fn check_token(&self, given: Option<u64>, at: Circumstances) -> Result<(), Error> {
        let live = self.live_lease(at.log_ms).map(|lease| lease.token);
        refuse_if(given != live, if given.is_none() { Error::LeaseHeld } else { Error::LeaseLost })
    }
}

fn refuse_if(condition: bool, error: Error) -> Result<(), Error> {
    if condition { Err(error) } else { Ok(()) }
}
