use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use gridlog_cluster::edit::{self, Purpose, Stale};
use gridlog_cluster::{hosts, zone_of_host};
use gridlog_log_client::admin;
use gridlog_protocol::{Member, Membership, NodeId, Role, ShardId};

use super::machine;
use crate::common::{ConfigPath, block_on, eprintln, say};
use crate::operator::{Force, Operator, Patience, id_of, report};

/// Add, remove, replace or move a node of a serving cluster
///
/// The leader refuses a change that would be unsafe, and says why. A running `gridlog up` starts
/// and stops the nodes. With TLS, a removed node's name is revoked for good in your ca.pem, which you
/// must then copy to every host.
///
/// Interrupting the command does not withdraw the step that it has asked for. The leader may still
/// make that step later, for example once votes have been copied. `gridlog status` shows the result.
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
    /// Add a node, and print its name. An acceptor joins as a spare, without a seat in the grid
    Add(Add),
    /// Remove nodes, in one change. An acceptor must first lose its seat, by `member replace` or `grid reshape`
    Remove {
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
    },
    /// Put a new node in the place of one that is running or dead, and print its name
    ///
    /// Adds the new node, waits until it has started and caught up, gives it the old one's seat if
    /// that has one, and removes the old one. A machine that has only lost its disk needs none of
    /// this: start its node again with an empty folder.
    Replace(Replace),
    /// Add a spare machine for healing: an acceptor without a seat, and a node that may become a replica
    AddSpare(machine::AddSpare),
    /// Empty a machine that is running or dead: give its seats and replicas to spares, and remove its nodes
    Drain {
        /// The machine, as its nodes' addresses name it
        #[arg(long)]
        host: String,
    },
    /// Change a node's addresses or zone. It keeps its name and its disk
    ///
    /// A replica, or an acceptor with a seat, must stay on its machine. `member replace` puts it on another.
    Move {
        name: String,
        #[command(flatten)]
        place: Place,
    },
}

#[derive(clap::Args)]
struct Add {
    /// batcher, leader, proxy, acceptor, replica, unbatcher or sidecar; or several, with commas
    #[arg(value_name = "ROLE", required = true, value_delimiter = ',', value_parser = hosts::parse_role)]
    roles: Vec<Role>,
    /// The shard of a replica [default: the only one]
    #[arg(long, value_name = "N")]
    shard: Option<u16>,
    /// Return once it is a member, without waiting for it to start
    #[arg(long)]
    no_wait: bool,
    /// Add many sidecars in one change: one on each host that this hosts file marks `sidecar`, and
    /// that has none yet
    #[arg(long, value_name = "FILE", conflicts_with_all = ["name", "address", "http", "zone"])]
    hosts: Option<PathBuf>,
    /// The port of each of those. It serves metrics on the next
    #[arg(long, value_name = "P", requires = "hosts", default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..65535))]
    base_port: u16,
    #[command(flatten)]
    newcomer: Newcomer,
}

#[derive(clap::Args)]
struct Replace {
    #[arg(value_name = "OLD", required_unless_present = "host")]
    old: Option<String>,
    /// Replace every node of this machine by one on the machine that --with names. A new machine is put in the same zone, or in that of --zone
    #[arg(long, value_name = "OLD", conflicts_with = "old", requires = "with")]
    host: Option<String>,
    /// Use this member instead of adding one: a spare, or the new node of a replace that was cut short
    #[arg(long, value_name = "NAME", conflicts_with_all = ["name", "address", "http"])]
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
    /// The nodes of a zone may fail together [default: the zone of its host]
    #[arg(long, value_parser = |zone: &str| hosts::check_zone(zone).map(|()| zone.to_owned()))]
    zone: Option<String>,
}

fn address(text: &str) -> Result<String, String> {
    hosts::check_new_address(text).map(|()| text.to_owned())
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let mut operator = Operator::new(config, args.patience)?.with_force(args.force);
    block_on(async {
        let outcome = carry_out(args.order, &mut operator).await;
        operator.revoke_removed().await;
        outcome?;
        report(&operator.survey().await?.0);
        Ok(())
    })
}

async fn carry_out(order: Order, operator: &mut Operator) -> anyhow::Result<()> {
    match order {
        Order::Add(order) => add(operator, order).await,
        Order::Remove { names } => remove(operator, &names).await,
        Order::AddSpare(order) => machine::add_spare(operator, order).await,
        Order::Drain { host } => machine::drain(operator, &host).await,
        Order::Replace(Replace { host: Some(old), with: Some(new), newcomer, .. }) => {
            machine::replace(operator, &old, &new, newcomer.place.zone.as_deref()).await
        }
        Order::Replace(order) => replace(operator, order).await,
        Order::Move { name, place } => relocate(operator, &name, place).await,
    }
}

async fn add(operator: &mut Operator, order: Add) -> anyhow::Result<()> {
    let membership = operator.membership().await?;
    let mut roles: BTreeSet<_> = order.roles.into_iter().collect();
    if roles.contains(&Role::Sidecar) {
        roles.extend(Role::OF_SIDECAR);
    }
    let is_replica = roles.contains(&Role::Replica);
    ensure!(is_replica || order.shard.is_none(), "only a replica has a shard; leave out --shard");
    let shard = is_replica.then(|| choose_shard(&membership, order.shard)).transpose()?;
    let draft = operator.draft(&membership, roles, shard);
    let members = match &order.hosts {
        Some(file) => missing_sidecars(operator, &draft, file, order.base_port, &membership)?,
        None => vec![order.newcomer.complete(draft, &membership, operator)?],
    };
    let nodes = operator.add(&members, Purpose::Grow).await?;
    for (node, member) in nodes.into_iter().zip(members) {
        if !order.no_wait {
            operator.wait_for(node).await?;
        }
        say!("{}", member.name)?;
    }
    Ok(())
}

/// A sidecar like `draft` for each host that the hosts `file` marks for one, and that has none.
fn missing_sidecars(
    operator: &Operator,
    draft: &Member,
    file: &Path,
    port: u16,
    present: &Membership,
) -> anyhow::Result<Vec<Member>> {
    ensure!(draft.roles.contains(&Role::Sidecar), "--hosts adds only sidecars; use --address");
    let path = file.display();
    let text = gridlog_text::read(file).with_context(|| format!("cannot read {path}"))?;
    let mut listed = hosts::parse(&text).map_err(|fault| anyhow!("{path}: {fault}"))?;
    listed.retain(|host| host.roles.contains(&Role::Sidecar));
    ensure!(!listed.is_empty(), "{path} marks no host for a sidecar; write `HOST [ZONE] sidecar`");
    let host_of = |node| hosts::host_key(present.nodes[&node].host());
    let served: BTreeSet<_> = present.with_role(Role::Sidecar).map(host_of).collect();
    listed.retain(|host| !served.contains(&hosts::host_key(&host.name)));

    let mut next = present.clone();
    let sidecar_on = |host: hosts::Host| {
        let (address, http) =
            (format!("{}:{port}", host.name), format!("{}:{}", host.name, port + 1));
        let unplaced = operator.draft(&next, draft.roles.clone(), None);
        next.next_id.0 += 1;
        Member { address, http, zone: host.zone, ..unplaced }
    };
    Ok(listed.into_iter().map(sidecar_on).collect())
}

fn choose_shard(membership: &Membership, asked: Option<u16>) -> anyhow::Result<ShardId> {
    let shards = membership.shards();
    let only = shards.first().copied().filter(|_| shards.len() == 1);
    let shard = asked.map(ShardId).or(only).filter(|shard| shards.contains(shard));
    let last = shards.last().copied().unwrap_or_default();
    shard.with_context(|| format!("say which shard it is for, with --shard from 0 to {last}"))
}

async fn remove(operator: &Operator, names: &[String]) -> anyhow::Result<()> {
    let before = operator.membership().await?;
    let nodes: BTreeSet<_> =
        names.iter().map(|name| id_of(&before, name)).collect::<Result<_, _>>()?;
    for &node in &nodes {
        let name = before.name_of(node);
        ensure!(
            before.grid.column_of(node).is_none(),
            "{name} has a seat in the grid; use `gridlog member replace {name}`, or `gridlog grid reshape` first"
        );
    }
    let remove = |next: &mut Membership| {
        next.nodes.retain(|node, _| !nodes.contains(node));
        Ok(())
    };
    operator.change(remove).await?;
    nodes.iter().for_each(|node| operator.note_removal(&before.nodes[node]));
    Ok(())
}

async fn replace(operator: &mut Operator, order: Replace) -> anyhow::Result<()> {
    let membership = operator.membership().await?;
    let old_name = order.old.context("name the node to replace")?;
    let old = id_of(&membership, &old_name)?;
    let Member { roles, shard, zone, .. } = membership.nodes[&old].clone();
    ensure!(
        order.with.is_none() || order.newcomer.place.zone.is_none(),
        "the member that --with names has its zone already; leave out --zone"
    );
    let heir = match &order.with {
        Some(name) => check_heir(&membership, old, id_of(&membership, name)?)?,
        None => {
            let draft = Member { zone, ..operator.draft(&membership, roles, shard) };
            let member = order.newcomer.complete(draft, &membership, operator)?;
            // A refusal at the last step would leave the new node behind.
            let mut outcome = Membership::clone(&membership);
            let heir = edit::add(&mut outcome, member.clone());
            edit::pass_seat(&mut outcome, old, heir)?;
            edit::retire(&mut outcome, old, heir)?;
            operator.check_redundancy(&membership, &outcome)?;
            operator.add(&[member], Purpose::Replace(old)).await?[0]
        }
    };
    let name = operator.membership().await?.name_of(heir).to_owned();
    let advice = || format!("to carry on, run `gridlog member replace {} --with {name}`", old_name);
    match hand_over(operator, old, heir).await {
        Ok(()) => operator.note_removal(&membership.nodes[&old]),
        Err(error) if error.is::<Stale>() => return Err(error),
        Err(error) => bail!("{error:#}; {}", advice()),
    }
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
    operator.wait_for_successor(heir).await?;
    operator.change(|next| Ok(edit::pass_seat(next, old, heir)?)).await?;
    operator.change(|next| Ok(edit::retire(next, old, heir)?)).await.map(drop)
}

async fn relocate(operator: &Operator, name: &str, place: Place) -> anyhow::Result<()> {
    ensure!(place.address.is_some() || place.zone.is_some(), "give a new --address or --zone");
    let present = operator.membership().await?;
    let node = id_of(&present, name)?;
    let mut moved = present.nodes[&node].clone();
    place.apply(&mut moved, &present)?;
    let machine = match operator.is_forced() {
        true => Ok(()),
        false => check_same_machine(operator, node, moved.host(), &present).await,
    };
    let relocate = |next: &mut Membership| {
        let mut member = next.nodes.get(&node).context(Stale::NodeRemoved)?.clone();
        // The healer may have put a spare to use since the command began.
        let holds_data = member.shard.is_some() || next.grid.column_of(node).is_some();
        if let (true, Err(doubt)) = (holds_data && member.address != moved.address, &machine) {
            bail!(
                "{doubt}. A seat or a replica is not moved to another machine, which could turn out \
                 to hold the other copies; use `gridlog member replace {name} --address {}`. If it is \
                 the same machine, add --force",
                moved.address
            );
        }
        place.apply(&mut member, next)?;
        next.nodes.insert(node, member);
        Ok(())
    };
    let membership = operator.change(relocate).await?;
    let member = membership.nodes.get(&node).context(Stale::NodeRemoved)?;
    eprintln!("{name} is now at {}", member.address);
    if place.address.is_some() {
        operator.explain_start(member, "its own folder, or an empty one");
    }
    if operator.is_launched(member) {
        operator.wait_for(node).await?;
    }
    Ok(())
}

async fn check_same_machine(
    operator: &Operator,
    node: NodeId,
    host: &str,
    present: &Membership,
) -> anyhow::Result<()> {
    let member = &present.nodes[&node];
    if present.machine_key(host) == present.machine_key(member.host()) {
        return Ok(());
    }
    match admin::is_machine_of(node, host, &operator.cluster, present).await {
        Ok(true) => Ok(()),
        Ok(false) => bail!("{host} is not an address of the machine of {}", member.name),
        Err(_) => {
            bail!("{} does not answer whether {host} is an address of its machine", member.name)
        }
    }
}

impl Newcomer {
    fn complete(
        self,
        mut member: Member,
        of: &Membership,
        operator: &mut Operator,
    ) -> anyhow::Result<Member> {
        member.name = self.name.unwrap_or(member.name);
        self.place.apply(&mut member, of)?;
        if self.place.address.is_none() {
            operator.house_locally(&mut member, of)?;
        }
        Ok(member)
    }
}

impl Place {
    fn apply(&self, member: &mut Member, of: &Membership) -> anyhow::Result<()> {
        if let Some(address) = &self.address {
            let http = self.http.clone().or_else(|| hosts::next_port(address));
            (member.address, member.http) = (address.clone(), http.context("give --http too")?);
            if let Some(zone) = zone_of_host(of, member.host()) {
                member.zone = zone.into();
            }
        }
        if let Some(zone) = &self.zone {
            member.zone.clone_from(zone);
        }
        Ok(())
    }
}
