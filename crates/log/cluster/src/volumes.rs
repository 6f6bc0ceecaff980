//! A first placement for volumes whose sizes and traffic are known beforehand.

use std::collections::BTreeMap;

use gridlog_protocol::{PartitionId, Placement};

/// What a partition is expected to hold and to serve, in any units.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Weight {
    pub files: f64,
    pub traffic: f64,
}

/// Reads lines of `FILES TRAFFIC NAME`.
pub fn parse(text: &str) -> Result<BTreeMap<PartitionId, Weight>, String> {
    let mut weights = BTreeMap::<_, Weight>::new();
    for (line, number) in text.lines().zip(1..).filter(|(line, _)| !line.is_empty()) {
        let mut fields = line.splitn(3, ' ');
        let mut amount = || fields.next()?.parse().ok().filter(|it: &f64| (0.0..1e18).contains(it));
        let (Some(files), Some(traffic), Some(name)) = (amount(), amount(), fields.next()) else {
            return Err(format!("line {number}: write FILES TRAFFIC NAME, such as 5000 0.2 acme"));
        };
        let weight = weights.entry(PartitionId::of(name.as_bytes())).or_default();
        *weight = Weight { files: weight.files + files, traffic: weight.traffic + traffic };
    }
    Ok(weights)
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
    fn the_heaviest_volume_gets_a_shard_to_itself() {
        let small = (0..20).map(|number| format!("10 1 small {number}\n"));
        let weights = parse(&(small.collect::<String>() + "200 20 large\n")).unwrap();
        let mut placement = Placement::even(2);
        pin(&mut placement, &weights);
        let home = placement.shard_of(PartitionId::of(b"large"));
        assert_eq!(weights.keys().filter(|&&id| placement.shard_of(id) == home).count(), 1);
    }
}
