//! The commands with which a store learns of the files that have gone for good.

use gridlog_metadata::api::{Collection, Op, Receipt};

use super::Target;
use crate::common::Timeout;

#[derive(clap::Subcommand)]
pub enum CollectCommand {
    /// Make a volume report each file that goes for good from now on
    On {
        #[command(flatten)]
        target: Target,
        /// Also report the former data of each file that is given other data
        #[arg(long)]
        overwrites: bool,
        /// Report nothing until it has been dead for this long, such as 48h. Until then `rollback` can
        /// bring it back, and it takes memory [default: the floor that the volume has, or none]
        #[arg(long, value_name = "TIME", value_parser = floor_s)]
        floor: Option<u32>,
    },
    /// Stop that, once all that has been deleted has been collected
    Off {
        #[command(flatten)]
        target: Target,
        /// Stop at once. The contents of the files that were not collected stay in the store
        #[arg(long)]
        force: bool,
    },
    /// Show the dead files that have not been forgotten
    ///
    /// Each has a line `file ID SIZE DATA` or `overwrite ID SIZE DATA`. A line `receipt RECEIPT`
    /// follows each page of them.
    List {
        #[command(flatten)]
        target: Target,
        /// Only those that have been dead for this long
        #[arg(long, value_name = "SECONDS", default_value_t = 0)]
        min_age: u64,
    },
    /// Forget one page of dead files, once their contents have been erased, and print whether it was
    Forget {
        #[command(flatten)]
        target: Target,
        /// What `list` printed after that page
        receipt: Receipt,
    },
}

fn floor_s(text: &str) -> Result<u32, String> {
    let time = Some(crate::common::duration(text)?).filter(|it| it.subsec_nanos() == 0);
    time.and_then(|it| it.as_secs().try_into().ok())
        .ok_or_else(|| "give whole seconds with a unit, such as 48h".into())
}

impl CollectCommand {
    pub fn op(&self) -> (Op<'_>, &Timeout) {
        match *self {
            CollectCommand::On { ref target, overwrites: has_overwrites, floor } => {
                let with_floor =
                    floor.map(|floor_s| Collection::WithFloor { has_overwrites, floor_s });
                let collection = with_floor.or(Some(Collection::with_overwrites(has_overwrites)));
                target.with(|path| Op::CollectSet { path, collection })
            }
            CollectCommand::Off { ref target, force: true } => {
                target.with(|path| Op::CollectAbandon { path })
            }
            CollectCommand::Off { ref target, force: false } => {
                target.with(|path| Op::CollectSet { path, collection: None })
            }
            CollectCommand::List { ref target, min_age: min_age_s } => {
                target.with(|path| Op::CollectList { path, after: None, min_age_s, limit: None })
            }
            CollectCommand::Forget { ref target, receipt } => {
                target.with(|path| Op::CollectForget { path, receipt })
            }
        }
    }
}
