//! Whose turn it is to vote. A column with too few prompt acceptors is passed over.

use std::time::Duration;

use gridlog_flow::RetryBudget;
use smallvec::SmallVec;

use crate::peers::{self, Delay, Pool};
use crate::{Context, NodeId, timeouts};

pub(super) struct Columns {
    pub pool: Pool,
    /// In bytes.
    pub retries: RetryBudget,
    turn: usize,
    /// For each column. See [`peers::take_turn`].
    credits: Vec<f32>,
    /// For each column, as of the last [count](Self::count_voting).
    voting_bytes: Vec<usize>,
    /// How long the last two rounds took that needed only one attempt.
    rounds: [Duration; 2],
    /// How often a new round's timeout is doubled, because rounds have been timing out.
    doublings: u32,
    /// For each column.
    paths: Vec<Path>,
}

/// How a payload that goes ahead reaches its column.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Path {
    Short,
    /// It is also relayed at once, since the short path failed for the last one. It is never relayed
    /// instead, for the log would then wait for every stall of this proxy.
    Both,
}

impl Columns {
    pub fn new(cx: &Context) -> Columns {
        Columns {
            pool: Pool::new(cx.membership.grid.acceptors(), 1, cx).setting_patience(),
            retries: RetryBudget::new(cx.settings.resend_burst_bytes()),
            turn: cx.me.0 as usize,
            credits: vec![0.0; cx.membership.grid.columns.len()],
            voting_bytes: vec![0; cx.membership.grid.columns.len()],
            rounds: Default::default(),
            doublings: 0,
            paths: vec![Path::Short; cx.membership.grid.columns.len()],
        }
    }

    /// A value has been chosen at the first attempt. A round that was retried says nothing of how
    /// long an attempt takes, and a timeout that learned from it would feed itself (Karn's rule).
    pub fn on_chosen_at_once(&mut self, took: Duration) {
        (self.rounds, self.doublings) = ([took, self.rounds[0]], 0);
    }

    /// A value has been chosen only after its timeout was doubled so often. New rounds begin with
    /// that timeout. Otherwise none would ever be timed once the acceptors had become slower.
    pub fn on_chosen_late(&mut self, doublings: u32) {
        self.doublings = doublings;
    }

    pub fn doublings(&self) -> u32 {
        self.doublings
    }

    pub fn path_to(&self, column: usize) -> Path {
        self.paths[column]
    }

    /// Records whether a payload that went ahead to `column` was chosen without the help of a relay.
    pub fn on_short_path(&mut self, column: usize, has_worked: bool) {
        self.paths[column] = if has_worked { Path::Short } else { Path::Both };
    }

    /// About how long the next round will take. Pings overtake payloads, so they cannot show that
    /// a link is full.
    pub fn usual(&self, cx: &Context) -> Duration {
        let recent = self.rounds[0].min(self.rounds[1]) / 2;
        self.quickest(cx).max(Delay::Up(recent)).at_most(timeouts::longest_expected_round(cx))
    }

    /// About how long a vote takes in the best column.
    pub fn quickest(&self, cx: &Context) -> Delay {
        let columns = 0..cx.membership.grid.columns.len();
        columns.map(|column| self.delay(column, cx)).min().expect("a grid has a column")
    }

    /// The part of that which the acceptors put down to their disks. Zero if they are full or down.
    pub fn disks(&self, cx: &Context) -> Duration {
        let columns = 0..cx.membership.grid.columns.len();
        let reported = |node| self.pool.reported_backlog(node, cx);
        let least = columns.map(|column| of_write_quorum(column, reported, cx)).min();
        least.and_then(Delay::if_up).unwrap_or_default()
    }

    /// Whether too few of its acceptors are up, or have room on their disks, to make a write quorum.
    pub fn is_down(&self, column: usize, cx: &Context) -> bool {
        !self.delay(column, cx).is_up()
    }

    /// Whether it is not far behind the best column.
    pub fn is_fit(&self, column: usize, cx: &Context) -> bool {
        peers::is_fit(self.delay(column, cx), self.quickest(cx), cx)
    }

    /// Whether no column has a write quorum with room on its disks.
    pub fn are_full(&self, cx: &Context) -> bool {
        self.quickest(cx).is_refusing()
    }

    /// Whether every write quorum is behind a link that loses or delays large messages.
    pub fn are_lagging(&self, cx: &Context) -> bool {
        !cx.membership.grid.is_write_quorum(|acceptor| !cx.lags(acceptor))
    }

    /// Takes the column and the size of each value that is in voting.
    pub fn count_voting(&mut self, loads: impl Iterator<Item = (usize, usize)>) {
        self.voting_bytes.fill(0);
        loads.for_each(|(column, bytes)| self.voting_bytes[column] += bytes);
    }

    /// While values queue at the acceptors, the fit column that has the least to do. Pings show a
    /// queue on a disk only after it has formed, and one on a link not at all. Columns that took turns
    /// by them would be swamped and idle by turns.
    fn least_loaded(&self, best: Delay, cx: &Context) -> Option<usize> {
        let is_queueing = self.usual(cx) > timeouts::keeping_up_margin(cx)
            && self.voting_bytes.iter().any(|&bytes| bytes > cx.settings.quantum_bytes());
        let columns = (0..self.voting_bytes.len()).filter(|_| is_queueing);
        let fit = columns.filter(|&column| peers::is_fit(self.delay(column, cx), best, cx));
        fit.min_by_key(|&column| self.voting_bytes[column])
    }

    /// The next column that keeps up; or, to back up a round that is late, simply the next.
    pub fn next(&mut self, late: Option<usize>, cx: &Context) -> usize {
        let count = cx.membership.grid.columns.len();
        if let Some(column) = late {
            return (column + 1) % count;
        }
        let best = self.quickest(cx);
        if let Some(column) = self.least_loaded(best, cx) {
            return column;
        }
        let keeps_up = |it: &Columns, column| peers::keeps_up(it.delay(column, cx), best, cx);
        let candidates = (0..count).filter(|&column| keeps_up(self, column));
        let usual_best = candidates.filter_map(|column| self.usual_delay(column, cx)).min();
        loop {
            self.turn = (self.turn + 1) % count;
            let usual = self.usual_delay(self.turn, cx);
            if keeps_up(self, self.turn)
                && peers::take_turn(&mut self.credits[self.turn], usual, usual_best)
            {
                return self.turn;
            }
        }
    }

    /// As [`Self::delay`], over the last few seconds. `None` where that is no ground for a choice.
    fn usual_delay(&self, column: usize, cx: &Context) -> Option<Duration> {
        let grid = &cx.membership.grid;
        let acceptors = grid.columns[column].iter().filter(|_| self.pool.spans_hosts());
        let mut delays: SmallVec<[_; 8]> =
            acceptors.filter_map(|&node| self.pool.usual_delay(node, cx)).collect();
        delays.sort_unstable();
        delays.get(grid.write_quorum - 1).copied()
    }

    /// An acceptor whose link lags counts as much later than the column's slowest disk. Otherwise a proxy
    /// that gets nothing through would look as good as one that gets values chosen by way of that disk.
    fn delay(&self, column: usize, cx: &Context) -> Delay {
        let slowest = || self.pool.longest_backlog(&cx.membership.grid.columns[column], cx);
        let delay = |node| match cx.lags(node) {
            true => {
                self.pool.delay(node, cx).max(Delay::Up(timeouts::lag_beside_disk(slowest(), cx)))
            }
            false => self.pool.delay(node, cx),
        };
        of_write_quorum(column, delay, cx)
    }
}

/// The delay of the last acceptor of a column that a write quorum would have to wait for.
fn of_write_quorum(column: usize, delay: impl Fn(NodeId) -> Delay, cx: &Context) -> Delay {
    let grid = &cx.membership.grid;
    let mut delays: SmallVec<[_; 8]> = grid.columns[column].iter().copied().map(delay).collect();
    *delays.select_nth_unstable(grid.write_quorum - 1).1
}
