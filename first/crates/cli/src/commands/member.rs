use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use gridlog_cluster::{edit, hosts};
use gridlog_protocol::{Member, Membership, NodeId, Role, ShardId};

use crate::common::{ConfigPath, block_on, say};
use crate::operator::{Operator, Patience, id_of, report};

/// Add, remove, replace or move a node of a serving cluster
///
/// The leader refuses a change that would be unsafe, and says why. One that is cut short has been
/// made or has not: `gridlog status` shows which. A running `gridlog up` starts and stops the nodes.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Order,
    #[command(flatten)]
    patience: Patience,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Add a node, and print its name. An acceptor joins as a spare, without a seat in the grid
    Add(Add),
    /// Remove a node. An acceptor must first lose its seat, by `member replace` or `grid reshape`
    Remove { name: String },
    /// Put a new node in the place of one that is running or dead, and print its name
    ///
    /// Adds the new node, waits until it has started and caught up, gives it the old one's seat if
    /// that has one, and removes the old one. A machine that has only lost its disk needs none of
    /// this: start its node again with an empty folder.
    Replace(Replace),
    /// Change a node's addresses or zone. It keeps its name and its disk
    Move {
        name: String,
        #[command(flatten)]
        place: Place,
    },
}

#[derive(clap::Args)]
struct Add {
    /// batcher, leader, proxy, acceptor, replica or unbatcher; or several, with commas
    #[arg(value_name = "ROLE", required = true, value_delimiter = ',', value_parser = hosts::parse_role)]
    roles: Vec<Role>,
    /// The shard of a replica [default: the only one]
    #[arg(long, value_name = "N")]
    shard: Option<u16>,
    /// Return once it is a member, without waiting for it to start
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    newcomer: Newcomer,
}

#[derive(clap::Args)]
struct Replace {
    #[arg(value_name = "OLD")]
    old: String,
    /// Use this member instead of adding one: a spare, or the new node of a replace that was cut short
    #[arg(long, value_name = "NAME", conflicts_with_all = ["name", "address", "http", "zone"])]
    with: Option<String>,
    #[command(flatten)]
    newcomer: Newcomer,
}

#[derive(clap::Args)]
struct Newcomer {
    /// The new node's name [default: its role and a new number]
    #[arg(long, value_parser = |name: &str| hosts::check_name(name).map(|()| name.to_owned()))]
    name: Option<String>,
    #[command(flatten)]
    place: Place,
}

#[derive(clap::Args)]
struct Place {
    /// Where it listens [default: a free port, if the whole cluster is on this machine]
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    address: Option<String>,
    /// Where it serves metrics [default: the port after its own]
    #[arg(long, value_name = "HOST:PORT", value_parser = address, requires = "address")]
    http: Option<String>,
    /// The nodes of a zone may fail together
    #[arg(long)]
    zone: Option<String>,
}

fn address(text: &str) -> Result<String, String> {
    hosts::check_address(text).map(|()| text.to_owned())
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let mut operator = Operator::new(config, args.patience)?;
    block_on(async {
        match args.order {
            Order::Add(order) => add(&mut operator, order).await?,
            Order::Remove { name } => {
                remove(&operator, id_of(&*operator.membership().await?, &name)?).await?
            }
            Order::Replace(order) => replace(&mut operator, order).await?,
            Order::Move { name, place } => relocate(&operator, &name, place).await?,
        }
        report(&*operator.membership().await?);
        Ok(())
    })
}

async fn add(operator: &mut Operator, order: Add) -> anyhow::Result<()> {
    let membership = operator.membership().await?;
    let roles: BTreeSet<_> = order.roles.into_iter().collect();
    let is_replica = roles.contains(&Role::Replica);
    ensure!(is_replica || order.shard.is_none(), "only a replica has a shard; leave out --shard");
    let shard = is_replica.then(|| choose_shard(&membership, order.shard)).transpose()?;
    let member = order.newcomer.complete(
        Operator::draft(&membership, roles, shard),
        &membership,
        operator,
    )?;
    let node = operator.add(std::slice::from_ref(&member)).await?[0];
    if !order.no_wait {
        operator.wait_for(node).await?;
    }
    Ok(say!("{}", member.name)?)
}

fn choose_shard(membership: &Membership, asked: Option<u16>) -> anyhow::Result<ShardId> {
    let shards = membership.shards();
    let only = shards.first().copied().filter(|_| shards.len() == 1);
    let shard = asked.map(ShardId).or(only).filter(|shard| shards.contains(shard));
    let last = shards.last().copied().unwrap_or_default();
    shard.with_context(|| format!("say which shard it is for, with --shard from 0 to {last}"))
}

async fn remove(operator: &Operator, node: NodeId) -> anyhow::Result<()> {
    let before = operator.membership().await?;
    let name = before.name_of(node);
    ensure!(
        before.grid.column_of(node).is_none(),
        "{name} has a seat in the grid; use `gridlog member replace {name}`, or `gridlog grid reshape` first"
    );
    let remove = |next: &mut Membership| {
        next.nodes.remove(&node);
        Ok(())
    };
    operator.change(remove).await?;
    eprintln!("removed {name}; its data folder is no longer needed");
    Ok(())
}

async fn replace(operator: &mut Operator, order: Replace) -> anyhow::Result<()> {
    let membership = operator.membership().await?;
    let old = id_of(&membership, &order.old)?;
    let Member { roles, shard, zone, .. } = membership.nodes[&old].clone();
    let heir = match &order.with {
        Some(name) => check_heir(&membership, old, id_of(&membership, name)?)?,
        None => {
            let draft = Member { zone, ..Operator::draft(&membership, roles, shard) };
            let member = order.newcomer.complete(draft, &membership, operator)?;
            operator.add(&[member]).await?[0]
        }
    };
    let name = operator.membership().await?.name_of(heir).to_owned();
    let advice =
        || format!("to carry on, run `gridlog member replace {} --with {name}`", order.old);
    hand_over(operator, old, heir)
        .await
        .map_err(|error| anyhow::anyhow!("{error:#}; {}", advice()))?;
    Ok(say!("{name}")?)
}

fn check_heir(membership: &Membership, old: NodeId, heir: NodeId) -> anyhow::Result<NodeId> {
    let (was, is) = (&membership.nodes[&old], &membership.nodes[&heir]);
    let is_seated = |node| membership.grid.column_of(node).is_some();
    ensure!(
        old != heir && (&was.roles, was.shard) == (&is.roles, is.shard),
        "{} cannot stand in for {}; choose another node of the same roles and shard",
        is.name,
        was.name
    );
    ensure!(!(is_seated(old) && is_seated(heir)), "{} has a seat already; choose a spare", is.name);
    Ok(heir)
}

async fn hand_over(operator: &Operator, old: NodeId, heir: NodeId) -> anyhow::Result<()> {
    operator.wait_for(heir).await?;
    let pass_seat = |next: &mut Membership| {
        edit::pass_seat(next, old, heir);
        Ok(())
    };
    operator.change(pass_seat).await?;
    remove(operator, old).await
}

async fn relocate(operator: &Operator, name: &str, place: Place) -> anyhow::Result<()> {
    ensure!(place.address.is_some() || place.zone.is_some(), "give a new --address or --zone");
    let node = id_of(&*operator.membership().await?, name)?;
    let relocate = |next: &mut Membership| {
        place.apply(next.nodes.get_mut(&node).context("the node has been removed meanwhile")?)
    };
    let member = &operator.change(relocate).await?.nodes[&node];
    eprintln!("{name} is now at {}", member.address);
    if place.address.is_some() {
        operator.explain_start(member, "its own folder, or an empty one");
    }
    if operator.is_launched(member) {
        operator.wait_for(node).await?;
    }
    Ok(())
}

impl Newcomer {
    fn complete(
        self,
        mut member: Member,
        of: &Membership,
        operator: &mut Operator,
    ) -> anyhow::Result<Member> {
        member.name = self.name.unwrap_or(member.name);
        if self.place.address.is_none() {
            operator.house_locally(&mut member, of)?;
        }
        self.place.apply(&mut member)?;
        Ok(member)
    }
}

impl Place {
    fn apply(&self, member: &mut Member) -> anyhow::Result<()> {
        if let Some((host, port)) = self.address.as_deref().and_then(hosts::split_address) {
            let next_port = || Some(format!("{host}:{}", port.checked_add(1)?));
            member.http = self.http.clone().or_else(next_port).context("give --http too")?;
            member.address = format!("{host}:{port}");
        }
        if let Some(zone) = &self.zone {
            member.zone.clone_from(zone);
        }
        Ok(())
    }
}
