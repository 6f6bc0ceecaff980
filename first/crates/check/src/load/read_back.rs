//! Ends a history by reading everything, so that a lost write cannot go unnoticed.

use std::collections::BTreeSet;

use anyhow::bail;
use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_client::{Cluster, Namespace};
use gridlog_metadata::api::{Answer, Kind, Op};

use super::{PATIENCE, Tape};
use crate::generator::Generator;
use crate::history::{OwnedOp, Reply};

const GROUPS_AT_ONCE: usize = 64;
const CALLER: u32 = u32::MAX;

pub async fn read_back(cluster: &Cluster, tape: &Tape) -> anyhow::Result<()> {
    let client = Namespace::from(cluster.client().with_timeout(PATIENCE));
    let groups: BTreeSet<String> =
        tape.records.lock().unwrap().iter().map(|record| record.group.clone()).collect();
    let read = |group| read_group(&client, tape, group);
    stream::iter(groups).map(Ok).try_for_each_concurrent(GROUPS_AT_ONCE, read).await
}

async fn read_group(client: &Namespace, tape: &Tape, group: String) -> anyhow::Result<()> {
    let mut reads = vec![Generator::list_volumes(&group)];
    while let Some(op) = reads.pop() {
        let entries = match tape.attempt((CALLER, client), &group, &op, None).await {
            Reply::Answered(Ok(Answer::Page { entries, .. })) => entries,
            Reply::Answered(_) => continue,
            failure => bail!("could not read back {op:?}: {failure:?}"),
        };
        for entry in entries.iter().filter(|entry| entry.attributes.kind == Kind::Directory) {
            let path = &format!("{}/{}", op.get().path().trim_end_matches('/'), entry.name);
            if path[1..].starts_with(&group) {
                let list = Op::List { path, after: None, limit: None };
                reads.extend([list, Op::QuotaGet { path }].map(OwnedOp::from));
            }
        }
    }
    Ok(())
}
