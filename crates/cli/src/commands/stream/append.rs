//! `gridlog stream append`

use std::io::{self, BufWriter, Read, Write};
use std::thread;

use anyhow::{Context, anyhow};
use base64::prelude::{BASE64_STANDARD, Engine};
use gridlog_stream::{Batch, Error, MAX_RECORD_BYTES, Rejection, Streams};
use tokio::sync::mpsc;

use super::Service;
use crate::common::eprintln;

const BLOCK_BYTES: usize = 64 << 10;
/// Enough input to fill the next batch while one is in flight.
const QUEUED_BLOCKS: usize = 16;
/// No longer line is a record, even in base64.
const LONGEST_LINE_BYTES: usize = 2 * MAX_RECORD_BYTES;
/// With `--if-end`, input of up to this size is appended whole or not at all.
const ATOMIC_INPUT_BYTES: usize = 255 << 10;
const UTF_8_MARK: &[u8] = "\u{feff}".as_bytes();

/// Append each line of standard input as a record, and print each one's position
///
/// The records keep the order of the lines, and a position is printed only once its record is
/// durable. A line's ending, LF or CR LF, is not part of its record. The first append makes the stream.
#[derive(clap::Args)]
pub struct Args {
    name: String,
    /// Append only if the stream ends at this position, and no other writer's records come between.
    /// Input of up to 255 KiB is appended whole or not at all
    #[arg(long, value_name = "POSITION")]
    if_end: Option<u64>,
    /// Each line is a record in base64
    #[arg(long)]
    base64: bool,
}

struct Appender<'a> {
    args: Args,
    streams: &'a Streams,
    service: &'a Service,
    batch: Batch,
    /// How many lines have been appended.
    done: u64,
    /// Whether all the input must go in one batch.
    is_atomic: bool,
}

pub async fn run(args: Args, streams: &Streams, service: &Service) -> anyhow::Result<()> {
    let (batch, is_atomic) = (Batch::default(), args.if_end.is_some());
    let mut appender = Appender { args, streams, service, batch, done: 0, is_atomic };
    let (mut blocks, mut unread) = (read_input(), Vec::new());
    while let Some(block) = blocks.recv().await {
        unread.extend(block.context("cannot read standard input")?);
        appender.is_atomic &= unread.len() <= ATOMIC_INPUT_BYTES;
        if appender.is_atomic {
            continue;
        }
        let whole = unread.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
        let taken = if unread.len() - whole > LONGEST_LINE_BYTES { unread.len() } else { whole };
        for line in unread[..taken].split_inclusive(|&byte| byte == b'\n') {
            appender.add(line).await?;
        }
        unread.drain(..taken);
        if blocks.is_empty() && appender.args.if_end.is_none() {
            appender.flush().await?;
        }
    }
    for line in unread.split_inclusive(|&byte| byte == b'\n') {
        appender.add(line).await?;
    }
    if appender.lines() == 0 {
        return appender.check_without_records().await.map_err(|error| service.explain(error));
    }
    appender.flush().await
}

/// Reads on a thread of its own, so that input arrives while a batch is in flight.
fn read_input() -> mpsc::Receiver<io::Result<Vec<u8>>> {
    let (sender, blocks) = mpsc::channel(QUEUED_BLOCKS);
    thread::spawn(move || {
        let (mut stdin, mut buffer) = (io::stdin().lock(), vec![0; BLOCK_BYTES]);
        loop {
            let read = stdin.read(&mut buffer).map(|length| buffer[..length].to_vec());
            if read.as_ref().is_ok_and(Vec::is_empty) || sender.blocking_send(read).is_err() {
                return;
            }
        }
    });
    blocks
}

/// Records are bytes, so input that looks like UTF-16 is not converted.
fn without_mark(first_line: &[u8]) -> &[u8] {
    if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] = first_line {
        eprintln!("warning: the input begins as UTF-16 does, but its bytes are taken as they are");
    }
    first_line.strip_prefix(UTF_8_MARK).unwrap_or(first_line)
}

impl Appender<'_> {
    /// How many lines have been appended, or are in the batch.
    fn lines(&self) -> u64 {
        self.done + self.batch.len()
    }

    /// Judges the name and the guard as an append would, without making the stream.
    async fn check_without_records(&self) -> Result<(), Error> {
        let end = match self.streams.info(&self.args.name).await {
            Ok(info) => info.end,
            Err(Error::Rejected(Rejection::NotFound)) => 0,
            Err(Error::Rejected(Rejection::Deleted { end })) => end,
            Err(error) => return Err(error),
        };
        match self.args.if_end {
            Some(expected) if expected != end => Err(Rejection::EndMismatch { end }.into()),
            _ => Ok(()),
        }
    }

    async fn add(&mut self, line: &[u8]) -> anyhow::Result<()> {
        let line = if self.lines() == 0 { without_mark(line) } else { line };
        if line.is_empty() {
            return Ok(());
        }
        let mut pushed = self.push(line);
        if !self.is_atomic
            && pushed.as_ref().is_err_and(|it| it.downcast_ref() == Some(&Rejection::BatchTooLarge))
        {
            self.flush().await?;
            pushed = self.push(line);
        }
        let Err(error) = pushed else { return Ok(()) };
        let error = match error.downcast::<Rejection>() {
            Ok(rejection) => self.service.explain(rejection.into()),
            Err(other) => other,
        };
        let number = self.lines() + 1;
        if self.args.if_end.is_none() {
            self.flush().await?;
        }
        Err(error.context(format!("line {number}, with {} appended before it", self.done)))
    }

    fn push(&mut self, line: &[u8]) -> anyhow::Result<()> {
        let line = line.strip_suffix(b"\r\n").or(line.strip_suffix(b"\n")).unwrap_or(line);
        match self.args.base64 && line.len() <= LONGEST_LINE_BYTES {
            true => Ok(self.batch.push(&BASE64_STANDARD.decode(line).context("not base64")?)?),
            false => Ok(self.batch.push(line)?),
        }
    }

    async fn flush(&mut self) -> anyhow::Result<()> {
        if self.batch.is_empty() {
            return Ok(());
        }
        let (first, last) = (self.done + 1, self.lines());
        let appended = self.streams.append_if(&self.args.name, self.args.if_end, &self.batch).await;
        let positions = appended.map_err(|error| {
            self.service.explain(error).context(format!("cannot append lines {first} to {last}"))
        })?;
        self.args.if_end = self.args.if_end.map(|_| positions.end);
        self.done = last;
        self.batch.clear();
        let mut out = BufWriter::with_capacity(BLOCK_BYTES, io::stdout().lock());
        let printed = positions.into_iter().try_for_each(|position| writeln!(out, "{position}"));
        printed.and_then(|()| out.flush()).map_err(|error| {
            anyhow!("{last} lines were appended, but their positions cannot be printed: {error}")
        })
    }
}
