//! `gridlog stream append`

use std::io::{self, BufRead, BufWriter, Read, Write};
use std::thread;

use anyhow::Context;
use base64::prelude::{BASE64_STANDARD, Engine};
use gridlog_stream::{Batch, MAX_RECORD_BYTES, Rejection, Streams};
use tokio::sync::mpsc;

use super::Service;

const BLOCK_BYTES: usize = 64 << 10;
/// Enough input to fill the next batch while one is in flight.
const QUEUED_BLOCKS: usize = 16;
/// No longer line is a record, even in base64.
const LONGEST_LINE_BYTES: usize = 2 * MAX_RECORD_BYTES;

/// Append each line of standard input as a record, and print each one's position
///
/// The records keep the order of the lines, and a position is printed only once its record is
/// durable. A line's ending, LF or CR LF, is not part of its record. The first append makes the stream.
#[derive(clap::Args)]
pub struct Args {
    name: String,
    /// Append only if the first record gets this position, and no other writer's come between.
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
}

pub async fn run(args: Args, streams: &Streams, service: &Service) -> anyhow::Result<()> {
    let mut appender = Appender { args, streams, service, batch: Batch::default(), done: 0 };
    let (mut blocks, mut unread) = (read_input(), Vec::new());
    while let Some(block) = blocks.recv().await {
        unread.extend(block.context("cannot read standard input")?);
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
    if !unread.is_empty() {
        appender.add(&unread).await?;
    }
    appender.flush().await
}

/// Reads on a thread of its own, so that input arrives while a batch is in flight.
fn read_input() -> mpsc::Receiver<io::Result<Vec<u8>>> {
    let (sender, blocks) = mpsc::channel(QUEUED_BLOCKS);
    thread::spawn(move || {
        let (mut stdin, mut buffer) = (io::stdin().lock(), vec![0; BLOCK_BYTES]);
        // The decoder waits for three bytes, and a writer may be waiting for a shorter line's position.
        let mut input: Box<dyn Read> = match stdin.fill_buf() {
            Ok([] | [b'\n'] | [_, b'\n']) => Box::new(stdin),
            _ => Box::new(gridlog_text::decoded(stdin)),
        };
        loop {
            let read = input.read(&mut buffer).map(|length| buffer[..length].to_vec());
            if read.as_ref().is_ok_and(Vec::is_empty) || sender.blocking_send(read).is_err() {
                return;
            }
        }
    });
    blocks
}

impl Appender<'_> {
    async fn add(&mut self, line: &[u8]) -> anyhow::Result<()> {
        let mut pushed = self.push(line);
        if pushed.as_ref().is_err_and(|it| it.downcast_ref() == Some(&Rejection::BatchTooLarge)) {
            self.flush().await?;
            pushed = self.push(line);
        }
        let Err(error) = pushed else { return Ok(()) };
        let number = self.done + self.batch.len() + 1;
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
        let (first, last) = (self.done + 1, self.done + self.batch.len());
        let appended = self.streams.append_if(&self.args.name, self.args.if_end, &self.batch).await;
        let positions = appended.map_err(|error| {
            self.service.explain(error).context(format!("cannot append lines {first} to {last}"))
        })?;
        self.args.if_end = self.args.if_end.map(|_| positions.end);
        self.done = last;
        self.batch.clear();
        let mut out = BufWriter::with_capacity(BLOCK_BYTES, io::stdout().lock());
        positions.into_iter().try_for_each(|position| writeln!(out, "{position}"))?;
        Ok(out.flush()?)
    }
}
