//! Makes help and advice name the program that is running, which need not be `gridlog`.

use std::path::Path;

use clap::builder::StyledStr;

/// The name by which this program was started.
pub fn name() -> String {
    let started_as = std::env::args_os().next().unwrap_or_default();
    Path::new(&started_as).file_name().map_or("gridlog".into(), |it| it.to_string_lossy().into())
}

/// Puts this program's name into each command that `text` quotes, such as `gridlog up`.
pub fn in_text(text: &str) -> String {
    text.replace("`gridlog ", &format!("`{} ", name()))
}

/// Does the same for all the help of a command, and of its subcommands.
pub fn in_help(command: clap::Command) -> clap::Command {
    let rename = |text: Option<&StyledStr>| {
        let renamed = text.map(|text| StyledStr::from(in_text(&text.to_string())));
        clap::builder::Resettable::from(renamed)
    };
    let (about, long_about) = (rename(command.get_about()), rename(command.get_long_about()));
    let command = command.about(about).long_about(long_about).mut_args(|arg| {
        let (help, long_help) = (rename(arg.get_help()), rename(arg.get_long_help()));
        arg.help(help).long_help(long_help)
    });
    command.mut_subcommands(in_help)
}
