//! The commands that people type to use the namespace.

mod collect;
mod fields;
mod show;
mod slashes;
pub mod txn;
mod words;

use std::io::{self, Write};
use std::time::Duration;

use gridlog_client::{Error, Namespace};
use gridlog_cluster::stock;
use gridlog_metadata::api::{self, Answer, Fields, Kind, LeaseAction, Op, Xattrs};

use self::collect::CollectCommand;
use self::fields::{AttributeArgs, DataArgs, Followed, GuardArgs, IfId, TargetGuardArgs};
use self::show::ListFormat;
use crate::common::{ConfigPath, Timeout, seconds};
use crate::errors;
use crate::session::with_client;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a directory, or at the top level a volume
    Mkdir {
        #[command(flatten)]
        target: Target,
        /// Make the directories above it too, and accept one that exists
        #[arg(short, long)]
        parents: bool,
        #[command(flatten)]
        attributes: AttributeArgs,
        #[command(flatten)]
        data: DataArgs,
    },
    /// Make a file, inside a volume
    Create {
        #[command(flatten)]
        target: Target,
        /// Its size in bytes, or with a unit as in 10G
        #[arg(long, value_parser = size)]
        size: Option<u64>,
        #[command(flatten)]
        attributes: AttributeArgs,
        #[command(flatten)]
        data: DataArgs,
    },
    /// Make a symbolic link, which the service stores and never follows
    Symlink {
        #[command(flatten)]
        target: Target,
        /// Where the link points
        #[arg(value_name = "TARGET")]
        points_to: String,
        #[command(flatten)]
        attributes: AttributeArgs,
    },
    /// Show the attributes of an entry
    Stat {
        #[command(flatten)]
        target: Target,
        /// Show its data, its extended attributes and a link's target too, escaped as `ls` escapes names
        #[arg(long)]
        full: bool,
    },
    /// List a directory, or the volumes
    ///
    /// Each entry is one line. Backslashes and control characters in a name are escaped, and
    /// bash's `printf %b` restores them.
    Ls {
        #[arg(default_value = "/", value_parser = path)]
        path: String,
        #[command(flatten)]
        format: ListFormat,
        #[command(flatten)]
        timeout: Timeout,
    },
    /// Rename a file or a whole directory, atomically
    Mv {
        #[arg(value_parser = path_as_typed)]
        from: String,
        /// The whole new path, or a directory to move it into if it ends with a slash
        #[arg(value_parser = path_as_typed)]
        to: String,
        /// Replace what is at TO, as rename(2) does
        #[arg(long, group = "onto")]
        replace: bool,
        /// Swap FROM and TO, which must both exist. If TO ends with a slash, both must be directories
        #[arg(long, group = "onto")]
        exchange: bool,
        #[command(flatten)]
        guard: GuardArgs,
        #[command(flatten)]
        to_guard: TargetGuardArgs,
        #[command(flatten)]
        timeout: Timeout,
    },
    /// Delete a file, a link or an empty directory, or with -r a whole subtree
    Rm {
        /// Such as /acme/reports/q1. If it ends with a slash, it must be a directory
        #[arg(value_parser = path_as_typed)]
        path: String,
        #[command(flatten)]
        timeout: Timeout,
        /// Delete all that is below it too, at once
        #[arg(short, short_alias = 'R', long)]
        recursive: bool,
        /// Succeed if there is no such entry
        #[arg(short, long, conflicts_with_all = ["if_id", "if_version", "token"])]
        force: bool,
        /// Keep it out of the volume's trash
        #[arg(long, requires = "recursive")]
        permanent: bool,
        /// Delete the files below it even if they are leased
        #[arg(long, requires = "recursive")]
        break_leases: bool,
        #[command(flatten)]
        guard: GuardArgs,
    },
    /// Change attributes, and print the new version
    SetAttr {
        #[command(flatten)]
        target: Target,
        /// Its size in bytes, or with a unit as in 10G
        #[arg(long, value_parser = size)]
        size: Option<u64>,
        #[command(flatten)]
        attributes: AttributeArgs,
        #[command(flatten)]
        data: DataArgs,
        /// Remove an extended attribute. It may be repeated
        #[arg(long, value_name = "NAME")]
        remove_xattr: Vec<String>,
        #[command(flatten)]
        followed: Followed,
        #[command(flatten)]
        guard: GuardArgs,
    },
    /// Take, keep or give up an exclusive lease on a file
    #[command(subcommand)]
    Lease(LeaseCommand),
    /// Limit the names and bytes below a directory
    #[command(subcommand)]
    Quota(QuotaCommand),
    /// Keep what is deleted or replaced in a volume for a while, or list it
    #[command(subcommand)]
    Trash(TrashCommand),
    /// Bring an entry back from the trash, with all that was below it and the same IDs
    Undelete {
        /// Its ID, as `gridlog trash list` shows it
        id: u64,
        #[command(flatten)]
        target: Target,
    },
    /// Learn which of a volume's files have gone for good, to erase their contents
    #[command(subcommand)]
    Collect(CollectCommand),
}

#[derive(clap::Subcommand)]
pub enum TrashCommand {
    /// Set how long a volume keeps each entry. The new term applies to what is in the trash too
    Set {
        #[command(flatten)]
        target: Target,
        /// 0 empties the trash, and is what a new volume has
        #[arg(long, value_name = "SECONDS")]
        keep: u64,
    },
    /// Show the ID and the former path of each entry that can be brought back
    List(Target),
}

#[derive(clap::Subcommand)]
pub enum LeaseCommand {
    /// Take the lease, and print its fencing token
    Acquire {
        #[command(flatten)]
        target: Target,
        /// How long it lasts
        #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds)]
        ttl: Duration,
        #[command(flatten)]
        id: IfId,
    },
    /// Start the lease's term afresh
    Renew {
        #[command(flatten)]
        target: Target,
        /// What `acquire` printed
        #[arg(long)]
        token: u64,
        #[command(flatten)]
        followed: Followed,
        /// How long it lasts [default: as long as last time]
        #[arg(long, value_name = "SECONDS", value_parser = seconds)]
        ttl: Option<Duration>,
        #[command(flatten)]
        id: IfId,
    },
    /// End the lease now
    Release {
        #[command(flatten)]
        target: Target,
        /// What `acquire` printed
        #[arg(long)]
        token: u64,
        #[command(flatten)]
        followed: Followed,
        #[command(flatten)]
        id: IfId,
    },
}

#[derive(clap::Subcommand)]
pub enum QuotaCommand {
    /// Set both limits. One that is not given is removed
    Set {
        #[command(flatten)]
        target: Target,
        /// The most files and directories
        #[arg(long, value_name = "N")]
        names: Option<u64>,
        /// The most bytes, in all the files together, such as 10G
        #[arg(long, value_name = "SIZE", value_parser = size)]
        bytes: Option<u64>,
        #[command(flatten)]
        id: IfId,
    },
    /// Show the limits, and how much is used
    Get(Target),
}

#[derive(clap::Args)]
pub struct Target {
    /// Such as /acme/reports/q1, where acme is the volume
    #[arg(value_parser = path)]
    path: String,
    #[command(flatten)]
    timeout: Timeout,
}

/// The service's paths have no slash at their end. See [`slashes`] for where a typed one matters.
pub fn without_last_slash(text: &str) -> &str {
    text.strip_suffix('/').filter(|rest| !rest.is_empty()).unwrap_or(text)
}

pub fn path(text: &str) -> Result<String, String> {
    let text = without_last_slash(text);
    gridlog_metadata::Path::parse(text)
        .map(|_| text.to_owned())
        .map_err(|_| gridlog_metadata::api::fault_of_path(text))
}

fn path_as_typed(text: &str) -> Result<String, String> {
    path(text).map(|_| text.to_owned())
}

/// As in coreutils, `G` and `GiB` are powers of 1,024, and `GB` is a power of 1,000.
fn size(text: &str) -> Result<u64, &'static str> {
    let units = parse_size::Config::new();
    let units = if text.ends_with(['b', 'B']) { units } else { units.with_binary() };
    units
        .parse_size(text)
        .map_err(|_| "give a number of bytes, or one with a unit such as 4K, 1.5G or 10GB")
}

impl Command {
    /// The changes to extended attributes, which its operation borrows.
    fn xattrs(&self) -> Xattrs {
        match self {
            Command::Mkdir { attributes, .. }
            | Command::Create { attributes, .. }
            | Command::Symlink { attributes, .. } => attributes.xattrs(&[]),
            Command::SetAttr { attributes, remove_xattr, .. } => attributes.xattrs(remove_xattr),
            _ => Xattrs::default(),
        }
    }

    fn followed_id(&self) -> Option<u64> {
        match self {
            Command::SetAttr { followed, .. }
            | Command::Lease(
                LeaseCommand::Renew { followed, .. } | LeaseCommand::Release { followed, .. },
            ) => followed.id,
            _ => None,
        }
    }

    fn followed_op<'a>(&'a self, xattrs: &'a Xattrs) -> (Op<'a>, &'a Timeout) {
        let (op, timeout) = self.op(xattrs);
        (self.followed_id().and_then(|id| op.following(Some(id))).unwrap_or(op), timeout)
    }

    fn op<'a>(&'a self, xattrs: &'a Xattrs) -> (Op<'a>, &'a Timeout) {
        let fields = |attributes: &AttributeArgs, size, data| Fields {
            size,
            data,
            ..attributes.fields(xattrs)
        };
        match *self {
            Command::Mkdir { ref target, parents, ref attributes, ref data } => {
                let fields = fields(attributes, None, data.bytes());
                target.with(|path| match parents {
                    true => Op::MakeAll { path, fields },
                    false => Op::Make { path, kind: Kind::Directory, fields },
                })
            }
            Command::Create { ref target, size, ref attributes, ref data } => {
                let fields = fields(attributes, size, data.bytes());
                target.with(|path| Op::Make { path, kind: Kind::File, fields })
            }
            Command::Symlink { ref target, ref points_to, ref attributes } => {
                let fields = fields(attributes, None, Some(points_to.as_bytes()));
                target.with(|path| Op::Make { path, kind: Kind::Symlink, fields })
            }
            Command::Stat { ref target, full: false } => target.with(|path| Op::Stat { path }),
            Command::Stat { ref target, full: true } => target.with(|path| Op::StatFull { path }),
            Command::Ls { ref path, format, ref timeout } => (list(path, None, format), timeout),
            Command::Mv {
                ref from, ref to, exchange: true, guard, to_guard, ref timeout, ..
            } => {
                let (from, to) = (without_last_slash(from), without_last_slash(to));
                let (guard, to_guard) = (guard.into(), to_guard.into());
                (Op::Exchange { from, to, guard, to_guard }, timeout)
            }
            Command::Mv { ref from, ref to, replace, guard, to_guard, ref timeout, .. } => {
                let (from, to) = (without_last_slash(from), without_last_slash(to));
                let (guard, to_guard) = (guard.into(), to_guard.into());
                (Op::Move { from, to, replace, guard, to_guard }, timeout)
            }
            Command::Rm {
                ref path,
                ref timeout,
                recursive: true,
                permanent,
                break_leases,
                guard,
                ..
            } => {
                let (path, guard) = (without_last_slash(path), guard.into());
                let leases =
                    if break_leases { api::EndedLeases::All } else { api::EndedLeases::NONE };
                (
                    Op::RemoveAll { path, guard, is_permanent: permanent }.ending_leases(leases),
                    timeout,
                )
            }
            Command::Rm { ref path, ref timeout, guard, .. } => {
                (Op::Remove { path: without_last_slash(path), guard: guard.into() }, timeout)
            }
            Command::SetAttr { ref target, size, ref attributes, ref data, guard, .. } => {
                let fields = fields(attributes, size, data.bytes());
                target.with(|path| Op::Update { path, fields, guard: guard.into() })
            }
            Command::Trash(TrashCommand::Set { ref target, keep: keep_s }) => {
                target.with(|path| Op::TrashSet { path, keep_s })
            }
            Command::Trash(TrashCommand::List(ref target)) => {
                target.with(|path| Op::TrashList { path, after: None, limit: None })
            }
            Command::Undelete { id, ref target } => target.with(|to| Op::Undelete { to, id }),
            Command::Lease(ref command) => command.op(),
            Command::Collect(ref command) => command.op(),
            Command::Quota(QuotaCommand::Set { ref target, names, bytes, id: IfId { if_id } }) => {
                target.with(|path| Op::Limit { path, if_id, names, bytes })
            }
            Command::Quota(QuotaCommand::Get(ref target)) => {
                target.with(|path| Op::QuotaGet { path })
            }
        }
    }
}

fn list<'a>(path: &'a str, after: Option<&'a str>, format: ListFormat) -> Op<'a> {
    match format.long {
        true => Op::ListFull { path, after, limit: None },
        false => Op::List { path, after, limit: None },
    }
}

impl LeaseCommand {
    fn op(&self) -> (Op<'_>, &Timeout) {
        // Rounded up, so that the lease is never shorter than its holder counts on.
        let ms = |ttl: Duration| ttl.as_nanos().div_ceil(1_000_000) as u64;
        let (target, IfId { if_id }, action) = match *self {
            LeaseCommand::Acquire { ref target, ttl, id } => {
                (target, id, LeaseAction::Acquire { ttl_ms: ms(ttl) })
            }
            LeaseCommand::Renew { ref target, token, ttl, id, .. } => {
                (target, id, LeaseAction::Renew { token, ttl_ms: ttl.map(ms) })
            }
            LeaseCommand::Release { ref target, token, id, .. } => {
                (target, id, LeaseAction::Release { token })
            }
        };
        target.with(|path| Op::Lease { path, if_id, action })
    }
}

impl Target {
    fn with<'a>(&'a self, op: impl FnOnce(&'a str) -> Op<'a>) -> (Op<'a>, &'a Timeout) {
        (op(&self.path), &self.timeout)
    }
}

pub fn run(command: Command, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster: gridlog_client::Cluster = config.cluster_of(stock::METADATA)?;
    let xattrs = command.xattrs();
    let (op, timeout) = command.followed_op(&xattrs);
    let format = if let Command::Ls { format, .. } = command { format } else { Default::default() };
    with_client(timeout, &cluster, async |client| {
        let namespace = Namespace::from(client);
        if let Command::Collect(CollectCommand::On { overwrites, no_overwrites, floor, .. }) =
            command
        {
            let overwrites = (overwrites || no_overwrites).then_some(overwrites);
            return collect::turn_on(&namespace, &cluster, op.path(), (overwrites, floor)).await;
        }
        let explained = |op: Op<'_>, outcome: Result<Answer, Error>| {
            outcome.map_err(|error| errors::about(error, op, &cluster))
        };
        let mut inside = String::new();
        let (sent, outcome) = match slashes::resolve(&command, op, &mut inside, &namespace).await {
            Ok(meant) => (meant, namespace.execute(meant).await),
            Err(error) => (op, Err(error)),
        };
        let mut answer = match (&command, outcome) {
            (Command::Rm { force: true, .. }, Err(Error::Rejected(api::Error::NotFound))) => {
                Answer::Done
            }
            (_, outcome) => explained(sent, outcome)?,
        };
        loop {
            match show::answer(op, &answer, format) {
                Err(error) if !op.is_read() => {
                    anyhow::bail!("it was done, but its result cannot be printed: {error}")
                }
                shown => shown?,
            }
            let path = op.path();
            let next = match (&answer, op) {
                (Answer::Page { entries, more: true }, _) => {
                    list(path, entries.last().map(|it| &*it.name), format)
                }
                (Answer::FullPage { entries, more: true }, _) => {
                    list(path, entries.last().map(|it| &*it.name), format)
                }
                (Answer::Dead(page), Op::CollectList { min_age_s, .. })
                    if page.receipt.is_some() =>
                {
                    Op::CollectList { path, after: page.receipt, min_age_s, limit: None }
                }
                (Answer::Trash(page), _) if page.more => {
                    Op::TrashList { path, after: page.entries.last().map(|it| it.id), limit: None }
                }
                _ => return Ok(io::stdout().flush()?),
            };
            answer = explained(next, namespace.execute(next).await)?;
        }
    })
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(subcommand)]
        command: LeaseCommand,
    }

    #[test]
    fn a_size_may_have_a_unit() {
        let sizes = ["7", "4k", "10G", "1.5MiB", "10GB", "9007199254740991"].map(size);
        assert_eq!(sizes, [7, 4 << 10, 10 << 30, 3 << 19, 10_000_000_000, (1 << 53) - 1].map(Ok));
        assert!(["", "G", "-1", "10X", "99999999999T"].map(size).iter().all(Result::is_err));
    }

    #[test]
    fn a_lease_is_never_shorter_than_the_command_line_asked() {
        for (seconds, ms) in [("0.0019", 2), ("1.001", 1001), ("30", 30_000)] {
            let line = Line::parse_from(["lease", "acquire", "/v/f", "--ttl", seconds]);
            assert_eq!(
                line.command.op().0,
                Op::LeaseAcquire { path: "/v/f", ttl_ms: ms }.general()
            );
        }
    }
}
