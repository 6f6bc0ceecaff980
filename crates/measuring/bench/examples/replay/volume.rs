//! Spreads the workload's busy volumes while they are empty, and then loads its files.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use gridlog_bench::offline::{Step, Traffic, imports};
use gridlog_bench::workload::Workload;
use gridlog_metadata::api::{
    Answer, Error, Imported, MAX_SPLIT_DIRECTORIES, Op, Reply, decode_command, decode_reply,
    volume_of,
};
use gridlog_protocol::PartitionId;

use crate::clients::Clients;
use crate::replica::Replica;

/// How many requests show where the load is.
const SAMPLE: usize = 20_000;

/// Cuts at even steps through a sample of the traffic, in the order of the tree, as the planner does.
pub fn spread<T: Default>(
    clients: &mut Clients<T>,
    replica: &mut Replica,
    mut traffic: impl Traffic,
    partitions: usize,
) -> Result<()> {
    let mut volumes = BTreeMap::<String, Vec<String>>::new();
    for _ in 0..SAMPLE {
        let mut command = Vec::new();
        traffic.next(0, &mut command);
        let path = decode_command(&command)?.0.path();
        volumes.entry(format!("/{}", volume_of(path))).or_default().push(path.into());
    }
    let (mut split, mut unused) = (BTreeSet::new(), (1..).map(PartitionId));
    for (volume, mut paths) in volumes {
        paths.retain(|path| path.len() > volume.len());
        paths.sort_by(|one, other| one.split('/').cmp(other.split('/')));
        let parts = (paths.len() * partitions + SAMPLE / 2) / SAMPLE;
        let mut boundaries = Vec::from_iter((1..parts).map(|it| &paths[it * paths.len() / parts]));
        boundaries.dedup();
        for (path, to) in boundaries.into_iter().zip(&mut unused) {
            let ends = Vec::from_iter(path.match_indices('/').skip(1).map(|(at, _)| at));
            for step in Step::making(&volume, ends.iter().map(|&end| &path[..end])) {
                take(clients, replica, step.op())?;
            }
            for &end in &ends {
                let (directory, rest) = (&path[..end], &path[end + 1..]);
                if split.insert(directory.to_owned()) {
                    let most_split_directories = MAX_SPLIT_DIRECTORIES;
                    take(clients, replica, Op::Split { path: directory, most_split_directories })?;
                }
                // The directory that the boundary passes through stays with the part before it.
                let start =
                    &rest.split_once('/').map_or(rest.into(), |it| format!("{}\u{1}", it.0));
                take(clients, replica, Op::Transfer { path: directory, start, end: None, to })?;
            }
        }
    }
    Ok(())
}

pub fn load<T: Default>(
    clients: &mut Clients<T>,
    replica: &mut Replica,
    workload: &Workload,
) -> Result<()> {
    for import in imports(workload) {
        let steps = import.pieces().into_iter().flat_map(|piece| import.steps(&piece));
        for step in steps.chain(import.last_steps()) {
            let Step::Import { batch, .. } = step else {
                take(clients, replica, step.op())?;
                continue;
            };
            let groups = clients.routes.group_by_owner(&batch);
            let parts = clients.routes.cut_by_owner(&groups.first).into_iter().chain(groups.groups);
            for part in parts.filter(|part| !part.is_empty()) {
                take(clients, replica, part.op())?;
            }
        }
    }
    Ok(())
}

fn take<T: Default>(clients: &mut Clients<T>, replica: &mut Replica, op: Op<'_>) -> Result<()> {
    match decode_reply(&clients.execute(replica, op)?)? {
        Reply::Ok(Answer::Imported(Imported { stopped: Some(error), .. })) => bail!(error),
        Reply::Ok(_) | Reply::Err(Error::Exists) => Ok(()),
        reply => bail!("cannot prepare {}: {reply:?}", op.path()),
    }
}
