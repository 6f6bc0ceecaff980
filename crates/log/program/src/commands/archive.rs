use std::cell::Cell;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{bail, ensure};
use chrono::{DateTime, SecondsFormat};
use gridlog_backup::Place;
use gridlog_backup::archive::{self, Event, Timeline, When, Window};
use gridlog_log_client::Cluster;
use gridlog_protocol::{ShardId, Slot};
use indicatif::HumanBytes;

use crate::common::{ConfigPath, block_on, eprintln, say, seconds};
use crate::table;

/// An outage fails a request every second, and one line in this time says enough.
const WARNING_PERIOD: Duration = Duration::from_secs(10);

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
        /// Exit with 1 if the newest moment is older than this, such as 30s
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        max_lag: Option<Duration>,
    },
    /// Delete what only older moments need
    Prune {
        place: String,
        /// How much to keep, such as 48h. It counts back from the newest moment in the archive
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        keep: Duration,
    },
}

/// Which moment of an archive to restore.
#[derive(clap::Args)]
pub struct Moment {
    /// The place is an archive, and this is the moment to restore: a time such as
    /// 2027-01-09T03:00:00Z, or slot:N, or latest
    #[arg(long, value_name = "WHEN", value_parser = when)]
    pub at: Option<When>,
    /// Which timeline to restore, if `archive status` shows several
    #[arg(long, value_name = "NAME", requires = "at")]
    pub timeline: Option<String>,
}

fn when(text: &str) -> Result<When, &'static str> {
    let slot = || Some(When::Slot(Slot(text.strip_prefix("slot:")?.parse().ok()?)));
    let time = || DateTime::parse_from_rfc3339(text).ok()?.timestamp_millis().try_into().ok();
    let when = (text == "latest").then_some(When::Latest).or_else(slot);
    when.or_else(|| time().map(When::Time))
        .ok_or("give a time with its zone, such as 2027-01-09T03:00:00Z, or slot:N, or latest")
}

/// In the form that --at takes.
pub fn time(since_1970_ms: u64) -> String {
    let time = DateTime::from_timestamp_millis(since_1970_ms as i64).unwrap_or_default();
    time.to_rfc3339_opts(SecondsFormat::Millis, true)
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    match args.order {
        Order::Run { to, shards, timeout } => {
            let (config, place) = (config.load()?, Place::with_timeout(&to, timeout)?);
            let (cluster, warned) = (Cluster::new(&config)?, Cell::new(None));
            let shards = Vec::from_iter(shards.into_iter().map(ShardId));
            let report = &|event: Event<'_>| report(event, &place, &warned);
            block_on(async {
                match archive::run(&config, &cluster, &place, &shards, timeout, report).await? {}
            })
        }
        Order::Status { place, max_lag } => block_on(status(&Place::new(&place)?, max_lag)),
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
        Event::Trouble(_) if warned.get().is_some_and(|it| it.elapsed() < WARNING_PERIOD) => {}
        Event::Trouble(error) => {
            warned.set(Some(Instant::now()));
            eprintln!("warning: {error}");
        }
    }
}

async fn status(place: &Place, max_lag: Option<Duration>) -> anyhow::Result<()> {
    // Before the listing, which may take long and would count as lag.
    let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let (mut newest_ms, mut faults) = (None, 0);
    for name in Timeline::names_in(place).await? {
        let timeline = Timeline::read(place, &name).await?;
        let windows = timeline.windows();
        say!("timeline {name}")?;
        let row = |&Window { first, last, times_ms }: &Window| {
            let [from, to] = times_ms.map_or(["-".into(), "-".into()], |(a, b)| [time(a), time(b)]);
            [from, to, first.to_string(), last.to_string()]
        };
        table::print(["FROM", "TO", "FIRST SLOT", "LAST SLOT"], windows.iter().map(row))?;
        timeline.faults.iter().for_each(|fault| eprintln!("warning: {fault}"));
        faults += timeline.faults.len();
        newest_ms = windows.iter().filter_map(|it| Some(it.times_ms?.1)).chain(newest_ms).max();
    }
    let Some(lag) = newest_ms.map(|it| Duration::from_millis(now_ms.saturating_sub(it))) else {
        bail!("no moment can be restored yet; every shard needs a base from `gridlog archive run`");
    };
    say!("the newest moment is {:.1} s old", lag.as_secs_f64())?;
    ensure!(
        max_lag.is_none_or(|most| lag <= most),
        "the archive is late; see whether `gridlog archive run` runs for every shard, and what it prints"
    );
    ensure!(faults == 0, "the archive has damaged objects; the moments above need none of them");
    Ok(())
}

async fn prune(place: &Place, keep: Duration) -> anyhow::Result<()> {
    for name in Timeline::names_in(place).await? {
        let pruned = Timeline::read(place, &name).await?.prune(keep).await?;
        say!("timeline {name}: deleted {} objects, {}", pruned.objects, HumanBytes(pruned.bytes))?;
    }
    Ok(())
}
