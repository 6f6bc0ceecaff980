use anyhow::{bail, ensure};
use gridlog_cluster::Shape;
use gridlog_cluster::edit::{self, Purpose, Shortfall};
use gridlog_protocol::membership::Unsound;
use gridlog_protocol::{Membership, NodeId, Role};

use crate::common::{ConfigPath, block_on, eprintln, say};
use crate::operator::{Force, Operator, Patience, report};
use crate::table::some_of;

/// More than this on one machine is a slip of the finger.
const MAX_LOCAL_SPARES: usize = 256;

/// Change the grid of acceptors while the cluster serves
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
    /// Seat the running acceptors in a new shape, and print its columns
    ///
    /// New seats go to spares (see `gridlog member add acceptor`), which `gridlog up` supplies by
    /// itself. Acceptors that lose their seats stay on as spares.
    Reshape {
        #[arg(value_name = "RxC")]
        shape: Shape,
        /// Votes in one column that choose a slot [default: a majority of the rows]
        #[arg(long, value_name = "Q")]
        write_quorum: Option<u16>,
    },
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let Order::Reshape { shape, write_quorum } = args.order;
    let write_quorum = write_quorum.unwrap_or(shape.majority());
    ensure!(
        (1..=shape.rows).contains(&write_quorum),
        Unsound::WriteQuorum(write_quorum.into(), shape.rows.into())
    );
    let mut operator = Operator::new(config, args.patience)?.with_force(args.force);
    block_on(async {
        let Plan { from, columns } = seat(&mut operator, shape).await?;
        let reshape = |next: &mut Membership| {
            let is_as_planned = [&from, &columns].contains(&&next.grid.columns);
            ensure!(is_as_planned, "the grid has changed meanwhile; retry");
            (next.grid.columns, next.grid.write_quorum) = (columns.clone(), write_quorum.into());
            next.healing.unseated.clear();
            Ok(())
        };
        describe(&*operator.change(reshape).await?)?;
        report(&operator.survey().await?.0);
        Ok(())
    })
}

/// The new columns, and those that they were derived from.
struct Plan {
    from: Vec<Vec<NodeId>>,
    columns: Vec<Vec<NodeId>>,
}

async fn seat(operator: &mut Operator, shape: Shape) -> anyhow::Result<Plan> {
    let mut may_add = true;
    loop {
        let (survey, _) = operator.survey().await?;
        let membership = &survey.membership;
        let is_launched = membership.nodes.values().all(|it| operator.is_launched(it));
        match edit::reshape(membership, shape, |node| survey.nodes[&node].status.is_ok()) {
            Ok(columns) => return Ok(Plan { from: membership.grid.columns.clone(), columns }),
            Err(Shortfall(count)) if may_add && is_launched && count <= MAX_LOCAL_SPARES => {
                add_spares(operator, Membership::clone(membership), count).await?;
                may_add = false;
            }
            Err(Shortfall(count)) => bail!(
                "a {shape} grid needs {count} more running acceptors; \
                 add each with `gridlog member add acceptor --address HOST:PORT`"
            ),
        }
    }
}

async fn add_spares(
    operator: &mut Operator,
    mut sketch: Membership,
    count: usize,
) -> anyhow::Result<()> {
    let mut spares = Vec::new();
    for _ in 0..count {
        let mut spare = operator.draft(&sketch, [Role::Acceptor].into(), None);
        operator.house_locally(&mut spare, &sketch)?;
        edit::add(&mut sketch, spare.clone());
        spares.push(spare);
    }
    for node in operator.add(&spares, Purpose::Grow).await? {
        operator.wait_for(node).await?;
    }
    Ok(())
}

fn describe(membership: &Membership) -> anyhow::Result<()> {
    for column in &membership.grid.columns {
        let names: Vec<_> = column.iter().map(|&node| membership.name_of(node)).collect();
        say!("{}", names.join(" "))?;
    }
    let spares: Vec<_> = edit::spares(membership).map(|node| membership.name_of(node)).collect();
    if !spares.is_empty() {
        eprintln!("spare, to keep or to `gridlog member remove`: {}", some_of(&spares));
    }
    let quorum = membership.most_copies_to_trim();
    for (shard, replicas) in membership.replicas_by_shard() {
        if replicas.len() < quorum {
            eprintln!(
                "warning: shard {shard} has {} of the {quorum} replicas that it needs to tolerate \
                 as many bad disks as this grid; add more with `gridlog member add replica`",
                replicas.len()
            );
        }
    }
    Ok(())
}
