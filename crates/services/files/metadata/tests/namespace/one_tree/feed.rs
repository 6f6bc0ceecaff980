//! What the namespace tells the change feed about volumes that are spread.

use std::collections::BTreeSet;

use gridlog_machine::feed::{Question, STILL_SPREAD, Scope};
use gridlog_machine::parts::ChangeFeed;
use gridlog_machine::{Position, StateMachine};
use gridlog_metadata::stays_within;

use super::*;

impl Service {
    fn spread_until(&mut self, path: &str) -> Position {
        self.partition(partition_of(path)).spread_until(path.as_bytes())
    }

    fn last_commit(&self) -> Position {
        self.log.last_write.unwrap().commit
    }
}

#[test]
fn a_volume_is_spread_from_its_first_transfer_until_its_last_range_is_back_at_home() {
    let mut service = Service::with(&["/v/", "/v/a"]);
    service.log.is_checked = true;
    service.split("/v");
    assert_eq!(service.spread_until("/v"), Position(0));
    service.transfer("/v", "", Some("m"), A);
    service.transfer("/v", "m", None, B);
    service.transfer("/v", "", Some("m"), home());
    assert_eq!(service.spread_until("/v/a"), STILL_SPREAD);

    service.transfer("/v", "m", None, home());
    let end = service.last_commit();
    assert_eq!(service.run(Op::Merge { path: "/v" }), Ok(Answer::Done));
    assert_eq!(service.spread_until("/v/a"), end);
}

#[test]
fn a_spread_volume_that_is_deleted_and_made_again_keeps_its_history() {
    let mut service = spread(&[]);
    service.run(delete("/v")).unwrap();
    let end = service.last_commit();
    service.run(mkdir("/v")).unwrap();
    assert_eq!(service.spread_until("/v"), end);
}

#[test]
fn a_volume_that_shares_its_home_with_a_spread_one_shows_no_sign_of_that() {
    let neighbour = (0..).map(|n| format!("/n{n}")).find(|it| partition_of(it) == home()).unwrap();
    let mut service = spread(&[&format!("{neighbour}/")]);
    assert_eq!(service.spread_until(&neighbour), Position(0));
    service.run(delete("/v")).unwrap();
    assert_eq!(service.spread_until(&neighbour), Position(0));
}

#[test]
fn a_command_has_the_topics_of_its_volumes_wherever_it_runs() {
    let topics = |op: Op<'_>| Namespace::new(A).topics(A, &codec::encode(&op)).to_vec();
    assert_eq!(topics(create("/v/a", 0)), [home()]);
    assert_eq!(topics(rename("/v/a", "/v/z")), [home()]);
    assert_eq!(topics(rename("/v/a", "/w/a")), [home(), partition_of("/w")]);
}

#[test]
fn a_tenant_may_ask_any_lane_about_its_own_topic_and_about_no_other() {
    let may_ask = |scope, path: &str, lane| {
        let (filter, after, until, lacking) = (path.as_bytes(), None, Position(0), Vec::new());
        let question = Question::Changes { scope, filter, after, until, lacking }.encode();
        stays_within(&BTreeSet::from(["v".to_owned()]), &Route::One(lane), &question)
    };
    let other = partition_of("/w");
    assert!(may_ask(Scope::Spread(home()), "/v/a", A) && may_ask(Scope::One(home()), "/v", home()));
    assert!(!may_ask(Scope::Spread(other), "/v", A) && !may_ask(Scope::Spread(other), "/w", A));
    assert!(!may_ask(Scope::One(home()), "/v", other) && !may_ask(Scope::All, "/v", home()));
}

#[test]
fn an_event_says_what_is_there_now_and_what_has_gone() {
    let mut service = spread(&["/v/a", "/v/b", "/v/y", "/v/z"]);
    service.log.is_checked = false;
    let [a, b, y, z] = ["/v/a", "/v/b", "/v/y", "/v/z"].map(|path| service.stat(path).ok());
    let id = |entry: Option<Attributes>| entry.map(|it| it.id);
    for (op, expected) in [
        (rename("/v/a", "/v/z"), (a, None, id(z))),
        (exchange("/v/b", "/v/y"), (b, y, None)),
        (delete("/v/b"), (None, None, id(y))),
    ] {
        let outcome = service.run(op);
        let left = service.event(A, op, &outcome).1.aftermath;
        assert_eq!((left.entry, left.exchanged, left.dropped_id), expected, "{op:?}");
    }
}

#[test]
fn volumes_with_one_home_share_a_subtopic_only_for_a_rename_between_them() {
    let (one, other) = ("/customer-206/f", "/customer-331/f");
    assert_eq!(partition_of(one), partition_of(other));
    let of = |op: Op<'_>| Namespace::subtopic_of_command(&codec::encode(&op), partition_of(one));
    let [own, others, all] =
        ["/customer-206", other, "/"].map(|it| Namespace::subtopic_of_filter(it.as_bytes()));
    assert!(own != others && all == 0);
    let ops = [create(one, 0), rename("/w/f", one), rename(other, "/w/f"), rename(one, other)];
    assert_eq!(ops.map(of), [own, own, others, 0]);
}
