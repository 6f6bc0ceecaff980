//! A store learns of every file that has gone for good, and of no other.

use std::collections::BTreeSet;

use gridlog_machine::parts::{Costs, UnevenRepair};
use gridlog_machine::{LogFormat, StateMachine};

use super::trash::large_directory;
use super::*;

pub const ON: Op<'_> = Op::CollectSet { path: "/v", collection: Some(Collection::Files) };
pub const OFF: Op<'_> = Op::CollectSet { path: "/v", collection: None };
pub const FORCED_OFF: Op<'_> = Op::CollectAbandon { path: "/v" };
const NONE: [u64; 0] = [];

fn list(after: Option<Receipt>, min_age_s: u64) -> Op<'static> {
    Op::CollectList { path: "/v", after, min_age_s, limit: None }
}

fn collecting(paths: &[&str]) -> (Service, Vec<u64>) {
    let mut service = spread(paths);
    service.run(ON).unwrap();
    let ids = paths.iter().map(|path| service.stat(path.trim_end_matches('/')).unwrap().id);
    let ids = ids.collect();
    (service, ids)
}

impl Service {
    pub fn dead_in(&mut self, queue: PartitionId, min_age_s: u64) -> DeadPage {
        match self.send_to(queue, list(Some(Receipt::start_of(queue)), min_age_s)) {
            Reply::Ok(Answer::Dead(page)) => page,
            _ => DeadPage::default(),
        }
    }

    /// Whether a collector of the volume would be told of a file once the reaper is done, or its trash has any entry.
    pub fn owes_files(mut self, path: &str) -> bool {
        self.deliver_all();
        let list = |after| Op::CollectList { path, after, min_age_s: 0, limit: None };
        let trash = self.run(Op::TrashList { path, after: None, limit: None });
        let collects = !matches!(self.send_to(partition_of(path), list(None)), Reply::Err(_));
        let has_dead_files =
            Vec::from_iter(self.partitions.keys().copied()).into_iter().any(|id| {
                let reply = self.send_to(id, list(Some(Receipt::start_of(id))));
                matches!(reply, Reply::Ok(Answer::Dead(page)) if !page.entries.is_empty())
            });
        has_dead_files
            || collects && matches!(trash, Ok(Answer::Trash(page)) if !page.entries.is_empty())
    }

    fn one_after(&mut self, after: Option<Receipt>) -> DeadPage {
        match self.send_to(A, Op::CollectList { path: "/v", after, min_age_s: 0, limit: Some(1) }) {
            Reply::Ok(Answer::Dead(page)) => page,
            other => panic!("{other:?}"),
        }
    }

    fn forget(&mut self, page: &DeadPage) {
        self.run(Op::CollectForget { path: "/v", receipt: page.receipt.unwrap() }).unwrap();
    }

    fn sources(&mut self) -> Vec<PartitionId> {
        match self.send_to(home(), list(Some(Receipt::start_of(ROOT_PARTITION)), 0)) {
            Reply::Queues(sources) => sources,
            _ => Vec::new(),
        }
    }

    /// Forgets every dead file that a collector can find, and returns their IDs in order.
    pub fn collect(&mut self) -> Vec<u64> {
        let mut ids = Vec::new();
        for queue in self.sources().into_iter().chain([home()]) {
            while let DeadPage { entries, receipt: Some(receipt) } = self.dead_in(queue, 0) {
                ids.extend(entries.iter().map(|dead| dead.id));
                self.run(Op::CollectForget { path: "/v", receipt }).unwrap();
            }
        }
        ids.sort();
        ids
    }
}

#[test]
fn a_permanent_delete_reports_each_file_of_a_large_subtree_once() {
    let mut service = large_directory();
    service.log.is_checked = false;
    service.keep(60);
    service.run(ON).and(service.run(purge("/v/d"))).unwrap();
    service.assert_idle();
    let ids = service.collect();
    assert_eq!((ids.len(), BTreeSet::from_iter(&ids).len()), (10_000, 10_000));
    service.assert_idle();
    assert_eq!((service.sources(), service.partition(C).size_bytes()), (vec![A, B], 0));
}

#[test]
fn a_file_is_reported_only_once_no_trash_can_bring_it_back() {
    let (mut service, ids) = collecting(&["/v/a", "/v/b", "/v/x/", "/v/x/y", "/v/z"]);
    service.keep(1);
    service.run(delete("/v/a")).and(service.run(delete("/v/b"))).unwrap();
    service.run(Op::Undelete { to: "/v/n", id: ids[1] }).unwrap();
    assert_eq!(service.collect(), NONE);
    service.at.log_ms += 1000;
    service.reap();
    assert_eq!(service.collect(), [ids[0]]);
    service.run(delete_all("/v/x")).and(service.run(rename("/v/n", "/v/z"))).unwrap();
    service.keep(0);
    assert_eq!(service.collect(), ids[3..]);
}

#[test]
fn a_former_holder_is_asked_until_its_files_have_been_forgotten() {
    let (mut service, ids) = collecting(&["/v/x", "/v/y"]);
    service.transfer("/v", "x", None, C);
    service.run(delete("/v/x")).unwrap();
    service.transfer("/v", "x", None, B);
    service.assert_idle();
    assert_eq!(service.partition(C).bytes_of_other_accounts()[0].0, home());
    assert_eq!(service.collect(), [ids[0]]);

    // It says that it has nothing left, and is a holder again before the home hears that.
    service.transfer("/v", "x", None, C);
    service.assert_idle();
    service.run(delete("/v/y")).unwrap();
    assert_eq!(service.collect(), [ids[1]]);
}

#[test]
fn a_forced_end_of_collection_needs_a_former_holder_that_has_dead_files() {
    let (mut service, _) = collecting(&["/v/x"]);
    service.run(delete("/v/x")).unwrap();
    service.transfer("/v", "m", None, A);
    let without_source = service.begin(&[home(), A], FORCED_OFF);
    assert_eq!(service.finish(without_source), redirect(Redirect::NeedsHolders));
    service.run(FORCED_OFF).unwrap();
    assert_eq!(service.partition(B).size_bytes(), 0);
}

#[test]
fn overwritten_data_is_reported_only_on_request() {
    let (mut service, ids) = collecting(&["/v/a"]);
    let write = |data| {
        let fields = Fields { data: Some(data), ..Fields::default() };
        Op::Update { path: "/v/a", fields, guard: Guard::default() }
    };
    let more = Op::CollectSet { path: "/v", collection: Some(Collection::FilesAndOverwrites) };
    for op in [write(b"1"), write(b"2"), more, write(b"2"), write(b"3"), delete("/v/a")] {
        service.run(op).unwrap();
    }
    let told = service.dead_in(A, 0).entries.into_iter();
    let told = Vec::from_iter(told.map(|it| (it.id, it.is_overwrite, it.details.data)));
    assert_eq!(told, [(ids[0], true, b"2".into()), (ids[0], false, b"3".into())]);
}

#[test]
fn a_volume_that_is_out_of_memory_queues_no_more_overwrites() {
    let (mut service, guard) = (spread(&["/v/a"]), Guard::default());
    let write =
        |data| Op::Update { path: "/v/a", fields: Fields { data, ..Default::default() }, guard };
    let collection = Some(Collection::FilesAndOverwrites);
    service
        .run(Op::CollectSet { path: "/v", collection })
        .and(service.run(write(Some(b"1"))))
        .unwrap();
    service.at.growth = gridlog_machine::Growth::Stopped;
    let (overwrite, txn) = (write(Some(b"2")), Txn::from_iter([write(Some(b"2"))]));
    for route in [Route::One(A), Route::many([home(), A])] {
        assert_eq!(service.follow(overwrite, route), Reply::Err(Error::NoSpace));
    }
    assert_eq!(service.run(txn.op()).unwrap().error_label(), Some("no_space"));
    service.run(write(None)).and(service.run(delete("/v/a"))).unwrap();
}

#[test]
fn a_listing_gets_past_a_partition_whose_files_keep_dying() {
    let (mut service, _) = collecting(&["/v/a", "/v/b"]);
    service.run(delete("/v/a")).unwrap();
    let next = list(service.dead_in(A, 0).receipt, 0);
    service.run(delete("/v/b")).unwrap();
    assert_eq!(service.send_to(A, next), redirect(Redirect::NeedsHome));
    assert_eq!(service.send_to(home(), next), Reply::Queues(vec![B]));
}

#[test]
fn a_receipt_forgets_only_its_own_page() {
    let (mut service, ids) = collecting(&["/v/a", "/v/b", "/v/c"]);
    service.run(delete("/v/b")).unwrap();
    service.at.log_ms += 1000;
    service.run(delete("/v/a")).unwrap();
    assert_eq!(service.dead_in(A, 2), DeadPage::default());
    let receipt = service.dead_in(A, 1).receipt.unwrap();
    let too_wide = format!("{:x}-0-0-0-0-ffffff-0", A.0);
    for text in [receipt.to_string(), receipt.to_string(), too_wide] {
        service.run(Op::CollectForget { path: "/v", receipt: text.parse().unwrap() }).unwrap();
    }
    assert_eq!(service.collect(), [ids[0]]);
}

#[test]
fn a_receipt_forgets_a_full_page_and_nothing_if_it_is_stretched() {
    let (mut service, _) = collecting(&["/v/a"]);
    service.log.is_checked = false;
    for (is_stretched, left) in [(false, 1), (true, 1001)] {
        for _ in 0..1001 {
            service.run(create("/v/b", 0)).and(service.run(delete("/v/b"))).unwrap();
        }
        let text = service.dead_in(A, 0).receipt.unwrap().to_string();
        let mut parts = Vec::from_iter(text.split('-'));
        if is_stretched {
            parts[5] = "ffffffff";
        }
        let receipt = parts.join("-").parse().unwrap();
        service.run(Op::CollectForget { path: "/v", receipt }).unwrap();
        assert_eq!(service.collect().len(), left);
    }
}

#[test]
fn the_rest_of_a_page_whose_end_another_collector_has_forgotten_is_listed_again() {
    let (mut service, ids) = collecting(&["/v/a", "/v/b", "/v/c"]);
    service.run(delete("/v/a")).unwrap();
    service.run(delete("/v/b")).unwrap();
    let whole = service.dead_in(A, 0);
    let start = service.one_after(Some(Receipt::start_of(A)));
    let end = service.one_after(start.receipt);
    service.run(delete("/v/c")).unwrap();
    for page in [end, whole] {
        service.forget(&page);
    }
    assert_eq!(service.collect(), [ids[0], ids[2]]);
}

/// A volume in which `/v/a`, the file at `second` and `/v/d` have died, at the same positions each time.
fn history(second: &str, wall_ms: u64) -> Service {
    let (mut service, _) = collecting(&["/v/a", "/v/b", "/v/c", "/v/d"]);
    service.at.wall_ms += wall_ms;
    for path in ["/v/a", second, "/v/d"] {
        service.run(delete(path)).unwrap();
    }
    service
}

#[test]
fn a_receipt_from_another_history_forgets_nothing() {
    for mut other in [history("/v/c", 0), history("/v/b", 1)] {
        let mut service = history("/v/b", 0);
        service.forget(&other.dead_in(A, 0));
        assert_eq!(service.collect().len(), 3);
    }
}

#[test]
fn a_receipt_forgets_no_row_that_a_restore_has_brought_back() {
    let mut service = history("/v/b", 0);
    let backup = service.partition(A).clone();
    let first = service.one_after(Some(Receipt::start_of(A)));
    let second = service.one_after(first.receipt);
    service.forget(&second);
    let others = service.dead_in(A, 0);
    *service.partition(A) = backup;
    service.forget(&others);
    assert!(service.collect().contains(&second.entries[0].id));
}

#[test]
fn a_receipt_forgets_nothing_of_a_later_volume_of_the_same_name() {
    let (mut service, _) = collecting(&["/v/a"]);
    service.transfer("/v", "m", None, A);
    service.run(delete("/v/a")).unwrap();
    let page = service.dead_in(A, 0);
    for op in [FORCED_OFF, delete("/v"), mkdir("/v"), ON, create("/v/a", 0), delete("/v/a")] {
        service.run(op).unwrap();
    }
    service.forget(&page);
    assert_eq!(service.collect().len(), 1);
}

#[test]
fn a_volume_cannot_be_deleted_until_it_has_stopped_collecting() {
    let (mut service, _) = collecting(&["/v/x"]);
    service.run(delete("/v/x")).unwrap();
    service.transfer("/v", "m", None, A);
    let guarded = Op::Delete { path: "/v", if_version: Some(0), token: None };
    for op in [delete("/v"), guarded, purge("/v")] {
        assert_eq!(service.run(op), Err(Error::NotEmpty));
    }
    service.run(FORCED_OFF).unwrap();
    assert_eq!(service.run(list(None, 0)), Err(Error::Invalid));
    service.run(delete("/v")).unwrap();
    assert_eq!((service.bytes(), service.digest()), (0, 0));
}

#[test]
fn an_uneven_restore_reports_no_file_that_is_alive_in_another_partition() {
    let (mut service, _) = collecting(&["/v/a"]);
    let earlier = service.partition(A).clone();
    service.run(rename("/v/a", "/v/z")).and(service.run(delete("/v/z"))).unwrap();
    *service.partition(A) = earlier;
    service.partitions.values_mut().for_each(|it| it.reconcile(&BTreeSet::new()));
    assert!(service.stat("/v/a").is_ok() && service.dead_in(B, 0).entries.is_empty());
    assert_eq!(service.run(list(None, 0)), Err(Error::Invalid));
}

#[test]
fn collection_stops_only_once_every_deleted_file_has_been_collected() {
    let (mut service, ids) = collecting(&["/v/a"]);
    service.keep(1);
    service.run(delete("/v/a")).unwrap();
    assert_eq!(service.run(OFF), Err(Error::NotEmpty), "it is in the trash");
    service.at.log_ms += 1000;
    assert_eq!(service.run(OFF), Err(Error::NotEmpty), "it has expired");
    service.reap();
    assert_eq!(service.run(OFF), Err(Error::NotEmpty), "it is in a queue");
    assert_eq!((service.collect(), service.run(OFF)), (ids, Ok(Answer::Done)));
}

#[test]
fn a_subtree_that_is_still_being_freed_is_never_reported_to_a_later_volume() {
    let mut service = large_directory();
    service.log.is_checked = false;
    service.run(ON).and(service.run(purge("/v/d"))).unwrap();
    assert_eq!((service.collect(), service.run(OFF)), (vec![], Err(Error::NotEmpty)));
    for op in [FORCED_OFF, delete("/v"), mkdir("/v"), ON] {
        service.run(op).unwrap();
    }
    service.split("/v");
    service.transfer("/v", "", None, A);
    service.assert_idle();
    assert_eq!(service.collect(), NONE);
}

#[test]
fn a_replaced_file_that_is_queued_makes_no_room_for_one_from_elsewhere() {
    let (mut service, _) = collecting(&["/v/a", "/v/b", "/v/z", "/w/", "/w/a"]);
    service.at.growth = gridlog_machine::Growth::Stopped;
    let arrivals = [rename("/v/z", "/v/a"), rename("/w/a", "/v/a")];
    arrivals.into_iter().for_each(|op| assert_eq!(service.run(op), Err(Error::NoSpace)));
    for op in [rename("/v/b", "/v/a"), FORCED_OFF].into_iter().chain(arrivals) {
        service.run(op).unwrap();
    }
}

fn asking_forget(page: &DeadPage) -> Vec<u8> {
    let op = Op::CollectForget { path: "/v", receipt: page.receipt.unwrap() };
    let mut command = codec::encode(&op);
    Options::default().for_op(&op).append_to(&mut command);
    command
}

#[test]
fn a_forget_says_whether_it_forgot_its_page_from_format_6_on() {
    for route in [Route::One(A), Route::many([home(), A])] {
        for (format, answers) in [
            (LogFormat::V5, [Answer::Done, Answer::Done, Answer::Done]),
            (LogFormat::V6, [true, false, false].map(Answer::Forgotten)),
        ] {
            let mut service = history("/v/b", 0);
            service.at.format = format;
            let (whole, start) =
                (service.dead_in(A, 0), service.one_after(Some(Receipt::start_of(A))));
            let replies = [&start, &whole, &start]
                .map(|it| service.send(route.clone(), false, &asking_forget(it)));
            assert_eq!(replies, answers.map(Reply::Ok));
            // A client of release 0.3 does not ask, and could not read the new answer.
            let rest = service.dead_in(A, 0);
            let old =
                codec::encode(&Op::CollectForget { path: "/v", receipt: rest.receipt.unwrap() });
            assert_eq!((rest.entries.len(), service.send(route.clone(), false, &old)), (2, DONE));
            assert_eq!(service.collect(), NONE);
        }
    }
}

#[test]
fn no_collector_takes_a_page_between_the_votes_on_it_and_the_commit() {
    let mut service = history("/v/b", 0);
    service.at.format = LogFormat::V6;
    let (whole, start) = (service.dead_in(A, 0), service.one_after(Some(Receipt::start_of(A))));
    let transaction = service.begin_bytes(&[home(), A], &asking_forget(&whole));
    let old = codec::encode(&Op::CollectForget { path: "/v", receipt: start.receipt.unwrap() });
    assert!(service.is_locked(&[A], &old, false) && service.is_locked(&[home(), A], &old, true));
    assert!(!service.is_locked(&[A], &codec::encode(&delete("/v/c")), false));
    assert_eq!(service.finish(transaction), Reply::Ok(Answer::Forgotten(true)));
}
