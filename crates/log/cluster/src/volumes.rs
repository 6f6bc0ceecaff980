//! A first placement for volumes whose sizes and traffic are known beforehand.

use std::collections::BTreeMap;

use gridlog_protocol::{PartitionId, Placement};

/// What a partition is expected to hold and to serve, in any units.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Weight {
    pub files: f64,
    pub traffic: f64,
}

/// Reads lines of `FILES TRAFFIC NAME`, apart from those that are blank or begin with `#`.
pub fn parse(text: &str) -> Result<BTreeMap<PartitionId, Weight>, String> {
    let mut weights = BTreeMap::<_, Weight>::new();
    for (number, line) in gridlog_text::numbered_lines(text) {
        let line = line.trim();
        if line.is_empty() || line.starts_with('#') {
            continue;
        }
        let at_line = |fault| format!("line {number}: {fault}");
        let fields =
            split_amount(line).and_then(|(files, rest)| Some((files, split_amount(rest)?)));
        let (files, (traffic, name)) = fields
            .ok_or_else(|| at_line("write FILES TRAFFIC NAME, such as 5000 0.2 acme".into()))?;
        let name = parse_name(name).map_err(at_line)?;
        let weight = weights.entry(PartitionId::of(name.as_bytes())).or_default();
        *weight = Weight { files: weight.files + files, traffic: weight.traffic + traffic };
    }
    if weights.is_empty() {
        return Err("it names no volumes; write one `FILES TRAFFIC NAME` a line".into());
    }
    Ok(weights)
}

/// The number that `text` begins with, and the fields after it.
fn split_amount(text: &str) -> Option<(f64, &str)> {
    let (amount, rest) = text.split_once(char::is_whitespace)?;
    Some((amount.parse().ok().filter(|it| (0.0..1e18).contains(it))?, rest.trim_start()))
}

/// Reads a typed name. A misread one would pin or grant another volume, and nothing would show it.
/// Whatever stands between two slashes is taken exactly.
pub fn parse_name(field: &str) -> Result<&str, String> {
    let name = field.strip_prefix('/').unwrap_or(field);
    let name = name.strip_suffix('/').unwrap_or(name);
    if name.is_empty() || name.contains('/') {
        return Err(format!("{field:?} is not a volume; give its name alone, such as acme"));
    }
    if field.starts_with('/') && field.ends_with('/') {
        return Ok(name);
    }
    let is_plain = |it: char| it.is_alphanumeric() || " -_.+=@:&~".contains(it);
    let is_word = |word: &str| word.contains(char::is_alphanumeric) && !word.starts_with('-');
    let cause = match name.chars().find(|&it| !is_plain(it)) {
        Some(odd) => format!("has the character {odd:?} (U+{:04X})", u32::from(odd)),
        None if name.split(' ').all(is_word) && split_amount(name).is_none() => return Ok(name),
        None => "looks like more than a volume's name".into(),
    };
    Err(format!(
        "{field:?} {cause}; remove any quotes, comment, invisible character or second field, or \
         write /{name}/ if that is the name"
    ))
}

/// Pins the heaviest first, each to the shard that has least, counting size and traffic alike.
pub fn pin(placement: &mut Placement, weights: &BTreeMap<PartitionId, Weight>) {
    let total = |of: fn(&Weight) -> f64| weights.values().map(of).sum::<f64>().max(f64::EPSILON);
    let (files, traffic) = (total(|it| it.files), total(|it| it.traffic));
    let share = |weight: &Weight| weight.files / files + weight.traffic / traffic;
    let mut heaviest: Vec<_> = weights.iter().map(|(&id, weight)| (share(weight), id)).collect();
    heaviest.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut loads: Vec<_> = placement.shards().into_iter().map(|shard| (0.0, shard)).collect();
    for (share, partition) in heaviest {
        let lightest = loads.iter_mut().min_by(|a, b| f64::total_cmp(&a.0, &b.0));
        let (load, shard) = lightest.expect("a placement has a shard");
        *load += share;
        placement.map.put(partition, *shard);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_as_people_type_it_names_the_same_volume() {
        let clean = parse("9 1 acme\n").unwrap();
        for text in
            ["9 1 /acme", "9 1 acme/", "9 1 acme \r\n", "  9   1   acme", "# big\r \r9\t1\tacme\r"]
        {
            assert_eq!(parse(text).as_ref(), Ok(&clean), "{text:?}");
        }
        assert!(parse("9 1 / 7  up /").unwrap().contains_key(&PartitionId::of(b" 7  up ")));
    }

    #[test]
    fn a_line_that_may_name_another_volume_is_refused() {
        let names =
            ["/acme/logs", "/", "\"acme\"", "acme # big", "acme\tnote", "0.2 acme", "acme,"];
        for name in names {
            let fault = parse(&format!("1 1 shop\n5 000 {name}\n")).unwrap_err();
            assert!(fault.starts_with(&format!("line 2: {name:?}")), "{fault}");
        }
        assert!(parse("\n").unwrap_err().contains("no volumes"));
    }

    #[test]
    fn a_quote_a_comment_or_an_invisible_character_is_named() {
        for (name, cause) in [
            ("\u{201c}acme\u{201d}", "U+201C"),
            ("\u{2018}acme\u{2019}", "U+2018"),
            ("`acme`", "U+0060"),
            ("acme\u{200b}", "U+200B"),
            ("ac\u{ad}me", "U+00AD"),
            ("\u{200e}acme", "U+200E"),
            ("acme\u{1a}", "U+001A"),
            ("acme\u{a0}# big", "U+00A0"),
            ("acme ; big", "';'"),
            ("acme#big", "'#'"),
            ("acme (big)", "'('"),
            ("acme -- big", "more than a volume's name"),
            ("acme  big", "more than a volume's name"),
        ] {
            let fault = parse(&format!("5 1 {name}\n")).unwrap_err();
            assert!(fault.starts_with("line 1: ") && fault.contains(cause), "{fault}");
            let exact = parse(&format!("5 1 /{name}/\n")).unwrap();
            assert!(exact.contains_key(&PartitionId::of(name.as_bytes())), "{name:?}");
        }
        for name in ["café", "倉庫", "my volume", ".hidden", "r&d", "team_a-2.old"] {
            let plain = parse(&format!("5 1 {name}\n")).unwrap();
            assert!(plain.contains_key(&PartitionId::of(name.as_bytes())), "{name:?}");
        }
    }

    #[test]
    fn the_heaviest_volume_gets_a_shard_to_itself() {
        let small = (0..20).map(|number| format!("10 1 small {number}\n"));
        let weights = parse(&(small.collect::<String>() + "200 20 large\n")).unwrap();
        let mut placement = Placement::even(2);
        pin(&mut placement, &weights);
        let home = placement.shard_of(PartitionId::of(b"large"));
        assert_eq!(weights.keys().filter(|&&id| placement.shard_of(id) == home).count(), 1);
    }
}
