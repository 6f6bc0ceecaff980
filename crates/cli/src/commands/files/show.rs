//! Prints answers for people.

use std::io::{self, Write};

use gridlog_metadata::api::{Answer, Attributes, DeadPage, Details, FullEntry, Kind, Op, Quota};

use crate::common::say;
use crate::escape;

#[derive(clap::Args, Clone, Copy, Default)]
pub struct ListFormat {
    /// Show mode, owner, size and version too, and where each link points
    #[arg(short, long)]
    pub long: bool,
    /// End each entry with NUL instead of a newline, and do not escape names
    #[arg(short = '0', long)]
    zero: bool,
}

impl ListFormat {
    fn text(self, name: &str) -> String {
        if self.zero { name.into() } else { escape::line(name) }
    }
}

pub fn answer(op: Op<'_>, answer: &Answer, format: ListFormat) -> io::Result<()> {
    match answer {
        Answer::Changed { .. } if !matches!(op.general(), Op::Update { .. }) => Ok(()),
        Answer::Changed { version: number } | Answer::Leased { token: number } => say!("{number}"),
        Answer::Stat(found) => attributes(found),
        Answer::FullStat(found, its) => attributes(found).and_then(|()| details(found.kind, its)),
        // A page is printed at once, since standard output would write each line on its own.
        Answer::Page { entries, .. } => {
            let lines = entries.iter().map(|it| entry(&it.name, &it.attributes, None, format));
            io::stdout().write_all(lines.collect::<String>().as_bytes())
        }
        Answer::FullPage { entries, .. } => {
            let lines = entries.iter().map(|FullEntry { name, attributes, details }| {
                entry(name, attributes, details.target(attributes.kind), format)
            });
            io::stdout().write_all(lines.collect::<String>().as_bytes())
        }
        Answer::Trash(page) => page.entries.iter().try_for_each(|entry| {
            let slash = if entry.kind == Kind::Directory { "/" } else { "" };
            say!("{} {}{slash}", entry.id, escape::line(&entry.path))
        }),
        Answer::Dead(DeadPage { entries, receipt: Some(receipt) }) => {
            let lines = entries.iter().map(|dead| {
                let what = if dead.is_overwrite { "overwrite" } else { "file" };
                format!("{what} {} {} {}\n", dead.id, dead.size, escape::line(&dead.details.data))
            });
            say!("{}receipt {receipt}", lines.collect::<String>())
        }
        Answer::Forgotten(true) => say!("forgotten"),
        Answer::Forgotten(false) => {
            say!("not forgotten: all or part of that page has gone, so list again")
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
        _ => Ok(()),
    }
}

fn attributes(attributes: &Attributes) -> io::Result<()> {
    let Attributes { kind, id, size, mode, owner, group, mtime_ms, ctime_ms, version, lease } =
        attributes;
    let kind = match kind {
        Kind::File => "file",
        Kind::Directory => "directory",
        Kind::Symlink => "symlink",
    };
    say!("kind:     {kind}\nid:       {id}\nsize:     {size}\nmode:     {mode:04o}")?;
    say!("owner:    {owner}\ngroup:    {group}\nmtime_ms: {mtime_ms}\nctime_ms: {ctime_ms}")?;
    say!("version:  {version}")?;
    lease.map_or(Ok(()), |lease| {
        say!("lease:    token {}, {} ms left", lease.token, lease.remaining_ms)
    })
}

fn details(kind: Kind, details: &Details) -> io::Result<()> {
    if !details.data.is_empty() {
        let label = if kind == Kind::Symlink { "target:" } else { "data:" };
        say!("{label:9} {}", escape::line(&details.data))?;
    }
    details.xattrs.iter().try_for_each(|(name, value)| {
        say!("xattr:    {}={}", escape::word(name), escape::line(value))
    })
}

fn entry(name: &str, attributes: &Attributes, target: Option<&str>, format: ListFormat) -> String {
    let Attributes { kind, size, mode, owner, version, .. } = attributes;
    let slash = if *kind == Kind::Directory { "/" } else { "" };
    let target = target.map(|target| format!(" -> {}", format.text(target))).unwrap_or_default();
    let end = if format.zero { '\0' } else { '\n' };
    let long = format.long.then(|| format!("{mode:04o} {owner:>6} {size:>14} v{version:<4} "));
    format!("{}{}{slash}{target}{end}", long.unwrap_or_default(), format.text(name))
}
