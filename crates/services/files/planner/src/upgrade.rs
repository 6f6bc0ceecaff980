//! What the namespace needs once the log's format has been raised.

use gridlog_metadata::api::{Answer, Op, ROOT_PARTITION, partition_of};

use crate::requests::{self, Error};
use crate::{Writer, holders, observe};

/// Far fewer than a transaction may have on one shard.
const HOLDERS_AT_ONCE: usize = 128;

/// Has each split volume's home tell the holders whether the volume keeps a trash.
///
/// A holder that comes from format 4 assumes so, and sends its deletes to the home until it has been told.
pub async fn refresh_holders(env: &impl Writer) -> Result<(), Error> {
    let mut after = None::<String>;
    loop {
        let list = Op::List { path: "/", after: after.as_deref(), limit: None };
        let Answer::Page { entries, more } = requests::read(env, ROOT_PARTITION, list).await?
        else {
            return Err(Error::Unreadable);
        };
        let volumes = entries.iter().map(|entry| format!("/{}", entry.name));
        let errors = observe::each(volumes, async |path| refresh(env, path).await.err()).await;
        match errors.into_values().next() {
            Some(error) => return Err(error),
            None if more => after = entries.last().map(|entry| entry.name.clone()),
            None => return Ok(()),
        }
    }
}

/// Any transaction that locks the volume will do, whatever its answer. A repeated split changes nothing else.
async fn refresh(env: &impl Writer, path: &str) -> Result<(), Error> {
    let mut others = Vec::from_iter(holders(env, path).await?);
    others.retain(|&holder| holder != partition_of(path));
    for some in others.chunks(HOLDERS_AT_ONCE) {
        let split = Op::Split { path, most_split_directories: 0 };
        if let Err(failure @ Error::Failed(_)) = requests::write(env, some, split, false).await {
            return Err(failure);
        }
    }
    Ok(())
}
