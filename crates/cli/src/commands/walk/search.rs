//! The conditions of `gridlog find`.

use anyhow::ensure;
use clap::{Args, FromArgMatches};
use gridlog_metadata::api::Kind;

use super::pattern::Pattern;

#[derive(Args)]
pub struct Search {
    /// Only those whose last name matches, such as '*.log'. An entry must meet every condition
    #[arg(long = "name", value_name = "PATTERN", allow_hyphen_values = true)]
    names: Vec<Pattern>,
    /// Only files, directories or links
    #[arg(long = "type", value_name = "f|d|l", value_parser = kind)]
    kinds: Vec<Kind>,
    /// End each path with NUL instead of a newline, and do not escape it
    #[arg(short = '0', long)]
    pub zero: bool,
}

impl Search {
    /// Adds options that are spelled as in find(1).
    pub fn and(&self, expression: &[String]) -> anyhow::Result<Search> {
        let (mut rest, mut words) = (expression.iter().map(String::as_str), Vec::new());
        while let Some(word) = rest.next() {
            match word {
                "-name" | "--name" => words.extend(["--name"].into_iter().chain(rest.next())),
                "-type" => words.push("--type"),
                "-print0" => {
                    // find(1) would print each entry before it looked at the later conditions.
                    ensure!(rest.len() == 0, "put -print0 last");
                    words.push("--zero");
                }
                other => words.push(other),
            }
        }
        let parser = Search::augment_args(clap::Command::new("find").no_binary_name(true));
        let mut all = Search::from_arg_matches(&parser.get_matches_from(words))?;
        all.names.extend_from_slice(&self.names);
        all.kinds.extend_from_slice(&self.kinds);
        all.zero |= self.zero;
        Ok(all)
    }

    pub fn matches(&self, name: &str, kind: Kind) -> bool {
        self.kinds.iter().all(|&it| it == kind) && self.names.iter().all(|it| it.matches(name))
    }
}

fn kind(letter: &str) -> Result<Kind, &'static str> {
    match letter {
        "f" => Ok(Kind::File),
        "d" => Ok(Kind::Directory),
        "l" => Ok(Kind::Symlink),
        _ => Err("give f, d or l"),
    }
}
