//! Serves many lines at once, and answers them in the order of the input.
//!
//! One thread reads, tasks parse and serve, and the caller's thread starts the lines and prints.

use std::collections::VecDeque;
use std::io::{self, BufReader, BufWriter, Write};
use std::sync::Arc;

use gridlog_client::{Cluster, Namespace};
use gridlog_metadata::api::{Guard, Op};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::path_locks::{Access, PathLocks};
use super::request::Line;
use super::{parse, read_line, serve};

/// One task parses the whole lines that a read of this size has brought.
const CHUNK_BYTES: usize = 8 << 10;
const CHUNKS_AHEAD: usize = 8;

/// A line or the answer that refuses it, and what the line reads or writes.
type Parsed = (Result<Line, String>, Access);
type Chunk = io::Result<JoinHandle<VecDeque<Parsed>>>;

pub async fn serve_input(most: usize, namespace: Namespace, cluster: Cluster) -> io::Result<()> {
    let (sender, mut chunks) = mpsc::channel(CHUNKS_AHEAD);
    let (runtime, service) = (Handle::current(), Arc::new((namespace, cluster)));
    std::thread::spawn(move || read_chunks(&sender, &runtime));

    let (mut waiting, mut running) = (VecDeque::<Parsed>::new(), VecDeque::new());
    let (mut locks, mut output) = (PathLocks::default(), BufWriter::new(io::stdout().lock()));
    let mut outcome = Ok(());
    loop {
        while running.len() < most
            && let Some((line, access)) = waiting.pop_front_if(|it| locks.try_lock(&it.1))
        {
            running.push_back((tokio::spawn(answer(line, service.clone())), access));
        }
        let oldest = running.front_mut().map(|(task, _)| task);
        if !oldest.as_ref().is_some_and(|task| task.is_finished()) {
            output.flush()?;
        }
        tokio::select! {
            biased;
            Some(answer) = async { Some(oldest?.await) } => {
                output.write_all(answer?.as_bytes())?;
                locks.unlock(&running.pop_front().expect("it has just finished").1);
            }
            Some(chunk) = chunks.recv(), if waiting.is_empty() => match chunk {
                Ok(parsing) => waiting = parsing.await?,
                // The lines that have begun are still answered.
                Err(error) => outcome = Err(error),
            },
            else => return outcome,
        }
    }
}

async fn answer(line: Result<Line, String>, service: Arc<(Namespace, Cluster)>) -> String {
    let answer = match line {
        Ok(line) => serve(&line, &service.0, &service.1).await.to_string(),
        Err(refusal) => refusal,
    };
    answer + "\n"
}

/// It never waits for input while it holds a line, since a script may wait for that line's answer.
fn read_chunks(chunks: &mpsc::Sender<Chunk>, runtime: &Handle) {
    let mut input = BufReader::with_capacity(CHUNK_BYTES, io::stdin().lock());
    let (mut line, mut lines) = (Vec::new(), Vec::new());
    loop {
        match read_line(&mut input, &mut line) {
            Ok(true) => lines.push(line.clone()),
            Ok(false) => return,
            Err(error) => return drop(chunks.blocking_send(Err(error))),
        }
        if !input.buffer().contains(&b'\n') {
            let lines = std::mem::take(&mut lines).into_iter();
            let parsing = runtime.spawn(async { lines.map(|it| parse_with_access(&it)).collect() });
            if chunks.blocking_send(Ok(parsing)).is_err() {
                return;
            }
        }
    }
}

fn parse_with_access(text: &[u8]) -> Parsed {
    let line = parse(text).map_err(|refusal| refusal.to_string());
    let access = match &line {
        // Like a change of the whole tree, it waits for the earlier lines and holds up the later ones.
        Ok(line) if line.is_settle() => {
            Access::of(Op::Remove { path: "/", guard: Guard::default() })
        }
        line => line.as_ref().ok().and_then(Line::op).map(Access::of).unwrap_or_default(),
    };
    (line, access)
}
