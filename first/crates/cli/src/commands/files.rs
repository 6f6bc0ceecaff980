//! The commands that people type to use the namespace.

use std::io;
use std::time::Duration;

use anyhow::anyhow;
use gridlog_client::Namespace;
use gridlog_cluster::Machine;
use gridlog_metadata::api::{Answer, Attributes, Entry, Kind, Op, Quota};

use crate::common::{ConfigPath, Timeout, block_on, say, seconds};
use crate::errors;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a directory, or at the top level a volume
    Mkdir {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        access: Access,
    },
    /// Make a file, inside a volume
    Create {
        #[command(flatten)]
        target: Target,
        /// Its size in bytes
        #[arg(long)]
        size: Option<u64>,
        #[command(flatten)]
        access: Access,
    },
    /// Show the attributes of a file or directory
    Stat(Target),
    /// List a directory, or the volumes
    Ls {
        #[arg(default_value = "/", value_parser = path)]
        path: String,
        /// Show mode, owner, size and version too
        #[arg(short, long)]
        long: bool,
        #[command(flatten)]
        timeout: Timeout,
    },
    /// Rename a file or a whole directory, atomically
    Mv {
        #[arg(value_parser = path)]
        from: String,
        /// The whole new path, not a directory to move it into
        #[arg(value_parser = path)]
        to: String,
        /// Replace what is at TO, as rename(2) does
        #[arg(long)]
        replace: bool,
        /// The token of the lease on FROM
        #[arg(long)]
        token: Option<u64>,
        /// The token of the lease on TO
        #[arg(long, value_name = "TOKEN")]
        to_token: Option<u64>,
        #[command(flatten)]
        timeout: Timeout,
    },
    /// Delete a file or an empty directory
    Rm {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        guard: Guard,
    },
    /// Change attributes, and print the new version
    SetAttr {
        #[command(flatten)]
        target: Target,
        /// Its size in bytes
        #[arg(long)]
        size: Option<u64>,
        #[command(flatten)]
        access: Access,
        #[command(flatten)]
        guard: Guard,
    },
    /// Take, keep or give up an exclusive lease on a file
    #[command(subcommand)]
    Lease(LeaseCommand),
    /// Limit the names and bytes below a directory
    #[command(subcommand)]
    Quota(QuotaCommand),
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
    },
    /// Start the lease's term afresh
    Renew {
        #[command(flatten)]
        target: Target,
        /// What `acquire` printed
        #[arg(long)]
        token: u64,
        /// How long it lasts [default: as long as last time]
        #[arg(long, value_name = "SECONDS", value_parser = seconds)]
        ttl: Option<Duration>,
    },
    /// End the lease now
    Release {
        #[command(flatten)]
        target: Target,
        /// What `acquire` printed
        #[arg(long)]
        token: u64,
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
        /// The most bytes, in all the files together
        #[arg(long, value_name = "N")]
        bytes: Option<u64>,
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

#[derive(clap::Args)]
pub struct Access {
    /// Permission bits, in octal. They are stored, not enforced
    #[arg(long, value_parser = |text: &str| u32::from_str_radix(text, 8).map_err(|_| "give it in octal, such as 644"))]
    mode: Option<u32>,
    /// The owner's number
    #[arg(long)]
    owner: Option<u32>,
}

#[derive(clap::Args)]
pub struct Guard {
    /// Do it only if this is still the version
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
    /// The token of the file's lease
    #[arg(long)]
    token: Option<u64>,
}

/// People type a trailing slash, and mean nothing by it.
pub fn path(text: &str) -> Result<String, &'static str> {
    let text = text.strip_suffix('/').filter(|rest| !rest.is_empty()).unwrap_or(text);
    gridlog_metadata::Path::parse(text).map(|_| text.to_owned()).map_err(|_| errors::PATH_RULES)
}

impl Command {
    fn op(&self) -> (Op<'_>, &Timeout) {
        match *self {
            Command::Mkdir { ref target, access: Access { mode, owner } } => {
                target.with(|path| Op::Mkdir { path, mode, owner })
            }
            Command::Create { ref target, size, access: Access { mode, owner } } => {
                target.with(|path| Op::Create { path, size, mode, owner })
            }
            Command::Stat(ref target) => target.with(|path| Op::Stat { path }),
            Command::Ls { ref path, ref timeout, .. } => {
                (Op::List { path, after: None, limit: None }, timeout)
            }
            Command::Mv { ref from, ref to, replace, token, to_token, ref timeout } => {
                (Op::Rename { from, to, replace, token, to_token }, timeout)
            }
            Command::Rm { ref target, guard: Guard { if_version, token } } => {
                target.with(|path| Op::Delete { path, if_version, token })
            }
            Command::SetAttr {
                ref target,
                size,
                access: Access { mode, owner },
                guard: Guard { if_version, token },
            } => target.with(|path| Op::SetAttr { path, size, mode, owner, if_version, token }),
            Command::Lease(ref command) => command.op(),
            Command::Quota(QuotaCommand::Set { ref target, names, bytes }) => {
                target.with(|path| Op::QuotaSet { path, names, bytes })
            }
            Command::Quota(QuotaCommand::Get(ref target)) => {
                target.with(|path| Op::QuotaGet { path })
            }
        }
    }
}

impl LeaseCommand {
    fn op(&self) -> (Op<'_>, &Timeout) {
        let ms = |ttl: Duration| ttl.as_millis() as u64;
        match *self {
            LeaseCommand::Acquire { ref target, ttl } => {
                target.with(|path| Op::LeaseAcquire { path, ttl_ms: ms(ttl) })
            }
            LeaseCommand::Renew { ref target, token, ttl } => {
                target.with(|path| Op::LeaseRenew { path, token, ttl_ms: ttl.map(ms) })
            }
            LeaseCommand::Release { ref target, token } => {
                target.with(|path| Op::LeaseRelease { path, token })
            }
        }
    }
}

impl Target {
    fn with<'a>(&'a self, op: impl FnOnce(&'a str) -> Op<'a>) -> (Op<'a>, &'a Timeout) {
        (op(&self.path), &self.timeout)
    }
}

pub fn run(command: Command, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster = config.cluster_of(Machine::Metadata)?;
    let ((op, timeout), is_long) =
        (command.op(), matches!(command, Command::Ls { long: true, .. }));
    block_on(async {
        let namespace = Namespace::from(timeout.client(&cluster));
        let execute = async |op: Op<'_>| {
            namespace.execute(op).await.map_err(|error| {
                anyhow!(
                    "{}: {} [{}]",
                    op.path(),
                    errors::explain(error, op, &cluster),
                    errors::code(error)
                )
            })
        };
        let mut answer = execute(op).await?;
        loop {
            show(&answer, is_long)?;
            let Answer::Page { entries, more: true } = &answer else { return Ok(()) };
            let after = entries.last().map(|entry| &*entry.name);
            answer = execute(Op::List { path: op.path(), after, limit: None }).await?;
        }
    })
}

fn show(answer: &Answer, is_long: bool) -> io::Result<()> {
    match answer {
        Answer::Done | Answer::Created { .. } | Answer::Imported(_) => Ok(()),
        Answer::Changed { version: number } | Answer::Leased { token: number } => say!("{number}"),
        Answer::Stat(attributes) => show_attributes(attributes),
        Answer::Page { entries, .. } => {
            entries.iter().try_for_each(|entry| show_entry(entry, is_long))
        }
        Answer::Quota(Quota { names, bytes, used_names, used_bytes }) => {
            let limit = |limit: &Option<u64>| {
                limit.map_or("no limit".into(), |most| format!("limit {most}"))
            };
            say!(
                "names: {used_names} used, {}\nbytes: {used_bytes} used, {}",
                limit(names),
                limit(bytes)
            )
        }
    }
}

fn show_attributes(attributes: &Attributes) -> io::Result<()> {
    let Attributes { kind, id, size, mode, owner, mtime_ms, version, lease } = attributes;
    let kind = if *kind == Kind::Directory { "directory" } else { "file" };
    say!("kind:     {kind}\nid:       {id}\nsize:     {size}\nmode:     {mode:04o}")?;
    say!("owner:    {owner}\nmtime_ms: {mtime_ms}\nversion:  {version}")?;
    lease.map_or(Ok(()), |lease| {
        say!("lease:    token {}, {} ms left", lease.token, lease.remaining_ms)
    })
}

fn show_entry(Entry { name, attributes }: &Entry, is_long: bool) -> io::Result<()> {
    let Attributes { kind, size, mode, owner, version, .. } = attributes;
    let slash = if *kind == Kind::Directory { "/" } else { "" };
    match is_long {
        true => say!("{mode:04o} {owner:>6} {size:>14} v{version:<4} {name}{slash}"),
        false => say!("{name}{slash}"),
    }
}
