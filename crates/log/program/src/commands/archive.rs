use std::cell::Cell;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;

use gridlog_backup::Place;
use gridlog_backup::archive::{self, Event, Extent, Pace, Task, Timeline, Window};
use gridlog_log_client::Cluster;
use gridlog_protocol::ShardId;
use indicatif::HumanBytes;

use crate::common::{ConfigPath, block_on, duration, eprintln, replace_metrics, say, seconds};
use crate::moment::time;
use crate::table;

/// An outage fails a request every second, and one line in this time says enough.
const WARNING_PERIOD: Duration = Duration::from_secs(10);
const NOT_SOUND: &str = "the archive is empty, damaged or cut short, as the lines above say";

/// Keep a copy of the log, from which the cluster can be restored at any moment
///
/// A place is a folder, or s3://BUCKET/PREFIX with the same variables as for `backup`.
/// To restore from one, give `restore` or `init --restore` the flag --at.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Order,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Store every shard's journal once a second, until stopped
    Run {
        #[arg(long, value_name = "PLACE")]
        to: String,
        /// Archive only this shard; or several, by repeating this. Other processes must do the rest
        #[arg(long = "shard", value_name = "N")]
        shards: Vec<u16>,
        /// Try again once a replica has given nothing, or a bucket has taken nothing, for this long
        #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
        timeout: Duration,
    },
    /// Show which moments can be restored. It reads only the store
    Status {
        place: String,
        /// Look only at this timeline. --max-lag and --metrics need it if there are several
        #[arg(long, value_name = "NAME")]
        timeline: Option<String>,
        /// Show only the newest moment, and exit with 1 if it is older than this, such as 30s
        #[arg(long, value_name = "TIME", value_parser = duration)]
        max_lag: Option<Duration>,
        /// Show only the newest moment, and write its time to this file for Prometheus
        #[arg(long, value_name = "FILE")]
        metrics: Option<PathBuf>,
    },
    /// Delete what only older moments need
    Prune {
        place: String,
        /// How much to keep, such as 90min, 48h or 30d. It counts back from the newest moment in the archive
        #[arg(long, value_name = "TIME", value_parser = duration)]
        keep: Duration,
    },
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    match args.order {
        Order::Run { to, shards, timeout } => {
            let (config, place) = (config.load()?, Place::with_timeout(&to, timeout)?);
            let (cluster, warned) = (Cluster::new(&config)?, Cell::new(None));
            let shards = Vec::from_iter(shards.into_iter().map(ShardId));
            let report = &|event: Event<'_>| report(event, &place, &warned);
            let task = Task {
                config: &config,
                place: &place,
                shards: &shards,
                patience: timeout,
                pace: Pace::default(),
                report,
                seed: rand::random(),
                began: SystemTime::now(),
            };
            block_on(async { match archive::run(&cluster, task).await? {} })
        }
        Order::Status { place, timeline, max_lag: None, metrics: None } => {
            block_on(list_windows(&Place::new(&place)?, timeline.as_deref()))
        }
        Order::Status { place, timeline, max_lag, metrics } => {
            block_on(check_lag((&place, timeline.as_deref()), max_lag, metrics.as_deref()))
        }
        Order::Prune { place, keep } => block_on(prune(&Place::new(&place)?, keep)),
    }
}

fn report(event: Event<'_>, place: &Place, warned: &Cell<Option<Instant>>) {
    match event {
        Event::Began(timeline) => eprintln!("archiving to {place}, as timeline {timeline}"),
        Event::Base { shard, slot, bytes } => {
            eprintln!("stored a base of shard {shard} at slot {slot}: {}", HumanBytes(bytes))
        }
        Event::Gap(shard, slot) => eprintln!(
            "warning: the replicas of shard {shard} no longer have the slots after {slot}, so the \
             archive has a gap until the next base"
        ),
        Event::Late { shard, behind } => eprintln!(
            "warning: the archive of shard {shard} is at least {} s behind; if the site were lost \
             now, so would those writes be",
            behind.as_secs()
        ),
        Event::Lost(shard) => eprintln!(
            "warning: the store has lost an object of shard {shard}, so the archive has a gap until \
             the next base; make sure that nothing but `gridlog archive prune` deletes there"
        ),
        Event::Disputed { shard, replica, after } => eprintln!(
            "warning: the journal of {replica} differs from that of another replica of shard \
             {shard}, soon after slot {after}; test the memory of their machines"
        ),
        Event::Trouble(_) if warned.get().is_some_and(|it| it.elapsed() < WARNING_PERIOD) => {}
        Event::Trouble(error) => {
            warned.set(Some(Instant::now()));
            eprintln!("warning: {error}");
        }
    }
}

/// Lists the windows of one timeline, or of all.
async fn list_windows(place: &Place, only: Option<&str>) -> anyhow::Result<()> {
    let names = match only {
        Some(name) => vec![name.into()],
        None => Timeline::names_in(place).await?,
    };
    let mut is_sound = true;
    for name in names {
        let (now, timeline) = (now_ms()?, Timeline::choose(place, Some(&name), Extent::Whole));
        let timeline = timeline.await?;
        say!("timeline {name}")?;
        let row = |Window { first, last, times_ms }| {
            let [from, to] = times_ms.map_or(["-".into(), "-".into()], |(a, b)| [time(a), time(b)]);
            [from, to, first.to_string(), last.to_string()]
        };
        let rows = timeline.windows().into_iter().map(row);
        table::print(["FROM", "TO", "FIRST SLOT", "LAST SLOT"], rows)?;
        let lag = say_lag(&timeline, timeline.written_ms().await?, now)?;
        is_sound &= lag.is_some() && timeline.complaints().is_empty();
    }
    ensure!(is_sound, "{NOT_SOUND}");
    Ok(())
}

/// Another cluster's timeline must not make this one look well, so it goes by one alone.
async fn check_lag(
    (place, name): (&str, Option<&str>),
    max_lag: Option<Duration>,
    metrics: Option<&Path>,
) -> anyhow::Result<()> {
    let now = now_ms()?;
    let read = async {
        let timeline = Timeline::choose(&Place::new(place)?, name, Extent::Newest).await?;
        let written_ms = timeline.written_ms().await?;
        anyhow::Ok((timeline, written_ms))
    };
    let read = read.await;
    if let Some(file) = metrics {
        let (newest_ms, damaged) =
            read.as_ref().map_or((None, 0), |it| (it.1, it.0.complaints().len()));
        write_metrics(file, (place, name), newest_ms.unwrap_or_default(), damaged)?;
    }
    let (timeline, written_ms) = read?;
    let lag = say_lag(&timeline, written_ms, now)?;
    ensure!(
        lag.zip(max_lag).is_none_or(|(lag, most)| lag <= most),
        "the archive is late; see whether `gridlog archive run` runs for every shard, and what it prints"
    );
    ensure!(lag.is_some() && timeline.complaints().is_empty(), "{NOT_SOUND}");
    Ok(())
}

/// Read it before a listing, which may take long and would count as lag.
fn now_ms() -> anyhow::Result<u64> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64)
}

fn say_lag(
    timeline: &Timeline,
    written_ms: Option<u64>,
    now_ms: u64,
) -> anyhow::Result<Option<Duration>> {
    timeline.complaints().iter().for_each(|it| eprintln!("warning: {it}"));
    let lag = written_ms.map(|it| Duration::from_millis(now_ms.saturating_sub(it)));
    match lag {
        Some(lag) => say!("the newest moment is {:.1} s old", lag.as_secs_f64())?,
        None => say!("no moment can be restored yet; every shard needs a base from `archive run`")?,
    }
    Ok(lag)
}

/// The file has a time and not a lag, so the alert fires too if nobody writes it any more. A timeline
/// that cannot be read has the time 0.
fn write_metrics(
    file: &Path,
    (place, timeline): (&str, Option<&str>),
    newest_ms: u64,
    damaged: usize,
) -> anyhow::Result<()> {
    let label = |name: &str, value: &str| {
        let value = value.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
        format!("{name}=\"{value}\"")
    };
    // Without labels, node_exporter would keep only one of two archives' files.
    let labels = [Some(label("place", place)), timeline.map(|it| label("timeline", it))];
    let (labels, newest_seconds) =
        (Vec::from_iter(labels.into_iter().flatten()).join(","), newest_ms as f64 / 1e3);
    let text = format!(
        "# HELP gridlog_archive_newest_seconds The newest moment that can be restored, since 1970\n\
         # TYPE gridlog_archive_newest_seconds gauge\n\
         gridlog_archive_newest_seconds{{{labels}}} {newest_seconds}\n\
         # HELP gridlog_archive_damaged_objects Recent objects that are missing or cannot be used\n\
         # TYPE gridlog_archive_damaged_objects gauge\n\
         gridlog_archive_damaged_objects{{{labels}}} {damaged}\n"
    );
    replace_metrics(file, &text)
}

async fn prune(place: &Place, keep: Duration) -> anyhow::Result<()> {
    for name in Timeline::names_in(place).await? {
        let pruned = Timeline::read(place, &name, Extent::Whole).await?.prune(keep).await?;
        say!("timeline {name}: deleted {} objects, {}", pruned.objects, HumanBytes(pruned.bytes))?;
        if let Some(oldest) = pruned.oldest_ms {
            say!("the oldest moment is of {}", time(oldest))?;
        }
    }
    Ok(())
}
