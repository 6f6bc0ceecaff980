//! `gridlog remains`: what volumes keep of their deleted entries, in their trash and as dead files.

use std::fmt::Write;
use std::path::PathBuf;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_client::{Cluster, Error, Namespace};
use gridlog_cluster::stock;
use gridlog_metadata::api::{Answer, DeadRow, Op, Remains};

use crate::common::{ConfigPath, Timeout, replace_metrics};
use crate::session::with_client;
use crate::{errors, escape, table};

const VOLUMES_AT_ONCE: usize = 64;
/// The title of each column, and the name of its metric.
const COLUMNS: [(&str, &str); 7] = [
    ("TRASH RECORDS", "trash_records"),
    ("TRASH BYTES", "trash_bytes"),
    ("TRASH AGE (s)", "trash_oldest_seconds"),
    ("DEAD FILES", "dead_files"),
    ("DEAD AGE (s)", "dead_oldest_seconds"),
    ("FLOOR (s)", "dead_floor_seconds"),
    ("OVERWRITES", "dead_reports_overwrites"),
];

/// Show the size and the age of each volume's trash and dead files
///
/// OVERWRITES is 1 if the volume reports them. A volume whose figures are all 0 is left out. With TLS this is for administrators.
#[derive(clap::Args)]
pub struct Args {
    /// Also write the figures to this file, for Prometheus
    #[arg(long, value_name = "FILE")]
    metrics: Option<PathBuf>,
    #[command(flatten)]
    timeout: Timeout,
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster: Cluster = config.cluster_of(stock::METADATA)?;
    let volumes = with_client(&args.timeout, &cluster, async |client| {
        let explain = |error| errors::about(error, Op::Stat { path: "/" }, &cluster);
        of_all_volumes(&client.into()).await.map_err(explain)
    })?;
    if let Some(file) = &args.metrics {
        let mut text = String::new();
        for (column, (_, name)) in COLUMNS.iter().enumerate() {
            writeln!(text, "# TYPE gridlog_volume_{name} gauge")?;
            for (volume, figures) in &volumes {
                let label = volume.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
                writeln!(text, "gridlog_volume_{name}{{volume=\"{label}\"}} {}", figures[column])?;
            }
        }
        replace_metrics(file, &text)?;
    }
    let titles: [&str; 8] =
        std::array::from_fn(|it| if it == 0 { "VOLUME" } else { COLUMNS[it - 1].0 });
    let rows = volumes.iter().map(|(volume, figures)| {
        std::array::from_fn(|it| {
            if it == 0 { escape::word(volume) } else { figures[it - 1].to_string() }
        })
    });
    Ok(table::print(titles, rows)?)
}

async fn of_all_volumes(files: &Namespace) -> Result<Vec<(String, [u64; 7])>, Error> {
    let (mut names, mut has_more) = (Vec::<String>::new(), true);
    while has_more {
        let page;
        (page, has_more) = files.list("/", names.last().map(|it| it.as_str())).await?;
        names.extend(page.into_iter().map(|it| it.name));
    }
    let of_volume = async |name: String| {
        let volume = &format!("/{name}");
        let parts =
            queues_of(files, volume, 0).await?.into_iter().map(|it| page(files, volume, it, 0));
        let parts = try_join_all(parts).await?;
        let sum = |figure: fn(&Remains) -> u64| parts.iter().map(figure).sum();
        let most = |figure: fn(&Remains) -> u64| parts.iter().map(figure).max().unwrap_or_default();
        let figures = [
            sum(|it| it.trash_records),
            sum(|it| it.trash_bytes),
            most(|it| it.oldest_trash_age_ms / 1000),
            sum(|it| it.dead_files),
            most(|it| it.oldest_dead_age_ms / 1000),
            most(|it| it.collection.map_or(0, |it| it.floor_s().into())),
            most(|it| it.collection.is_some_and(|it| it.has_overwrites()).into()),
        ];
        Ok::<_, Error>((figures != [0; 7]).then_some((name, figures)))
    };
    let all = stream::iter(names).map(of_volume).buffered(VOLUMES_AT_ONCE);
    Ok(all.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

/// For each partition that may keep anything of the volume, where its rows from `position` on begin.
pub async fn queues_of(
    files: &Namespace,
    volume: &str,
    position: u64,
) -> Result<Vec<DeadRow>, Error> {
    match files.execute(Op::Holders { path: volume }).await? {
        Answer::Holders(all) => {
            Ok(all.into_iter().map(|queue| DeadRow { queue, position, id: 0 }).collect())
        }
        _ => Err(Error::Unreadable),
    }
}

pub async fn page(
    files: &Namespace,
    volume: &str,
    from: DeadRow,
    limit: u32,
) -> Result<Remains, Error> {
    match files.execute(Op::Remains { path: volume, from, limit }).await? {
        Answer::Remains(remains) => Ok(*remains),
        _ => Err(Error::Unreadable),
    }
}
