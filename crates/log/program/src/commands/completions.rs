use std::io::Write;

/// Print a completion script for a shell
///
/// For example, run `gridlog completions bash` and save what it prints in
/// ~/.local/share/bash-completion/completions, under the program's name.
#[derive(clap::Args)]
pub struct Args {
    shell: clap_complete::Shell,
}

pub fn run(args: Args, mut command_line: clap::Command) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut command_line, crate::naming::name(), &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}
