use std::time::Duration;

use gridlog_cluster::edit;
use gridlog_protocol::Membership;
use gridlog_protocol::membership::HealingDelays;

use crate::common::{ConfigPath, block_on, say, seconds};
use crate::operator::{Operator, Patience};

/// Show whether the cluster replaces dead acceptors and replicas by itself, or turn that on or off
///
/// A cluster that is laid out over three zones begins with healing on. `gridlog health` shows what
/// the healer is doing.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Option<Order>,
    #[command(flatten)]
    patience: Patience,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Turn healing on, or change its delays
    On {
        /// How long an acceptor may be silent before it loses its seat [default: as it is, or 10]
        #[arg(long, value_name = "SECONDS", value_parser = seconds)]
        absence: Option<Duration>,
        /// How long a replica may be silent before it is rebuilt on a spare [default: as it is, or 300]
        #[arg(long, value_name = "SECONDS", value_parser = seconds)]
        rebuild_after: Option<Duration>,
    },
    /// Turn healing off. A grid that has shrunk stays so
    Off,
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let operator = Operator::new(config, args.patience)?;
    block_on(async {
        let membership = match &args.order {
            None => operator.membership().await?,
            Some(order) => operator.change(|next| order.apply(next)).await?,
        };
        Ok(say!("{}", summary(&membership))?)
    })
}

impl Order {
    fn apply(&self, next: &mut Membership) -> anyhow::Result<()> {
        let before = next.healing.delays.take().unwrap_or(HealingDelays::DEFAULT);
        if let Order::On { absence, rebuild_after } = *self {
            anyhow::ensure!(
                next.grid.write_quorum > 1,
                "healing needs a write quorum of 2 or more; see `gridlog grid reshape`"
            );
            let in_ms = |time: Duration| time.as_millis() as u64;
            next.healing.delays = Some(HealingDelays {
                absence_ms: absence.map_or(before.absence_ms, in_ms),
                rebuild_ms: rebuild_after.map_or(before.rebuild_ms, in_ms),
            });
        }
        Ok(())
    }
}

pub fn summary(membership: &Membership) -> String {
    let Some(delays) = membership.healing.delays else {
        let warning =
            " The grid has shrunk to two rows, and stays so until `gridlog grid reshape`.";
        return format!("Healing is off.{}", if membership.is_shrunk() { warning } else { "" });
    };
    let [absence, rebuild] =
        [delays.absence_ms, delays.rebuild_ms.max(delays.absence_ms)].map(|ms| ms as f64 / 1e3);
    let acceptors = edit::spares(membership).count();
    let blanks = membership.nodes.values().filter(|member| member.is_blank()).count();
    format!(
        "Healing is on, after {absence} s for an acceptor and {rebuild} s for a replica. \
         Spares: {acceptors} for acceptors, {blanks} for replicas."
    )
}
