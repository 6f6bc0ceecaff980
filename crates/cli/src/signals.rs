//! How a command that follows something is ended.

use std::time::Duration;
use std::{io, process, thread};

use crate::common::{self, block_on};

/// After a signal, a command has this long to finish what it is printing.
const GRACE: Duration = Duration::from_secs(3);

/// As [`common::interrupted`]. If the command then cannot end, because nobody reads its output, the
/// process exits without it. It says nothing, since standard error may be the same pipe.
pub fn interrupted() -> io::Result<impl Future<Output = ()>> {
    let signal = common::interrupted()?;
    thread::Builder::new().spawn(|| {
        block_on::<()>(async {
            common::interrupted()?.await;
            tokio::time::sleep(GRACE).await;
            process::exit(1)
        })
    })?;
    Ok(signal)
}
