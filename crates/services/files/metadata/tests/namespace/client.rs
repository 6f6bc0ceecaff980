//! The simplest client that follows redirects. It caches nothing, and asks the home partition.

use gridlog_machine::parts::Routing;
use gridlog_machine::{PartitionId, Route, codec};
use gridlog_metadata::api::MAX_EXTRA_ROUTE_BYTES;
use gridlog_metadata::api::*;

use crate::service::{Service, decode_exactly, outcome};

const MOST_ATTEMPTS: usize = 12;

/// `path` and the directories above it, from the volume down.
fn ancestry(path: &str) -> Vec<&str> {
    let ends = path.match_indices('/').skip(1).map(|(end, _)| end).chain([path.len()]);
    ends.map(|end| &path[..end]).collect()
}

fn paths_of<'a>(op: Op<'a>) -> Vec<&'a str> {
    op.steps().flat_map(|step| [step.path()].into_iter().chain(step.destination())).collect()
}

pub fn split(path: &str) -> Op<'_> {
    Op::Split { path, most_split_directories: u32::MAX }
}

impl Service {
    /// Sends `op` on `route`, and then wherever redirects lead.
    pub fn follow(&mut self, op: Op<'_>, mut route: Route) -> Reply {
        let mut command = codec::encode(&op);
        self.options.append_to(&mut command);
        for _ in 0..MOST_ATTEMPTS {
            self.at.width = op.width();
            let as_read = op.is_read() && matches!(route, Route::One(_));
            let reply = self.send(route.clone(), as_read, &command);
            route = match reply {
                Reply::Redirect(Redirect::Misrouted) => self.route(op),
                Reply::Redirect(Redirect::NeedsHome) => self.route_with_homes(op),
                Reply::Redirect(Redirect::NeedsHolders) => self.route_with_holders(op),
                Reply::Redirect(Redirect::Paused) => Route::Many(route.partitions().into()),
                Reply::Redirect(Redirect::KeepsTrash) => {
                    command = codec::encode(&op);
                    Options { may_trash: true, ..self.options }.append_to(&mut command);
                    self.route_with_homes(op)
                }
                Reply::Redirect(Redirect::NeedsSplit)
                    if !op.is_about_layout() && !matches!(op.general(), Op::Move { .. }) =>
                {
                    paths_of(op)
                        .into_iter()
                        .flat_map(ancestry)
                        .for_each(|path| _ = self.run(split(path)));
                    self.route_with_holders(op)
                }
                Reply::Redirect(Redirect::NeedsSplit) if op.destination().is_some() => {
                    let (from, to) = (ancestry(op.path()), ancestry(paths_of(op)[1]));
                    from.iter().chain(&to[..to.len() - 1]).for_each(|path| self.split(path));
                    self.route_with_holders(op)
                }
                Reply::Redirect(Redirect::SpansRanges) => return self.joined_page(op),
                reply => return reply,
            };
        }
        panic!("{op:?} is redirected for ever");
    }

    /// The owners of an operation's paths.
    pub fn route(&mut self, op: Op<'_>) -> Route {
        let mut owners = match op {
            Op::List { path, after, .. } => vec![self.owner_in(path, after.unwrap_or(""))],
            Op::CollectForget { receipt, .. } => vec![receipt.queue],
            Op::Transfer { path, start, to, .. } => vec![self.owner_in(path, start), to],
            _ => paths_of(op).into_iter().map(|path| self.owner(path)).collect(),
        };
        owners.extend(op.route().partitions().iter().filter(|&&id| id == ROOT_PARTITION));
        owners.extend(matches!(op, Op::Undelete { .. }).then(|| partition_of(op.path())));
        owners.extend(if let Op::Revive { row, .. } = op { Some(row.queue) } else { None });
        let route = Route::many(owners);
        if route.partitions().len() == 1 { Route::One(route.first()) } else { route }
    }

    pub fn route_with_homes(&mut self, op: Op<'_>) -> Route {
        let homes = paths_of(op).into_iter().map(partition_of);
        let owners = if op.is_read() { op.route() } else { self.route(op) };
        Route::many(homes.chain(owners.partitions().iter().copied()))
    }

    pub fn route_with_holders(&mut self, op: Op<'_>) -> Route {
        let mut all = self.route_with_homes(op).partitions().to_vec();
        paths_of(op).into_iter().for_each(|path| all.extend(self.holders(path)));
        match op {
            Op::MakeAll { .. } => all.push(ROOT_PARTITION),
            Op::Undelete { to, .. } => all.extend(self.holders(ancestry(to)[0])),
            _ => {}
        }
        Route::many(all)
    }

    pub fn owner(&mut self, path: &str) -> PartitionId {
        match path.rsplit_once('/').unwrap() {
            ("", _) => partition_of(path),
            (parent, name) => self.owner_in(parent, name),
        }
    }

    pub fn owner_in(&mut self, directory: &str, name: &str) -> PartitionId {
        let Answer::Routes(mut routes) = self.ask_home(Op::Routes {
            path: directory,
            after: Some(name),
            extra_bytes: MAX_EXTRA_ROUTE_BYTES,
        }) else {
            panic!()
        };
        expand_paths(&mut routes);
        match routes.iter().find(|routes| routes.path == directory) {
            Some(routes) => routes.ranges.iter().rfind(|it| *it.start <= *name).unwrap().owner,
            None => self.owner(directory),
        }
    }

    pub fn holders(&mut self, path: &str) -> Vec<PartitionId> {
        let Answer::Holders(holders) = self.ask_home(Op::Holders { path }) else { panic!() };
        holders
    }

    pub fn ask_home(&mut self, op: Op<'_>) -> Answer {
        outcome(self.send(Route::One(partition_of(op.path())), true, &codec::encode(&op))).unwrap()
    }

    /// Sends a logged read to all holders, and joins their parts.
    fn joined_page(&mut self, op: Op<'_>) -> Reply {
        let Op::List { path, after, limit } = op else { panic!("{op:?} spans ranges") };
        let limit = limit.unwrap_or(MAX_PAGE_ENTRIES).min(MAX_PAGE_ENTRIES) as usize;
        let mut ranges = Vec::new();
        for id in self.holders(path) {
            let (log_ms, mut part) = (self.at.log_ms, Vec::new());
            self.partition(id).read_part(log_ms, &codec::encode(&op), &mut part);
            match decode_exactly(&part) {
                Reply::PagePart(part) => ranges.extend(part),
                // It has only the volume's trash, or its dead files.
                Reply::Redirect(Redirect::Misrouted) if ancestry(path).len() == 1 => {}
                other => panic!("{id} has no part: {other:?}"),
            }
        }
        let (mut entries, mut cursor) = (Vec::new(), Some(after.unwrap_or("")));
        while let Some(name) = cursor.filter(|_| entries.len() <= limit) {
            let has_name = |it: &&ListedRange| {
                *it.start <= *name && it.end.as_deref().is_none_or(|end| name < end)
            };
            let range = ranges.iter().find(has_name).expect("the parts have a gap");
            entries.extend(range.entries.iter().cloned());
            cursor = range.end.as_deref();
        }
        let more = entries.len() > limit;
        entries.truncate(limit);
        Reply::Ok(Answer::Page { entries, more })
    }

    pub fn split(&mut self, path: &str) {
        assert_eq!(self.run(split(path)), Ok(Answer::Done), "{path}");
    }

    pub fn transfer(&mut self, path: &str, start: &str, end: Option<&str>, to: PartitionId) {
        assert_eq!(self.run(Op::Transfer { path, start, end, to }), Ok(Answer::Done));
    }
}
