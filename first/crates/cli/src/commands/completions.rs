use std::io::Write;

use clap::CommandFactory;

/// Print a completion script for a shell
///
/// For example: gridlog completions bash > ~/.local/share/bash-completion/completions/gridlog
#[derive(clap::Args)]
pub struct Args {
    shell: clap_complete::Shell,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "gridlog", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}
