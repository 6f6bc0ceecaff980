//! Whose turn it is to vote. A column with too few prompt acceptors is passed over.

use std::time::Duration;

use crate::Context;
use crate::peers::{self, Pool};

pub(super) struct Columns {
    pub pool: Pool,
    turn: usize,
}

impl Columns {
    pub fn new(cx: &Context) -> Columns {
        Columns { pool: Pool::new(cx.membership.grid.acceptors(), 1, cx), turn: cx.me.0 as usize }
    }

    /// About how long a vote takes in the best column.
    pub fn quickest(&self, cx: &Context) -> Duration {
        let columns = 0..cx.membership.grid.columns.len();
        columns.map(|column| self.delay(column, cx)).min().expect("a grid has a column")
    }

    /// The next column that keeps up; or, to back up a round that is late, simply the next.
    pub fn next(&mut self, late: Option<usize>, cx: &Context) -> usize {
        let count = cx.membership.grid.columns.len();
        if let Some(column) = late {
            return (column + 1) % count;
        }
        let best = self.quickest(cx);
        loop {
            self.turn = (self.turn + 1) % count;
            if peers::keeps_up(self.delay(self.turn, cx), best, cx) {
                return self.turn;
            }
        }
    }

    /// That of the last acceptor that a write quorum would have to wait for.
    fn delay(&self, column: usize, cx: &Context) -> Duration {
        let grid = &cx.membership.grid;
        let mut delays: Vec<_> =
            grid.columns[column].iter().map(|&node| self.pool.delay(node, cx)).collect();
        *delays.select_nth_unstable(grid.write_quorum - 1).1
    }
}
