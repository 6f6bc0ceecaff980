//! The orders of `gridlog member` that concern a whole machine.

use std::cmp::Reverse;
use std::sync::Arc;

use anyhow::{Context, ensure};
use gridlog_cluster::edit::{self, Purpose, Stale};
use gridlog_cluster::hosts::{self, split_address};
use gridlog_cluster::{is_local, zone_of_host};
use gridlog_log_client::admin::Survey;
use gridlog_protocol::membership::Repair;
use gridlog_protocol::{Member, Membership, NodeId, Role};

use crate::common::{eprintln, say};
use crate::operator::Operator;

#[derive(clap::Args)]
pub struct AddSpare {
    /// The machine, as a hosts file would name it
    #[arg(long, value_parser = host)]
    host: String,
    /// Its zone [default: that of the nodes that it has already]
    #[arg(long, value_parser = |zone: &str| hosts::check_zone(zone).map(|()| zone.to_owned()))]
    zone: Option<String>,
}

pub fn host(text: &str) -> Result<String, String> {
    hosts::check_new_address(&format!("{text}:1")).map(|()| text.to_owned())
}

pub async fn add_spare(operator: &mut Operator, order: AddSpare) -> anyhow::Result<()> {
    let membership = operator.membership().await?;
    let has_zones = membership.nodes.values().any(|member| !member.zone.is_empty());
    let zone = order.zone.or(zone_of_host(&membership, &order.host).map(String::from));
    ensure!(zone.is_some() || !has_zones, "say which zone the machine is in, with --zone");
    let drafts =
        [("acceptor-spare", Some(Role::Acceptor)), ("spare", None)].map(|(stem, role)| Member {
            name: format!("{stem}-{}", membership.next_id),
            zone: zone.clone().unwrap_or_default(),
            ..operator.draft(&membership, role.into_iter().collect(), None)
        });
    add_on(operator, &order.host, drafts.into()).await
}

/// Gives each node of `old` a twin on `new`, and then drains `old`. It may be repeated if it is cut short,
/// also with another `new`.
pub async fn replace(
    operator: &mut Operator,
    old: &str,
    new: &str,
    zone: Option<&str>,
) -> anyhow::Result<()> {
    let new = host(new).map_err(anyhow::Error::msg)?;
    let membership = operator.membership().await?;
    ensure!(
        membership.machine_key(old) != membership.machine_key(&new),
        "a machine that keeps its name needs only to be started"
    );
    let present_zone = zone_of_host(&membership, &new);
    if let Some((present, named)) = present_zone.zip(zone) {
        ensure!(present == named, "{new} has nodes in zone {present}; leave out --zone");
    }
    let zone = zone.or(present_zone);
    let nodes = nodes_on(&membership, old)?;
    let membership = move_stray_twins(operator, &nodes, &new, zone).await?;
    // A refusal at the last step would leave the twins behind.
    let (mut twins, mut outcome) = (Vec::new(), Membership::clone(&membership));
    for &node in nodes.iter().filter(|&&node| twin_of(&membership, node).is_none()) {
        let was = membership.nodes[&node].clone();
        let zone = zone.unwrap_or(&was.zone).to_owned();
        // A twin that has been removed may have left its key on the wrong machine.
        let is_taken = |name: &str| membership.is_former_name(name) || operator.is_revoked(name);
        let name = edit::first_free(&first_twin_name(&membership, node), is_taken);
        let address = format!("{new}:0");
        let twin = Member { name, address, zone, ..was };
        let id = edit::add(&mut outcome, twin.clone());
        edit::pass_seat(&mut outcome, node, id)?;
        edit::retire(&mut outcome, node, id)?;
        twins.push(twin);
    }
    operator.check_redundancy(&membership, &outcome)?;
    add_on(operator, &new, twins).await?;
    let with_twins = operator.membership().await?;
    for &node in &nodes {
        operator
            .wait_for(twin_among(&with_twins, &membership, node).context(Stale::NodeRemoved)?)
            .await?;
    }
    let (survey, _) = operator.survey().await?;
    let (left, gone): (Vec<NodeId>, _) =
        nodes.iter().partition(|it| survey.membership.nodes.contains_key(it));
    if !left.is_empty() {
        hand_over(operator, old, &survey, |_| false).await?;
    }
    for node in gone {
        operator.note_removal(&membership.nodes[&node]);
        remove_stand_in(operator, node, &membership).await?;
    }
    Ok(())
}

/// The healer may have rebuilt the node `old` of the membership `before`, and removed it, while its twin had
/// yet to start. The twin then takes the place of that spare, or the shard would keep a replica too many.
async fn remove_stand_in(
    operator: &Operator,
    old: NodeId,
    before: &Membership,
) -> anyhow::Result<()> {
    let Some(shard) = before.nodes[&old].shard else { return Ok(()) };
    let now = operator.membership().await?;
    let was_spare = |it: &NodeId| {
        before.nodes.get(it).is_some_and(Member::is_blank)
            || before.healing.successors.get(&old) == Some(it)
    };
    let spares = Vec::from_iter(now.replicas_of(shard).filter(was_spare));
    let gone = before.replicas_of(shard).filter(|it| !now.nodes.contains_key(it));
    // If other replicas have been lost too, nothing shows which one a spare stands in for.
    let (&[spare], 1) = (&spares[..], gone.count()) else { return Ok(()) };
    if now.replacements().all(|(_, new)| new != spare) {
        let twin = twin_among(&now, before, old).context(Stale::NodeRemoved)?;
        operator.wait_for_successor(twin).await?;
        operator.change(|next| apply(&Repair::Remove(spare), next)).await?;
        operator.note_removal(&now.nodes[&spare]);
    }
    Ok(())
}

/// Moves to `new` the twins that an earlier attempt has put on another machine, which does not run them.
async fn move_stray_twins(
    operator: &mut Operator,
    nodes: &[NodeId],
    new: &str,
    zone: Option<&str>,
) -> anyhow::Result<Arc<Membership>> {
    let (survey, _) = operator.survey().await?;
    let (now, mut sketch) = (&survey.membership, Membership::clone(&survey.membership));
    let mut moved = Vec::new();
    for &node in nodes {
        let was = now.nodes.get(&node).context(Stale::NodeRemoved)?;
        let is_stray = |it: &NodeId| now.machine_key(now.nodes[it].host()) != now.machine_key(new);
        let Some(id) = twin_of(now, node).filter(is_stray) else { continue };
        let (twin, other) = (&now.nodes[&id], now.nodes[&id].host());
        ensure!(
            survey.nodes[&id].status.is_err() && now.grid.column_of(id).is_none(),
            "{} has begun to replace {} on {other}; carry on with `--with {other}`",
            twin.name,
            was.name
        );
        let zone = zone.unwrap_or(&was.zone).to_owned();
        let mut twin = Member { zone, ..twin.clone() };
        give_ports(operator, &mut twin, new, &sketch)?;
        sketch.nodes.insert(id, twin.clone());
        moved.push((id, twin));
    }
    let relocate = |next: &mut Membership| {
        for (id, twin) in &moved {
            next.nodes.get_mut(id).context(Stale::NodeRemoved)?.clone_from(twin);
        }
        Ok(())
    };
    let after = operator.change(relocate).await?;
    for (_, twin) in &moved {
        eprintln!("moved {} to {}", twin.name, twin.address);
        operator.explain_start(twin, "an empty folder");
    }
    Ok(after)
}

/// Hands the host's seats and replicas to spares, and removes all its nodes.
///
/// An earlier attempt may have given a node a successor that does not run. That one is passed over, and
/// is removed no later than the node.
pub async fn drain(operator: &Operator, host: &str) -> anyhow::Result<()> {
    let before = operator.membership().await?;
    let successors = nodes_on(&before, host)?.into_iter().flat_map(|it| successors_of(&before, it));
    let survey = operator.survey_awaiting(&Vec::from_iter(successors)).await?;
    let is_dead =
        |it| survey.nodes[&it].status.is_err() && survey.membership.grid.column_of(it).is_none();
    hand_over(operator, host, &survey, is_dead).await
}

async fn hand_over(
    operator: &Operator,
    host: &str,
    survey: &Survey,
    is_dead: impl Fn(NodeId) -> bool,
) -> anyhow::Result<()> {
    let (present, mut outcome) = (&survey.membership, Membership::clone(&survey.membership));
    let nodes = nodes_on(present, host)?;
    let is_usable = |node| !nodes.contains(&node) && survey.nodes[&node].status.is_ok();
    let remove = |leaving: &[NodeId], next: &mut Membership| {
        leaving.iter().try_for_each(|&it| apply(&Repair::Remove(it), next))
    };
    // All is planned first, so that a lack of spares changes nothing.
    let mut steps = Vec::new();
    for &node in &nodes {
        let mut leaving = successors_of(present, node);
        leaving.retain(|&it| is_dead(it) && !nodes.contains(&it));
        remove(&leaving, &mut outcome)?;
        // The healer may remove a replica that is being rebuilt, and then nothing leads to its dead twin.
        let early = if present.nodes[&node].shard.is_some() { leaving.clone() } else { Vec::new() };
        let repairs = plan_handover(&outcome, node, is_usable)?;
        repairs.iter().for_each(|repair| repair.apply(&mut outcome));
        let mut successors = successors_of(&outcome, node).into_iter();
        let successor = successors.next();
        // A twin makes the healer's successor needless.
        leaving.extend(successors.filter(|it| !nodes.contains(it)).chain([node]));
        remove(&leaving, &mut outcome)?;
        steps.push((early, leaving, repairs, successor));
    }
    outcome.check()?;
    operator.check_redundancy(present, &outcome)?;
    for (early, leaving, repairs, successor) in steps {
        let begins_rebuild = repairs.iter().any(|it| matches!(it, Repair::Rebuild { .. }));
        for repair in repairs {
            eprintln!("{}", repair.describe(present));
            let replaced = if matches!(repair, Repair::Rebuild { .. }) { &early[..] } else { &[] };
            operator
                .change(|next| remove(replaced, next).and_then(|()| apply(&repair, next)))
                .await?;
        }
        if let Some(successor) = successor {
            if !begins_rebuild && !early.is_empty() {
                operator.change(|next| remove(&early, next)).await?;
            }
            operator.wait_for_successor(successor).await?;
        }
        operator.change(|next| remove(&leaving, next)).await?;
        leaving.iter().for_each(|it| operator.note_removal(&present.nodes[it]));
    }
    Ok(())
}

fn plan_handover(
    now: &Membership,
    old: NodeId,
    is_usable: impl Fn(NodeId) -> bool,
) -> anyhow::Result<Vec<Repair>> {
    let sets = now.fault_sets();
    let choose = |spares: Vec<NodeId>, group: &[NodeId]| {
        // The operator has chosen the twin's place, and the guard judges that.
        let is_twin = |it| Some(it) == twin_of(now, old);
        let suits = |it| is_twin(it) || sets.may_replace(it, old, group);
        let fit = spares.into_iter().filter(|&it| is_usable(it) && suits(it));
        fit.min_by_key(|&it| Reverse((is_twin(it), sets.crowding(it, &[old])))).with_context(|| {
            format!(
                "no running spare can take the place of {}; add one in its zone with `gridlog member \
                 add-spare`, or use `gridlog member replace --host`",
                now.name_of(old)
            )
        })
    };
    let mut repairs = Vec::new();
    if let Some(column) = now.grid.column_of(old) {
        let spare = choose(edit::spares(now).collect(), &now.grid.columns[column])?;
        repairs.push(Repair::PassSeat { old, spare });
    }
    if let Some(shard) = now.nodes[&old].shard.filter(|_| successors_of(now, old).is_empty()) {
        let blanks = now.nodes.iter().filter(|(_, it)| it.is_blank()).map(|(&id, _)| id);
        let spare = choose(blanks.collect(), &Vec::from_iter(now.replicas_of(shard)))?;
        repairs.push(Repair::Rebuild { old, spare });
    }
    Ok(repairs)
}

/// The healer may have used the spare since the repair was planned.
fn apply(repair: &Repair, next: &mut Membership) -> anyhow::Result<()> {
    if let Repair::Rebuild { old, spare } = repair {
        ensure!([old, spare].iter().all(|it| next.nodes.contains_key(it)), Stale::NodeRemoved);
        ensure!(
            next.nodes[spare].is_blank() || next.healing.successors.get(old) == Some(spare),
            "{} has been used meanwhile; retry",
            next.name_of(*spare)
        );
    }
    repair.apply(next);
    Ok(())
}

/// The node's twin, and then the spare that it is being rebuilt on.
fn successors_of(now: &Membership, node: NodeId) -> Vec<NodeId> {
    let spare = now.replacements().find_map(|(old, new)| (old == node).then_some(new));
    twin_of(now, node).into_iter().chain(spare).collect()
}

fn twin_of(now: &Membership, node: NodeId) -> Option<NodeId> {
    twin_among(now, now, node)
}

/// The twin, among the members of `now`, of a node that was a member `before`.
fn twin_among(now: &Membership, before: &Membership, node: NodeId) -> Option<NodeId> {
    let first = first_twin_name(before, node);
    let is_twin = |name: &str| match name.strip_prefix(&first) {
        Some(rest) => {
            rest.is_empty() || rest.strip_prefix('-').is_some_and(|it| it.parse::<u32>().is_ok())
        }
        None => false,
    };
    now.nodes.iter().find(|(_, it)| is_twin(&it.name)).map(|(&id, _)| id)
}

/// A twin's name has the old node's ID, so that a repeat of the command finds the twin.
fn first_twin_name(now: &Membership, node: NodeId) -> String {
    let Member { roles, shard, .. } = &now.nodes[&node];
    format!("{}-for-{node}", edit::name_stem(roles, *shard))
}

fn nodes_on(membership: &Membership, host: &str) -> anyhow::Result<Vec<NodeId>> {
    let here = membership
        .nodes
        .iter()
        .filter(|(_, it)| membership.machine_key(it.host()) == membership.machine_key(host));
    let nodes = Vec::from_iter(here.map(|(&id, _)| id));
    ensure!(
        !nodes.is_empty(),
        "no node is on {host}; `gridlog status --all` lists their addresses"
    );
    Ok(nodes)
}

/// Adds `members` at free ports of `host`, and makes their certificates if the authority's key is here.
async fn add_on(
    operator: &mut Operator,
    host: &str,
    mut members: Vec<Member>,
) -> anyhow::Result<()> {
    let mut sketch = Membership::clone(&*operator.membership().await?);
    for member in &mut members {
        give_ports(operator, member, host, &sketch)?;
        edit::add(&mut sketch, member.clone());
    }
    operator.issue_certificates(&members)?;
    for node in operator.add(&members, Purpose::Grow).await? {
        operator.wait_for(node).await?;
    }
    Ok(members.iter().try_for_each(|member| say!("{}", member.name))?)
}

fn give_ports(
    operator: &mut Operator,
    member: &mut Member,
    host: &str,
    of: &Membership,
) -> anyhow::Result<()> {
    let ports = match of.nodes.values().all(is_local) {
        true => {
            let mut housed = member.clone();
            operator.house_locally(&mut housed, of)?;
            ports_of(&housed).collect()
        }
        false => unused_ports(of, host),
    };
    let [own, http] = ports[..] else { anyhow::bail!("{host} has no free ports") };
    (member.address, member.http) = (format!("{host}:{own}"), format!("{host}:{http}"));
    Ok(())
}

/// The first two that no member on `host` has, from the cluster's lowest up.
fn unused_ports(membership: &Membership, host: &str) -> Vec<u16> {
    let lowest = membership.nodes.values().flat_map(ports_of).min().unwrap_or(1);
    let here = membership
        .nodes
        .values()
        .filter(|it| membership.machine_key(it.host()) == membership.machine_key(host));
    let used = Vec::from_iter(here.flat_map(ports_of));
    (lowest..=u16::MAX).filter(|port| !used.contains(port)).take(2).collect()
}

fn ports_of(member: &Member) -> impl Iterator<Item = u16> {
    [&member.address, &member.http].into_iter().filter_map(|it| Some(split_address(it)?.1))
}
