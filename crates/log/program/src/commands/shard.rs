use std::collections::BTreeSet;

use anyhow::ensure;
use gridlog_cluster::balance::{self, Census};
use gridlog_cluster::edit::{self, Purpose};
use gridlog_cluster::hosts;
use gridlog_log_client::admin::Survey;
use gridlog_protocol::wire::status::Weight;
use gridlog_protocol::{Member, Membership, Role, ShardId, ShardMap};
use indicatif::HumanBytes;

use crate::common::{ConfigPath, block_on, eprintln, say};
use crate::mover::{self, STEP_BYTES, at_rest, census_of, existing, replicas};
use crate::operator::{Force, Operator, Patience, report};
use crate::table;

/// List, add, drain or rebalance the shards of a serving cluster
///
/// A command that is cut short leaves every volume whole, on its old shard or its new one. It may
/// leave a move under way, which `finish` or `cancel` ends.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Order,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    force: Force,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Show each shard's replicas, size and load
    List,
    /// Add an empty shard, and print its number. `rebalance` or `volume move` then fills it
    Add(Add),
    /// Move everything off a shard, and remove its replicas
    Drain {
        shard: u16,
        /// Keep the replicas, as an empty shard
        #[arg(long)]
        keep: bool,
    },
    /// Even out size and load over all shards
    Rebalance {
        /// Only show what each shard would hold
        #[arg(long)]
        dry_run: bool,
    },
    /// See through the move that is under way
    Finish,
    /// Drop the move that is under way, leaving its volumes where they were. Fails if there is none
    Cancel,
}

#[derive(clap::Args)]
struct Add {
    /// How many replicas to run on this machine [default: as many as the largest shard has]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=16))]
    replicas: Option<u16>,
    /// Where a replica listens, with its metrics on the next port. Give one for each replica
    #[arg(long, value_name = "HOST:PORT[@ZONE]", conflicts_with = "replicas", value_parser = site)]
    address: Vec<Site>,
}

#[derive(Clone)]
struct Site {
    address: String,
    http: String,
    zone: String,
}

fn site(text: &str) -> Result<Site, String> {
    let (address, zone) = text.split_once('@').unwrap_or((text, ""));
    hosts::check_new_address(address)?;
    hosts::check_zone(zone)?;
    let http = hosts::next_port(address).ok_or("choose a port that has another after it")?;
    Ok(Site { address: address.into(), http, zone: zone.into() })
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let mut operator = Operator::new(config, args.patience)?.with_force(args.force);
    block_on(async {
        match args.order {
            Order::List => list(&operator.survey().await?.0),
            Order::Add(order) => add(&mut operator, order).await,
            Order::Drain { shard, keep } => drain(&operator, shard, keep).await,
            Order::Rebalance { dry_run } => rebalance(&operator, dry_run).await,
            Order::Finish => match &operator.membership().await?.placement.target {
                Some(target) => operator.finish_move(target).await,
                None => Ok(say!("nothing is moving")?),
            },
            Order::Cancel => cancel(&operator).await,
        }
    })
}

async fn cancel(operator: &Operator) -> anyhow::Result<()> {
    let seen = operator.membership().await?.placement.clone();
    ensure!(seen.target.is_some(), "nothing is moving; the move may have finished already");
    operator.change(|next| Ok(edit::cancel_move(next, &seen)?)).await.map(drop)
}

fn list(survey: &Survey) -> anyhow::Result<()> {
    let placement = &survey.membership.placement;
    show(survey, &census_of(survey), &placement.map)?;
    for shard in placement.followers() {
        eprintln!(
            "Volumes are moving to shard {shard}. If no command is at it, {}.",
            mover::RESUME
        );
    }
    Ok(())
}

/// Prints the shards as they would be under `map`.
fn show(survey: &Survey, census: &Census, map: &ShardMap) -> anyhow::Result<()> {
    let membership = &survey.membership;
    let rows = membership.replicas_by_shard().into_iter().map(|(shard, members)| {
        let serving = replicas(survey, shard).filter(|it| it.serving).count();
        let Weight { bytes, ops } = census.weight_of(shard, map, &membership.placement.map);
        let share = f64::from(map.held_by(shard).count()) / f64::from(1 << 16);
        [
            shard.to_string(),
            format!("{serving} of {}", members.len()),
            HumanBytes(bytes).to_string(),
            ops.to_string(),
            format!("{:.0}%", share * 100.0),
        ]
    });
    Ok(table::print(["SHARD", "SERVING", "SIZE", "OPS/S A REPLICA", "NEW VOLUMES"], rows)?)
}

async fn add(operator: &mut Operator, order: Add) -> anyhow::Result<()> {
    let mut draft = Membership::clone(&*operator.membership().await?);
    ensure!(!draft.plain, "the plain layout has one shard; make a cluster without --plain");
    let shards = draft.replicas_by_shard();
    let shard = draft.next_shard;
    ensure!(shard.0 < u16::MAX, "there are no more shard numbers");
    let usual = shards.values().map(Vec::len).max().unwrap_or(1);
    let mut sites: Vec<_> = order.address.into_iter().map(Some).collect();
    if sites.is_empty() {
        sites.resize(order.replicas.map_or(usual, usize::from), None);
    }
    let mut members = Vec::new();
    for site in sites {
        let mut member = operator.draft(&draft, [Role::Replica].into(), Some(shard));
        match site {
            Some(Site { address, http, zone }) => member = Member { address, http, zone, ..member },
            None => operator.house_locally(&mut member, &draft)?,
        }
        edit::add(&mut draft, member.clone());
        members.push(member);
    }
    operator.issue_certificates(&members)?;
    for node in operator.add(&members, Purpose::NewShard(shard)).await? {
        operator.wait_for(node).await?;
    }
    report(&operator.survey().await?.0);
    eprintln!("Shard {shard} is empty. `gridlog shard rebalance` gives it its share.");
    Ok(say!("{shard}")?)
}

async fn drain(operator: &Operator, shard: u16, keep: bool) -> anyhow::Result<()> {
    let (survey, census) = operator.census().await?;
    let (shard, mut others) = (existing(&survey.membership, shard)?, survey.membership.shards());
    others.remove(&shard);
    ensure!(!others.is_empty(), "this is the only shard; run `gridlog shard add` first");
    carry_out(operator, &survey, &plan(&survey, &census, &others, false)?).await?;
    if !keep {
        let remove = |next: &mut Membership| {
            next.nodes.retain(|_, member| member.shard != Some(shard));
            Ok(())
        };
        let before = operator.membership().await?;
        operator.change(remove).await?;
        eprintln!("removed shard {shard}");
        before.replicas_of(shard).for_each(|it| operator.note_removal(&before.nodes[&it]));
        operator.revoke_removed().await;
        report(&operator.survey().await?.0);
    }
    Ok(())
}

async fn rebalance(operator: &Operator, dry_run: bool) -> anyhow::Result<()> {
    let (survey, census) = operator.census().await?;
    let steps = plan(&survey, &census, &survey.membership.shards(), true)?;
    if steps.is_empty() {
        eprintln!("no move would make the shards much more even");
    } else if !dry_run {
        carry_out(operator, &survey, &steps).await?;
    }
    show(&survey, &census, steps.last().unwrap_or(&survey.membership.placement.map))
}

fn plan(
    survey: &Survey,
    census: &Census,
    shards: &BTreeSet<ShardId>,
    even_out: bool,
) -> anyhow::Result<Vec<ShardMap>> {
    let steps = balance::plan(at_rest(&survey.membership)?, census, shards, even_out, STEP_BYTES);
    mover::check(survey, census, &steps).map(|()| steps)
}

async fn carry_out(operator: &Operator, survey: &Survey, steps: &[ShardMap]) -> anyhow::Result<()> {
    let mut from = &survey.membership.placement.map;
    for (index, to) in steps.iter().enumerate() {
        eprintln!("moving volumes: step {} of {}", index + 1, steps.len());
        operator.shift(from, to).await?;
        from = to;
    }
    Ok(())
}
