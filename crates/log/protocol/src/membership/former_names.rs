//! The names of the nodes that have been removed.
//!
//! None is ever forgotten, or a removed node's key would pass for that of a member from a later epoch.
//! Sidecars come and go by the thousand, so from format 5 consecutive numbers share one entry: a *range*.
//! It reads `STEM:LAST:FIRST`, with numbers of fixed width, so that one search finds a name's range.

use std::collections::BTreeSet;

use crate::{LogFormat, Membership};

const DIGITS: usize = 9;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Range<'a> {
    stem: &'a str,
    first: u32,
    last: u32,
}

impl<'a> Range<'a> {
    /// Reads a range, or a name that ends in a number. Leading zeros belong to the stem.
    fn parse(entry: &'a str) -> Option<Range<'a>> {
        if let Some((stem, ends)) = entry.split_once(':') {
            let (last, first) = ends.split_once(':')?;
            return Some(Range { stem, first: first.parse().ok()?, last: last.parse().ok()? });
        }
        let digits = entry.bytes().rev().take(DIGITS).take_while(u8::is_ascii_digit).count();
        let number = entry[entry.len() - digits..].trim_start_matches('0');
        let first = number.parse().ok()?;
        Some(Range { stem: entry.strip_suffix(number)?, first, last: first })
    }

    fn entry(self) -> String {
        match self {
            Range { stem, first, last } if first == last => format!("{stem}{first}"),
            Range { stem, first, last } => format!("{stem}:{last:0DIGITS$}:{first:0DIGITS$}"),
        }
    }
}

impl Membership {
    /// Whether a node of this name has been removed, and no member has it now.
    pub fn is_former_name(&self, name: &str) -> bool {
        let is_in_range = |Range { stem, first: number, .. }| {
            let next = self.former_names.range(format!("{stem}:{number:0DIGITS$}")..).next();
            let range = next.and_then(|entry| Range::parse(entry));
            range.is_some_and(|it| it.stem == stem && (it.first..=it.last).contains(&number))
        };
        self.former_names.contains(name)
            || Range::parse(name).is_some_and(is_in_range) && self.id_of(name).is_none()
    }

    /// Every name of which that is true.
    pub fn removed_names(&self) -> impl Iterator<Item = String> {
        let names = self.former_names.iter().flat_map(|entry| match Range::parse(entry) {
            Some(Range { stem, first, last }) => {
                (first..=last).map(|it| format!("{stem}{it}")).collect()
            }
            None => vec![entry.clone()],
        });
        names.filter(|name| self.is_former_name(name))
    }

    /// The entries for the names that have been members' by now, and are not in `next`.
    pub fn names_missing_from(&self, next: &Membership) -> BTreeSet<String> {
        let present = self.nodes.values().map(|node| &node.name);
        let mut names: BTreeSet<_> = present.chain(&self.former_names).cloned().collect();
        next.nodes.values().for_each(|node| _ = names.remove(&node.name));
        if next.format >= LogFormat::V5 { in_ranges(&names) } else { names }
    }
}

fn in_ranges(entries: &BTreeSet<String>) -> BTreeSet<String> {
    let mut ranges = Vec::from_iter(entries.iter().filter_map(|entry| Range::parse(entry)));
    ranges.sort_unstable();
    ranges.dedup_by(|later, kept| {
        let joins = later.stem == kept.stem && later.first <= kept.last.saturating_add(1);
        if joins {
            kept.last = kept.last.max(later.last);
        }
        joins
    });
    let unnumbered = entries.iter().filter(|entry| Range::parse(entry).is_none()).cloned();
    unnumbered.chain(ranges.into_iter().map(Range::entry)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Member, NodeId, codec, testing};

    /// Changes to a membership in which the nodes have these names.
    fn change(now: &mut Membership, names: impl IntoIterator<Item = String>) {
        let like = testing::two_proxies().membership.nodes[&NodeId(1)].clone();
        let members = names.into_iter().map(|name| Member { name, ..like.clone() });
        let next = Membership { nodes: (1..).map(NodeId).zip(members).collect(), ..now.clone() };
        *now = Membership { former_names: now.names_missing_from(&next), ..next };
    }

    fn first(format: LogFormat) -> Membership {
        Membership { format, ..Membership::clone(&testing::two_proxies().membership) }
    }

    #[test]
    fn sidecars_that_come_and_go_take_no_more_room_from_format_5() {
        for format in [LogFormat::V4, LogFormat::V5] {
            let mut now = first(format);
            for round in 0..20 {
                change(&mut now, (1..=100).map(|it| format!("sidecar-{}", round * 100 + it)));
            }
            assert_eq!(codec::encode(&now.former_names).len() < 100, format == LogFormat::V5);
            assert!((1..=1900).all(|it| now.is_former_name(&format!("sidecar-{it}"))));
        }
    }

    #[test]
    fn exactly_the_removed_names_are_former_ones() {
        let stems = ["", "a", "a-", "a0", "a-00", "a1", "b12345678"];
        let numbered = stems.iter().flat_map(|stem| (0..25).map(move |it| format!("{stem}{it}")));
        let all = Vec::from_iter(numbered.chain(["a".into(), "a-".into()]));
        let (mut now, mut used) = (first(LogFormat::V5), BTreeSet::new());
        let first_names = BTreeSet::from_iter(now.nodes.values().map(|it| it.name.clone()));
        for round in 0..40 {
            let present =
                BTreeSet::from_iter(all.iter().skip(round).step_by(3 + round % 11).cloned());
            change(&mut now, present.clone());
            used.extend(present.clone());
            assert_eq!(
                BTreeSet::from_iter(now.removed_names()),
                &(&used | &first_names) - &present
            );
            for name in &all {
                let is_former = used.contains(name) && !present.contains(name);
                assert_eq!(now.is_former_name(name), is_former, "{name} in round {round}");
            }
        }
    }
}
