//! Load balancing between lanes. A few partitions cause most of the work, so assigning them by hash
//! is not enough.

use gridlog_protocol::PartitionId;

/// Lanes whose work differs by less than this fraction of the busier one's are left alone, so that
/// noise does not keep moving partitions between processor caches.
const TOLERANCE: u64 = 10;
const MOST_MOVES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Move {
    pub partition: PartitionId,
    pub from: usize,
    pub to: usize,
}

/// Plans moves from the recent work of each partition in each lane. It greedily moves, from the
/// busiest lane to the idlest, the partition that best evens out the two. A partition with more
/// than a fair share of the work therefore ends up with a lane to itself.
pub(crate) fn plan(mut lanes: Vec<Vec<(PartitionId, u64)>>) -> Vec<Move> {
    let mut totals: Vec<u64> = lanes.iter().map(|lane| lane.iter().map(|it| it.1).sum()).collect();
    let next = || {
        let from = (0..totals.len()).max_by_key(|&lane| totals[lane])?;
        let to = (0..totals.len()).min_by_key(|&lane| totals[lane])?;
        let gap = Some(totals[from] - totals[to]).filter(|gap| gap * TOLERANCE > totals[from])?;
        let helpful = lanes[from].iter().enumerate().filter(|(_, (_, work))| *work < gap);
        let (index, _) = helpful.min_by_key(|(_, (_, work))| gap.abs_diff(2 * work))?;
        let (partition, work) = lanes[from].swap_remove(index);
        totals[from] -= work;
        totals[to] += work;
        Some(Move { partition, from, to })
    };
    std::iter::from_fn(next).take(MOST_MOVES).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lane(first: u16, work: &[u64]) -> Vec<(PartitionId, u64)> {
        (first..).map(PartitionId).zip(work.iter().copied()).collect()
    }

    #[test]
    fn a_hot_partition_gets_a_lane_to_itself() {
        let moves = plan(vec![lane(0, &[5, 100, 7]), lane(10, &[20]), lane(20, &[25])]);
        let moved: Vec<_> = moves.iter().map(|it| (it.partition.0, it.from, it.to)).collect();
        assert_eq!(moved, [(2, 0, 1), (0, 0, 2)]);
    }

    #[test]
    fn lanes_that_are_about_even_are_left_alone() {
        assert_eq!(plan(vec![lane(0, &[50, 50, 1, 2]), lane(10, &[97])]), []);
    }
}
