use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use gridlog_backup::archive::{Timeline, When};
use gridlog_backup::{
    Error, GenerationChoice, Grounds, Manifest, Place, Placeholder, Replayed, Reservation,
    check_made_for, check_noted, latest_known_generation, verify,
};
use gridlog_cluster::{CONFIG_FILE, Config, Layout, LocalCluster};
use gridlog_protocol::{Generation, Member};
use indicatif::HumanDuration;

use super::backup::{progress, scratch_folder, warn_if_uneven};
use super::host::members_on;
use crate::common::{ConfigPath, block_on, eprintln, say};
use crate::machines::Machines;
use crate::moment::{Moment, time};
use crate::{escape, naming};

/// Make a new cluster from a backup
///
/// With --dir, makes a folder for `gridlog up`. It has the original's layout and TLS, except where
/// flags say otherwise. For real machines, first run `gridlog init --restore PLACE`. Both need
/// --generation. Then on each host run this with --data, and `gridlog host` without --format. A
/// host reads only the shards that its replicas need, and checks them before anything is written.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("into").required(true))]
#[command(mut_group("Moment", |group| group.conflicts_with("data")))]
pub struct Args {
    /// The backup or the archive: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: String,
    /// The new cluster's folder, which must be new or empty
    #[arg(long, value_name = "DIR", group = "into")]
    dir: Option<PathBuf>,
    /// The folder for this host's nodes' folders, as for `gridlog host`
    #[arg(long, value_name = "DIR", group = "into", conflicts_with_all = ["Layout", "Overrides"])]
    data: Option<PathBuf>,
    /// Only check that the backup can be restored. This replays it, one shard at a time, in memory
    /// and in $TMPDIR
    #[arg(long, group = "into", conflicts_with_all = ["Layout", "Overrides"])]
    check: bool,
    /// With --data: this machine, as the hosts file named it [default: its host name]
    #[arg(long, conflicts_with_all = ["dir", "check"])]
    host: Option<String>,
    /// With --data: go on although the records beside the backup cannot be written, are a copy, or
    /// show a later restore. IDs and fencing tokens repeat if this configuration has served before
    #[arg(long, conflicts_with_all = ["dir", "check"])]
    unrecorded: bool,
    /// With --dir: use the ports from this one up, two for each node [default: any that are free]
    #[arg(long, value_name = "P", conflicts_with_all = ["data", "check"], value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// For a backup of release 0.1.0: the `session_ttl_s` in its replicas' own cluster.toml
    /// [default: that of the file with which the backup was taken, unless it refuses a write]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    session_ttl: Option<u64>,
    /// Go on even if replaying the backup gives another state than the old replicas had
    #[arg(long)]
    ignore_state_hash: bool,
    /// Go on although a collector may have erased the contents of files that this brings back
    #[arg(long, conflicts_with = "check")]
    assume_contents: bool,
    #[command(flatten)]
    moment: Moment,
    #[command(flatten)]
    overrides: Overrides,
    #[command(flatten)]
    layout: Layout,
}

/// A restored cluster's generation, and the ways in which it may depart from the safe defaults.
#[derive(clap::Args)]
pub struct Overrides {
    /// The range of IDs and fencing tokens to give out, up to 31. A new cluster needs it. Give 1 for
    /// the first restore of a cluster, and afterwards a number above that of every earlier restore
    #[arg(long, value_name = "N")]
    generation: Option<u8>,
    /// Do without TLS. If the original had it, this needs --force
    #[arg(long, conflicts_with = "tls")]
    no_tls: bool,
    /// Allow --no-tls. Or take the --generation even if it has been used, and do not record it. Beside
    /// --no-tls, that holds only for the backup's own generation
    #[arg(long)]
    force: bool,
}

/// What a backup is opened for.
#[derive(Clone, Copy, PartialEq)]
pub enum Use {
    Restore,
    Check,
}

pub struct Backup {
    place: Place,
    manifest: Manifest,
    machines: Machines,
}

pub fn run(args: Args, config: &ConfigPath, machines: &Machines) -> anyhow::Result<()> {
    // Even the manifest may be slow to come.
    let _placeholder = args.dir.as_deref().map(Placeholder::put_in).transpose()?;
    block_on(async {
        let purpose = if args.check { Use::Check } else { Use::Restore };
        let mut backup = match &args.data {
            Some(_) => Backup::open_for_host(&args.from, config, machines).await?,
            None => Backup::open(&args.from, &args.moment, purpose, config, machines).await?,
        };
        let manifest = &mut backup.manifest;
        if let Some(seconds) = args.session_ttl {
            manifest.confirm_session_ttl(seconds)?;
        }
        if args.ignore_state_hash {
            manifest.ignore_state_hashes();
        }
        manifest.are_contents_assumed = args.assume_contents;
        warn_if_uneven(manifest)?;
        match (&args.dir, &args.data) {
            (Some(dir), _) => backup.make_local(dir, &args).await,
            (_, Some(data)) => backup.make_host(&config.load()?, data, &args).await,
            (None, None) => backup.check().await,
        }
    })
}

impl Backup {
    /// Opens a plain backup, or else the `moment` of an archive.
    pub async fn open(
        place: &str,
        moment: &Moment,
        purpose: Use,
        config: &ConfigPath,
        machines: &Machines,
    ) -> anyhow::Result<Backup> {
        let (place, machines) = (Place::new(place)?, machines.clone());
        let own = Config::load(config.path()).ok().and_then(|it| config.with_holder(it).ok());
        let manifest = moment.find_beside(&place, purpose == Use::Restore, own).await?;
        if moment.at.is_some() {
            let (slot, time) = (manifest.slot, time(manifest.taken_ms));
            let taken = UNIX_EPOCH + Duration::from_millis(manifest.taken_ms);
            let age = Duration::from_secs(taken.elapsed().unwrap_or_default().as_secs());
            eprintln!(
                "Slot {slot} is of {time}, which is {} ago. A cluster that is restored from it lacks \
                 all later writes.",
                HumanDuration(age)
            );
        }
        Ok(Backup { manifest, place, machines })
    }

    /// Opens what `config` was made for. Its slot is the same on every host, however an archive has grown.
    async fn open_for_host(
        place: &str,
        path: &ConfigPath,
        machines: &Machines,
    ) -> anyhow::Result<Backup> {
        let config = path.load()?;
        let restored = config.restored.as_ref();
        let timeline = restored.and_then(|it| Timeline::named_by(&it.backup)).map(String::from);
        let at = restored.filter(|_| timeline.is_some()).map(|it| When::Slot(it.slot));
        // `init` has refused an unproven slot, unless the operator accepted it.
        let moment = Moment { at, timeline, unproven: true };
        Backup::open(place, &moment, Use::Restore, path, machines).await
    }

    /// The layout of the new cluster, which is the original's wherever `flags` leave it open.
    pub fn layout(&self, flags: &Layout, overrides: &Overrides) -> anyhow::Result<Layout> {
        let had_tls = self.manifest.config().tls.is_some();
        ensure!(
            !(had_tls && overrides.no_tls) || overrides.force,
            "the original cluster used TLS, and without it anybody who can connect may read and \
             change every volume; leave out --no-tls, or add --force"
        );
        let tls = flags.tls || (had_tls && !overrides.no_tls);
        Ok(Layout { tls, ..flags.or_as_in(&self.manifest.membership()) })
    }

    /// Makes `config` that of a cluster which begins where the backup ends. The caller must have the
    /// reservation recorded.
    pub async fn inherit(
        &self,
        (layout, overrides): (&Layout, &Overrides),
        config: &mut Config,
    ) -> anyhow::Result<Reservation> {
        let old = self.manifest.machine();
        config.machine = layout.machine.unwrap_or(self.machines.successor_of(old));
        ensure!(
            config.machine.name() == old.name(),
            "the backup is of a {} cluster, not a {} cluster; leave out --machine",
            old.name(),
            config.machine.name()
        );
        let reservation = self.reserve(overrides).await?;
        self.manifest.bequeath(config, reservation.generation);
        if layout.volumes.is_none() {
            self.manifest.place_partitions(Arc::make_mut(&mut config.first));
        }
        Ok(reservation)
    }

    async fn reserve(&self, overrides: &Overrides) -> Result<Reservation, Error> {
        let Backup { place, manifest, .. } = self;
        let Some(generation) = overrides.generation.map(Generation) else {
            return Err(match latest_known_generation(place, manifest).await {
                Generation::LAST => Error::NoGenerationLeft,
                latest => Error::GenerationNeeded(latest),
            });
        };
        // Beside --no-tls, --force may be meant only for that, and must not turn off the veto.
        let is_forced =
            overrides.force && (!overrides.no_tls || generation == manifest.generation());
        let choice = if is_forced { GenerationChoice::Forced } else { GenerationChoice::Unused };
        Reservation::make(place, manifest, choice(generation)).await
    }

    /// Says where the new cluster's generation has been recorded, and where it could not be.
    pub async fn announce(&self, reservation: &Reservation, config: &Config) {
        let generation = reservation.generation;
        match reservation.recorded_in(config.cluster).await {
            Some(place) => eprintln!(
                "The new cluster is of generation {generation}, so give the next restore a higher one. \
                 Keep {place}, which records that."
            ),
            None => eprintln!(
                "The new cluster is of generation {generation}. No record of that was made, so give \
                 the next restore a higher --generation. Otherwise this cluster must never serve real \
                 clients, since that restore could repeat its IDs and fencing tokens."
            ),
        }
        if !reservation.is_forced {
            self.warn_unless_noted(config);
        }
        for place in reservation.missing_from().await {
            eprintln!(
                "It could not be recorded in {place}, so a restore from beside that folder may not \
                 refuse the same number."
            );
        }
    }

    fn warn_unless_noted(&self, config: &Config) {
        if let Err(error) = check_noted(&self.manifest, config) {
            eprintln!("warning: {error}");
        }
    }

    async fn make_local(&self, dir: &Path, args: &Args) -> anyhow::Result<()> {
        let layout = self.layout(&args.layout, &args.overrides)?;
        let (mut config, _ports) = LocalCluster::plan(&layout, args.base_port)?;
        let reservation = self.inherit((&layout, &args.overrides), &mut config).await?;
        let members: Vec<_> = config.first.nodes.values().collect();
        self.make_nodes(&config, &members, dir, Grounds::Reserved(&reservation)).await?;
        // Last, for `gridlog up` refuses a folder that has files and no configuration.
        config.save(dir.join(CONFIG_FILE))?;
        self.announce(&reservation, &config).await;
        if layout.tls {
            eprintln!("It uses TLS, with a new authority. Give its clients new certificates.");
        }
        let (slot, dir) = (self.manifest.slot, dir.display());
        Ok(say!("restored slot {slot}; start the cluster with: {} up --dir {dir}", naming::name())?)
    }

    async fn make_host(&self, config: &Config, data: &Path, args: &Args) -> anyhow::Result<()> {
        check_made_for(&self.place, &self.manifest, config)?;
        // Earlier releases repair an uneven backup differently, and another host might restore with it.
        ensure!(
            self.manifest.uneven.is_none()
                || config.first.format >= gridlog_protocol::LogFormat::V7,
            "every host must repair an uneven backup alike, so its new cluster cannot be of a log \
             format before 7; make the configuration again with this release, and restore every host with it"
        );
        let members = members_on(config, args.host.as_deref())?;
        let grounds = if args.unrecorded { Grounds::Unrecorded } else { Grounds::Recorded };
        self.make_nodes(config, &members, data, grounds).await?;
        if !args.unrecorded {
            self.warn_unless_noted(config);
        }
        let (slot, nodes) = (self.manifest.slot, members.len());
        Ok(say!(
            "restored slot {slot} for {nodes} nodes; run `{} host`, without --format",
            naming::name()
        )?)
    }

    async fn make_nodes(
        &self,
        config: &Config,
        members: &[&Member],
        dir: &Path,
        grounds: Grounds<'_>,
    ) -> anyhow::Result<()> {
        if let Some(ttl) = self.manifest.assumed_session_ttl() {
            eprintln!(
                "replaying a backup of release 0.1.0 with a session TTL of {} s; if its replicas \
                 had another session_ttl_s, restore with --session-ttl",
                ttl.as_secs()
            );
        }
        let (Backup { place, manifest, machines }, bar) = (self, progress("restoring", 0));
        let restore = machines.find(config.machine)?.restore;
        let replayed = restore(place, manifest, config, members, dir, grounds, &bar).await?;
        let first_new = config.generation().first_position();
        if replayed.last_position.is_some_and(|last| last.0 + 1 < first_new.0) {
            print_lost_ids(&replayed, &format!("to {}", first_new.0 - 1))?;
        }
        warn_of(replayed)
    }

    async fn check(&self) -> anyhow::Result<()> {
        let Backup { place, manifest, machines } = self;
        let bar = &progress("checking", manifest.size_bytes());
        let Ok(machine) = machines.find(machines.successor_of(manifest.machine())) else {
            verify(place, manifest, bar).await?;
            return Ok(say!(
                "{place} is a whole backup of slot {}, by its checksums. Only a program with the \
                 machine {} can show that it restores (see docs/state-machines.md)",
                manifest.slot,
                manifest.machine()
            )?);
        };
        let scratch = scratch_folder()?;
        let failed =
            || format!("a trial restore of {place} in {} failed", scratch.path().display());
        let checked = (machine.check)(place, manifest, scratch.path(), bar).await;
        let replayed = checked.with_context(failed)?;
        print_lost_ids(&replayed, "until the new cluster's generation begins")?;
        warn_of(replayed)?;
        Ok(say!("{place} is a whole backup of slot {}", manifest.slot)?)
    }
}

/// Prints the IDs of the files that a restore undoes. `end` says where the last range ends.
fn print_lost_ids(replayed: &Replayed, end: &str) -> anyhow::Result<()> {
    let Some(last) = replayed.last_position else { return Ok(()) };
    say!("any ID from {} {end} was given out after the backup", last.0 + 1)?;
    for (first, &width) in &replayed.undecided {
        say!("so was any from {} to {}", first.0, first.0 + u64::from(width) - 1)?;
    }
    if replayed.is_partial {
        say!("other shards may have more such ranges, and `restore --check` prints them all")?;
    }
    Ok(())
}

fn warn_of(replayed: Replayed) -> anyhow::Result<()> {
    let Replayed { disputed, passed_over, warnings, may_lack_warnings, .. } = replayed;
    passed_over.iter().chain(&warnings).for_each(|it| eprintln!("warning: {}", escape::line(it)));
    if may_lack_warnings {
        eprintln!(
            "The place lacks commands that came after this moment. If one of them turned collection on or \
             lowered a floor, the contents of restored files may have been erased."
        );
    }
    for repair in disputed.repairs {
        say!("UNEVEN: {}", escape::line(&repair))?;
    }
    for volume in disputed.names {
        say!(
            "UNEVEN: the shards disagree about the layout of volume {}; it refuses writes that \
             need several partitions, so copy its data to a new volume",
            escape::word(&volume)
        )?;
    }
    Ok(())
}
