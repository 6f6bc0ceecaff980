use std::collections::BTreeMap;

use anyhow::ensure;
use chrono::{DateTime, SecondsFormat};
use gridlog_cluster::audit_file;
use gridlog_log_client::admin;
use gridlog_protocol::audit_trail::{AuditRecord, BACKUP, RECENT_RECORDS};

use crate::common::{ConfigPath, block_on, eprintln, say};
use crate::table;

/// The orders of which several nodes each record the same event. Any other is taken by one node.
const SHARED_ORDERS: [&str; 3] = ["membership", BACKUP, "restore"];
/// Equal records of those orders from within this time are taken for one event.
const SAME_EVENT_MS: u64 = 60_000;

/// Show who has given which administrative commands, and when
///
/// This merges the latest 1,000 records of each node, and those in this machine's folder of
/// certificates, oldest first. Each of those folders has all of its own in audit.jsonl.
#[derive(clap::Args)]
pub struct Args {
    /// One JSON object a line
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster = config.cluster()?;
    let (membership, trails) = block_on(async {
        let membership = admin::status(&cluster).await?.membership;
        let trails = admin::audit_trails(&cluster, &membership).await;
        Ok((membership, trails))
    })?;
    let (mut all, mut has_answer) = (Vec::new(), false);
    for (node, trail) in trails {
        has_answer |= trail.is_ok();
        let node = membership.name_of(node).to_string();
        match trail {
            Ok(records) => {
                if records.len() >= RECENT_RECORDS {
                    let (first, file) = (time(records[0].time_ms), audit_file::NAME);
                    eprintln!(
                        "warning: the records of {node} before {first} are only in its {file}"
                    );
                }
                all.extend(records.into_iter().map(|record| (node.clone(), record)));
            }
            Err(error) => eprintln!("warning: the records of {node} are missing: {error}"),
        }
    }
    ensure!(has_answer, "no node gave its records");
    match config.load()?.tls.map_or(Ok(Vec::new()), |tls| audit_file::read_tail(&tls.dir)) {
        Ok(records) => all.extend(records.into_iter().map(|record| (String::new(), record))),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
        Err(error) => eprintln!("warning: the records of certificates are missing: {error}"),
    }
    let mut rows = Vec::new();
    for (node, record) in merge(all) {
        if args.json {
            let mut line = serde_json::to_value(record)?;
            line["node"] = node.into();
            say!("{line}")?;
        } else {
            let AuditRecord { time_ms, by, order, detail, outcome } = record;
            let row = [time(time_ms), node, by, order, format!("{detail}: {outcome}")];
            rows.push(row.map(|cell| cell.replace(char::is_control, " ")));
        }
    }
    if !args.json {
        table::print(["TIME", "NODE", "BY", "ORDER", "WHAT"], rows)?;
    }
    Ok(())
}

/// Puts the records in order of time, and keeps only the first node's record of each event.
fn merge(mut all: Vec<(String, AuditRecord)>) -> Vec<(String, AuditRecord)> {
    all.sort_by_key(|(_, record)| record.time_ms);
    let mut kept = BTreeMap::<_, (String, u64)>::new();
    all.retain(|(node, it)| {
        let event = [&it.by, &it.order, &it.detail, &it.outcome].map(String::clone);
        let is_new = kept
            .get(&event)
            .is_none_or(|(first, ms)| first == node || it.time_ms - ms > SAME_EVENT_MS);
        kept.extend(is_new.then_some((event, (node.clone(), it.time_ms))));
        is_new || !SHARED_ORDERS.contains(&&*it.order)
    });
    all
}

pub fn time(since_1970_ms: u64) -> String {
    let time = DateTime::from_timestamp_millis(since_1970_ms as i64).unwrap_or_default();
    time.to_rfc3339_opts(SecondsFormat::Secs, true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_that_two_batchers_took_is_shown_twice_and_a_backup_once() {
        let shown = |order| {
            let record =
                |node: &str| (node.into(), AuditRecord::new(1, order, "it".into(), "asked"));
            merge(vec![record("one"), record("two")]).len()
        };
        assert_eq!((shown("write"), shown("change"), shown(BACKUP)), (2, 2, 1));
    }
}
