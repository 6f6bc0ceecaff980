use anyhow::anyhow;
use gridlog_protocol::{ClusterSettings, Membership, Setting};
use strum::VariantArray;

use crate::common::{ConfigPath, block_on, eprintln};
use crate::operator::{Operator, Patience};
use crate::table;

/// Show or change the settings that are kept in the log
///
/// These settings can change the result of a command, so every replica must use the same value at
/// the same slot. A change is made while the cluster serves, and needs no restart. Settings that
/// concern only one node are in cluster.toml.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Option<Order>,
    #[command(flatten)]
    patience: Patience,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Change a setting, as in `gridlog settings set session-ttl 5m`
    Set {
        #[arg(value_name = "NAME", value_parser = setting)]
        setting: Setting,
        value: String,
    },
}

fn setting(name: &str) -> Result<Setting, String> {
    let names: Vec<_> = Setting::VARIANTS.iter().map(Setting::to_string).collect();
    name.parse().map_err(|_| format!("the settings in the log are: {}", names.join(", ")))
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let operator = Operator::new(config, args.patience)?;
    block_on(async {
        let membership = match args.order {
            None => operator.membership().await?,
            Some(Order::Set { setting, value }) => {
                let unit = setting.describe().unit;
                let value = unit.parse(&value).map_err(|advice| anyhow!("{setting}: {advice}"))?;
                let set = |next: &mut Membership| {
                    next.settings.set(setting, value);
                    Ok(())
                };
                operator.change(set).await?
            }
        };
        if let Some(warning) = config.load()?.ignored_setting(&membership.settings) {
            eprintln!("{warning}");
        }
        list(&membership.settings)
    })
}

fn list(settings: &ClusterSettings) -> anyhow::Result<()> {
    let row = |&it: &Setting| {
        [it.to_string(), value_of(settings, it), it.range(), it.describe().meaning.into()]
    };
    Ok(table::print(["SETTING", "VALUE", "ALLOWED", "MEANING"], Setting::VARIANTS.iter().map(row))?)
}

/// All the settings on one line.
pub fn summary(settings: &ClusterSettings) -> String {
    let each = Setting::VARIANTS.iter().map(|&it| format!("{it} {}", value_of(settings, it)));
    each.collect::<Vec<_>>().join(", ")
}

fn value_of(settings: &ClusterSettings, setting: Setting) -> String {
    setting.describe().unit.format(settings.get(setting))
}
