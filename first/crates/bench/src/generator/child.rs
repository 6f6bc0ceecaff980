//! A process that holds some of a generator's connections, when one process cannot open them all.
//!
//! Parent and child exchange lines of JSON: a plan and its acknowledgement, then trials and tallies.

use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, anyhow};
use gridlog_cluster::Config;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{self, AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, Lines};
use tokio::process::{ChildStdin, ChildStdout, Command};

use super::team::Team;
use super::{Plan, Trial};
use crate::tally::Tally;

const STOPPED: &str = "a generator process has stopped; its own message is above";

pub struct Child {
    /// Killed when this is dropped.
    _process: tokio::process::Child,
    orders: ChildStdin,
    replies: Lines<BufReader<ChildStdout>>,
}

impl Child {
    pub async fn start(program: &Path, config: &Config, plan: &Plan) -> Result<Child> {
        let mut command = Command::new(program);
        command.args(["bench", "child"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.kill_on_drop(true).spawn().context("cannot start a generator")?;
        let orders = process.stdin.take().expect("it was piped");
        let replies = BufReader::new(process.stdout.take().expect("it was piped")).lines();
        let mut child = Child { _process: process, orders, replies };
        child.ask::<bool>(&(config.to_toml(), plan)).await?;
        Ok(child)
    }

    pub async fn run(&mut self, trial: Trial) -> Result<Tally> {
        self.ask(&trial).await
    }

    async fn ask<T: DeserializeOwned>(&mut self, order: &impl Serialize) -> Result<T> {
        send(&mut self.orders, order).await.context(STOPPED)?;
        receive(&mut self.replies).await?.context(STOPPED)
    }
}

/// The child's side. It ends when its parent does.
pub async fn serve() -> Result<()> {
    let (mut orders, mut replies) = (BufReader::new(io::stdin()).lines(), io::stdout());
    let Some((config, plan)) = receive::<(String, Plan)>(&mut orders).await? else { return Ok(()) };
    let config = Config::from_toml(&config).map_err(|fault| anyhow!(fault))?;
    let mut team = Team::start(&config, &plan).await?;
    send(&mut replies, &true).await?;
    while let Some(trial) = receive(&mut orders).await? {
        tokio::select! {
            tally = team.run(trial) => send(&mut replies, &tally?).await?,
            _ = orders.next_line() => break,
        }
    }
    Ok(())
}

async fn send(to: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> Result<()> {
    to.write_all((serde_json::to_string(message)? + "\n").as_bytes()).await?;
    Ok(to.flush().await?)
}

async fn receive<T: DeserializeOwned>(
    from: &mut Lines<BufReader<impl AsyncRead + Unpin>>,
) -> Result<Option<T>> {
    Ok(from.next_line().await?.map(|line| serde_json::from_str(&line)).transpose()?)
}
