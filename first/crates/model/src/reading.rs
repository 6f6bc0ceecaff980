//! Asking a read quorum: for a watermark, and for the value of a slot that is known to be chosen.

use gridlog_protocol::NodeId;
use gridlog_protocol::grid::Standing;

use crate::state::{Acceptor, Epoch, Read, Set, State, merge, only_if};
use crate::{Defence, Promise, Scenario};

impl Scenario {
    pub(crate) fn begin_read(&self, state: &mut State, epoch: Epoch) -> Option<()> {
        let owed = state.log();
        let can_go_wrong = owed.iter().any(Option::is_some) || !self.has(Defence::ReadAsksAfresh);
        only_if(state.read.is_none() && can_go_wrong && (epoch == 0 || state.ending().is_some()))?;
        state.read =
            Some(Read { epoch, owed, answered: Set::default(), highest: Default::default() });
        Some(())
    }

    pub(crate) fn answer_read(&self, state: &mut State, id: Acceptor) -> Option<()> {
        let (acceptor, read) = (&state.acceptors[id], state.read.as_mut()?);
        only_if(acceptor.standing == Standing::Voter || !self.has(Defence::WitnessAnswersNoRead))?;
        only_if(acceptor.disk.epoch == read.epoch && self.column_of(id, read.epoch).is_some())?;
        read.answered.insert(id)?;
        merge(&mut read.highest, acceptor.disk.votes);
        if let Some(mut read) = state.read.take_if(|read| self.has_read_quorum(read)) {
            if !self.has(Defence::ReadAsksAfresh) {
                read.owed = state.log();
            }
            state.broken = self.judge(state, &read);
        }
        Some(())
    }

    fn has_read_quorum(&self, read: &Read) -> bool {
        let grid = self.grid_of(read.epoch);
        let answered =
            |column: &Vec<NodeId>| column.iter().filter(|&&n| read.answered.has_node(n)).count();
        if self.has(Defence::ReadInEveryColumn) {
            grid.is_read_quorum(|node| read.answered.has_node(node))
        } else {
            grid.columns.iter().any(|column| answered(column) >= grid.read_quorum())
        }
    }

    fn judge(&self, state: &State, read: &Read) -> Option<Promise> {
        let end = state.ending().map(|(slot, _)| slot);
        let voted = read.highest.iter().rposition(Option::is_some);
        let watermark = if read.epoch == 0 { voted } else { voted.max(end) };
        // A replica that reaches such a watermark has seen the epoch end.
        let sent_back = read.epoch == 0
            && end.is_some()
            && watermark >= end
            && self.has(Defence::ReadNamesItsEpoch);
        if !sent_back && watermark < read.owed.iter().rposition(Option::is_some) {
            return Some(Promise::ReadsSeeEarlierWrites);
        }
        // The old grid knows nothing past its end. The new one is given that last slot again, with
        // a value that is fixed already, and the model leaves that out.
        let is_held = |slot| match read.epoch {
            0 => end.is_none_or(|end| slot <= end),
            _ => Some(slot) != end,
        };
        let is_wrong = |slot: usize| {
            read.owed[slot].is_some()
                && read.highest[slot].map(|(_, value)| value) != read.owed[slot]
        };
        (0..self.slots)
            .any(|slot| is_held(slot) && is_wrong(slot))
            .then_some(Promise::GapsAreFilledTruly)
    }
}
