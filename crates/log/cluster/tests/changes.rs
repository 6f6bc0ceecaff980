//! Two operators change the membership at once, in every order.

use gridlog_cluster::Layout;
use gridlog_cluster::change::{Change, ChangeError, Step};
use gridlog_cluster::edit::{self, Purpose, Stale};
use gridlog_protocol::{Epoch, Member, Membership, NodeId, Placement, Role, ShardId};

const DRAINED: ShardId = ShardId(1);

#[derive(Debug, PartialEq, thiserror::Error)]
#[error(transparent)]
enum Error {
    Change(#[from] ChangeError),
    Stale(#[from] Stale),
}

/// The membership near the end of a drain: the shard holds nothing, but still has its replicas.
fn nearly_drained() -> Membership {
    let layout = Layout { shards: Some(2), ..Layout::default() };
    Membership { placement: Placement::even(1), ..layout.membership().unwrap() }
}

/// The last step of `gridlog shard drain`.
fn remove_shard(present: &Membership) -> Membership {
    let mut next = Membership { epoch: Epoch(present.epoch.0 + 1), ..present.clone() };
    next.nodes.retain(|_, member| member.shard != Some(DRAINED));
    next
}

fn new_replica(shard: ShardId, name: &str) -> Member {
    let (address, http) = (format!("{name}:1"), format!("{name}:2"));
    let (roles, zone) = ([Role::Replica].into(), String::new());
    Member { name: name.into(), address, http, zone, roles, shard: Some(shard) }
}

/// The first step of `gridlog member replace`, for a replica of the shard that is being drained.
struct Replace {
    old: NodeId,
    change: Change,
}

impl Replace {
    fn new(of: &Membership) -> Replace {
        Replace { old: of.replicas_of(DRAINED).next().unwrap(), change: Change::default() }
    }

    fn step(&mut self, present: &Membership) -> Result<Step, Error> {
        let (new, purpose) = ([new_replica(DRAINED, "new")], Purpose::Replace(self.old));
        self.change.step(present, |next| Ok(edit::add_members(next, &new, purpose)?))
    }

    fn proposal(&mut self, present: &Membership) -> Membership {
        match self.step(present) {
            Ok(Step::Propose(next)) => *next,
            other => panic!("nothing was proposed: {other:?}"),
        }
    }
}

#[test]
fn a_replica_that_was_added_and_then_drained_is_not_added_again() {
    let first = nearly_drained();
    let mut replace = Replace::new(&first);
    let added = replace.proposal(&first);
    replace.change = Change::Made(added.epoch);
    assert_eq!(replace.step(&first), Ok(Step::Wait));
    assert_eq!(replace.step(&remove_shard(&added)), Ok(Step::Done));
}

#[test]
fn an_unanswered_change_is_not_repeated_once_it_may_have_been_undone() {
    let first = nearly_drained();
    let mut replace = Replace::new(&first);
    let added = replace.proposal(&first);
    replace.change = Change::InDoubt(added.epoch);
    assert_eq!(replace.proposal(&first), added);
    assert_eq!(replace.step(&added), Ok(Step::Done));

    let mut undone = Membership { epoch: Epoch(2), ..added };
    undone.nodes.retain(|_, member| member.name != "new");
    assert_eq!(replace.step(&undone), Err(ChangeError::Overtaken.into()));
}

#[test]
fn a_change_that_lost_its_epoch_is_derived_again_from_the_winner() {
    let first = nearly_drained();
    let mut replace = Replace::new(&first);
    replace.change = Change::InDoubt(replace.proposal(&first).epoch);
    let mut winner = Membership { epoch: Epoch(1), ..first };
    winner.settings.session_ttl_ms = 5000;
    let again = replace.proposal(&winner);
    assert_eq!((again.epoch, again.settings), (Epoch(2), winner.settings));
    assert_eq!(replace.change, Change::NotMade);
}

#[test]
fn no_replica_is_added_to_a_shard_that_was_drained_first() {
    let first = nearly_drained();
    let mut drained = remove_shard(&first);
    assert_eq!(Replace::new(&first).step(&drained), Err(Stale::NodeRemoved.into()));
    let added = edit::add_members(&mut drained, &[new_replica(DRAINED, "new")], Purpose::Grow);
    assert_eq!(added, Err(Stale::ShardRemoved(DRAINED)));
}

#[test]
fn two_new_shards_are_not_merged_into_one() {
    let mut membership = nearly_drained();
    let shard = membership.next_shard;
    let mut add = |name| {
        edit::add_members(&mut membership, &[new_replica(shard, name)], Purpose::NewShard(shard))
    };
    assert_eq!([add("a"), add("a"), add("b")], [Ok(()), Ok(()), Err(Stale::ShardTaken(shard))]);
}

#[test]
fn a_node_is_not_given_up_for_a_successor_that_has_gone() {
    let mut membership = nearly_drained();
    let (old, gone) = (membership.replicas_of(ShardId(0)).next().unwrap(), membership.next_id);
    assert_eq!(edit::pass_seat(&mut membership, old, gone), Err(Stale::NodeRemoved));
    assert_eq!(edit::retire(&mut membership, old, gone), Err(Stale::NodeRemoved));
}

#[test]
fn only_the_move_that_the_operator_saw_is_cancelled() {
    let placement = |from, to: Option<_>| Placement {
        target: to.map(|shards| Placement::even(shards).map),
        ..Placement::even(from)
    };
    let cancel_in = |now| {
        let mut membership = Membership { placement: now, ..nearly_drained() };
        edit::cancel_move(&mut membership, &placement(1, Some(2))).map(|()| membership.placement)
    };
    assert_eq!(cancel_in(placement(1, Some(2))), Ok(placement(1, None)));
    assert_eq!(cancel_in(placement(1, None)), Ok(placement(1, None)));
    assert_eq!(cancel_in(placement(2, None)), Err(Stale::MoveFinished));
    assert_eq!(cancel_in(placement(2, Some(1))), Err(Stale::MoveFinished));
    assert_eq!(cancel_in(placement(1, Some(3))), Err(Stale::OtherMove));
}
