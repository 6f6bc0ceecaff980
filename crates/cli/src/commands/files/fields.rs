//! The options that give an entry its attributes, and those that guard a write.

use std::fs::File;
use std::io::Read;

use gridlog_metadata::api::{Fields, Guard, MAX_DATA_BYTES, Xattrs};

/// What any kind of entry can be given.
#[derive(clap::Args)]
pub struct AttributeArgs {
    /// Permission bits, in octal. They are stored, not enforced
    #[arg(long, value_parser = mode)]
    mode: Option<u32>,
    /// The owner's number
    #[arg(long)]
    owner: Option<u32>,
    /// The group's number
    #[arg(long)]
    group: Option<u32>,
    /// The modification time, in milliseconds since 1970 [default: now]
    #[arg(long, value_name = "MS")]
    mtime_ms: Option<u64>,
    /// Set an extended attribute. It may be repeated, up to 4 KiB in all
    #[arg(long, value_name = "NAME=VALUE", value_parser = xattr)]
    xattr: Vec<(String, String)>,
}

#[derive(clap::Args)]
pub struct DataArgs {
    /// Up to 4 KiB to keep with the entry, such as where its contents are
    #[arg(long, value_name = "TEXT")]
    data: Option<String>,
    /// Take the data from a local file
    #[arg(long, value_name = "FILE", conflicts_with = "data", value_parser = read_data)]
    data_file: Option<Box<[u8]>>,
}

#[derive(clap::Args, Clone, Copy)]
pub struct IfId {
    /// Do it only if the path still names the entry with this ID
    #[arg(long, value_name = "ID")]
    pub if_id: Option<u64>,
}

#[derive(clap::Args, Clone, Copy)]
pub struct GuardArgs {
    #[command(flatten)]
    id: IfId,
    /// Do it only if this is still the version
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
    /// The token of the file's lease
    #[arg(long)]
    token: Option<u64>,
}

#[derive(clap::Args, Clone, Copy)]
pub struct Followed {
    /// The leased file's ID, to reach it even after renames
    #[arg(long, requires = "token", conflicts_with = "if_id")]
    pub id: Option<u64>,
}

/// The guard on what a rename replaces.
#[derive(clap::Args, Clone, Copy)]
pub struct TargetGuardArgs {
    /// Do it only if TO names the entry with this ID
    #[arg(long, value_name = "ID", requires = "onto")]
    to_if_id: Option<u64>,
    /// Do it only if TO has this version
    #[arg(long, value_name = "VERSION", requires = "onto")]
    to_if_version: Option<u64>,
    /// The token of the lease on TO
    #[arg(long, value_name = "TOKEN")]
    to_token: Option<u64>,
}

impl AttributeArgs {
    pub fn xattrs(&self, removed: &[String]) -> Xattrs {
        let set = self.xattr.iter().map(|(name, value)| (name, Some(value)));
        removed.iter().map(|name| (name, None)).chain(set).collect()
    }

    pub fn fields<'a>(&self, xattrs: &'a Xattrs) -> Fields<'a> {
        let AttributeArgs { mode, owner, group, mtime_ms, .. } = *self;
        Fields { mode, owner, group, mtime_ms, xattrs: xattrs.changes(), ..Fields::default() }
    }
}

impl DataArgs {
    pub fn bytes(&self) -> Option<&[u8]> {
        self.data.as_deref().map(str::as_bytes).or(self.data_file.as_deref())
    }
}

impl From<GuardArgs> for Guard {
    fn from(GuardArgs { id: IfId { if_id }, if_version, token }: GuardArgs) -> Guard {
        Guard { if_id, if_version, token }
    }
}

impl From<TargetGuardArgs> for Guard {
    fn from(args: TargetGuardArgs) -> Guard {
        Guard { if_id: args.to_if_id, if_version: args.to_if_version, token: args.to_token }
    }
}

fn xattr(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("give it as NAME=VALUE")?;
    Ok((name.into(), value.into()))
}

/// Of a file that is too long, it reads just enough for the service to refuse.
fn read_data(path: &str) -> std::io::Result<Box<[u8]>> {
    let mut data = Vec::new();
    File::open(path)?.take(MAX_DATA_BYTES as u64 + 1).read_to_end(&mut data)?;
    Ok(data.into())
}

/// To chmod, a leading `+` adds bits. Here it would replace them all, so it is refused.
fn mode(text: &str) -> Result<u32, &'static str> {
    let mode = u32::from_str_radix(text, 8).ok().filter(|_| !text.starts_with('+'));
    mode.ok_or("give the whole mode in octal, such as 644")
}
