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
/// than a fair share of the work therefore ends up with a lane to itself. If each is too large for that,
/// it changes places with a smaller one of any other lane.
pub(crate) fn plan(mut lanes: Vec<Vec<(PartitionId, u64)>>) -> Vec<Move> {
    let mut totals: Vec<u64> = lanes.iter().map(|lane| lane.iter().map(|it| it.1).sum()).collect();
    let mut moves = Vec::new();
    while moves.len() < MOST_MOVES
        && let Some(from) = (0..totals.len()).max_by_key(|&lane| totals[lane])
        && let Some(step) =
            best_move(&lanes, &totals, from).or_else(|| best_swap(&lanes, &totals, from))
    {
        let returned = step.returned.map(|index| (step.to, index, from));
        for (from, index, to) in [(from, step.given, step.to)].into_iter().chain(returned) {
            let (partition, work) = lanes[from].swap_remove(index);
            totals[from] -= work;
            totals[to] += work;
            moves.push(Move { partition, from, to });
        }
    }
    moves
}

/// The busiest lane gives one of its partitions to another lane, and may get one back.
struct Step {
    given: usize,
    to: usize,
    returned: Option<usize>,
}

fn best_move(lanes: &[Vec<(PartitionId, u64)>], totals: &[u64], from: usize) -> Option<Step> {
    let to = (0..totals.len()).min_by_key(|&lane| totals[lane])?;
    let gap = Some(totals[from] - totals[to]).filter(|gap| gap * TOLERANCE > totals[from])?;
    let helpful = lanes[from].iter().enumerate().filter(|(_, (_, work))| (1..gap).contains(work));
    let (given, _) = helpful.min_by_key(|(_, (_, work))| gap.abs_diff(2 * work))?;
    Some(Step { given, to, returned: None })
}

fn best_swap(lanes: &[Vec<(PartitionId, u64)>], totals: &[u64], from: usize) -> Option<Step> {
    // A lane has few partitions of this size, and a smaller one would help no more than a plain move.
    let least_gain = totals[from] / TOLERANCE / 2;
    let large = |lane: usize| {
        let works = lanes[lane].iter().map(|it| it.1).enumerate();
        Vec::from_iter(works.filter(|&(_, work)| work > least_gain))
    };
    let (ours, mut swaps) = (large(from), Vec::new());
    for to in 0..lanes.len() {
        for (returned, theirs) in large(to) {
            swaps.extend(ours.iter().map(|&(given, work)| {
                let shifted = work.saturating_sub(theirs);
                let gain = shifted.min((totals[from] - totals[to]).saturating_sub(shifted));
                (gain, Step { given, to, returned: Some(returned) })
            }));
        }
    }
    swaps.into_iter().filter(|it| it.0 > least_gain).max_by_key(|it| it.0).map(|it| it.1)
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
    fn two_partitions_change_places_if_no_single_move_helps() {
        let moves = plan(vec![lane(0, &[60, 55]), lane(10, &[45, 40])]);
        let moved: Vec<_> = moves.iter().map(|it| (it.partition.0, it.from, it.to)).collect();
        assert_eq!(moved, [(1, 0, 1), (11, 1, 0)]);
    }

    #[test]
    fn lanes_that_are_about_even_are_left_alone() {
        assert_eq!(plan(vec![lane(0, &[50, 50, 1, 2]), lane(10, &[97])]), []);
    }
}
