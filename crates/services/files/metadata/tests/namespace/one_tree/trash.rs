//! Recursive deletes, the trash, and the reaper that frees both.

use gridlog_machine::{LogFormat, StateMachine};

use super::*;

/// `/v/d` has 5,000 files in each of `A` and `C`, and half of `C`'s are below a long chain of directories.
pub fn large_directory() -> Service {
    let mut service = spread(&["/v/d/"]);
    service.log.is_checked = false;
    service.split("/v/d");
    service.transfer("/v/d", "n", None, C);
    let deep = format!("/v/d{}", "/x".repeat(300));
    service.run(Op::MakeAll { path: &deep, fields: Fields::default() }).unwrap();
    for number in 0..2500 {
        for prefix in ["/v/d/a", "/v/d/b", "/v/d/n", &format!("{deep}/")] {
            service.run(create(&format!("{prefix}{number}"), 1)).unwrap();
        }
    }
    service.log.is_checked = true;
    service
}

impl Service {
    pub fn bytes(&self) -> u64 {
        self.partitions.values().map(Namespace::size_bytes).sum()
    }

    pub fn keep(&mut self, keep_s: u64) {
        self.run(Op::TrashSet { path: "/v", keep_s }).unwrap();
    }

    pub fn trash(&mut self) -> Vec<String> {
        let op = Op::TrashList { path: "/v", after: None, limit: None };
        let Ok(Answer::Trash(page)) = self.run(op) else { panic!() };
        page.entries.into_iter().map(|entry| entry.path).collect()
    }

    /// Turns the trash on between the votes and the commit point of a collector's transaction with `A`.
    pub fn keep_during_a_forget(&mut self) {
        let forget = Op::CollectForget { path: "/v", receipt: Receipt::start_of(A) };
        let undecided = self.begin(&[home(), A], forget);
        self.keep(60);
        assert_eq!(self.finish(undecided), DONE);
    }

    /// Does what the planner does in each round.
    pub fn reap(&mut self) {
        if self.send_to(home(), Op::NeedsReaping) == DONE {
            self.send(Route::many([home()]), false, &codec::encode(&Op::Reap));
        }
        self.assert_idle();
    }
}

#[test]
fn a_recursive_delete_frees_its_quota_at_once_and_its_memory_in_steps() {
    let mut service = large_directory();
    let full = service.bytes();
    service.run(delete_all("/v/d")).unwrap();
    assert!(service.bytes() > full * 99 / 100, "the delete itself did the work");
    assert_eq!(service.stat("/v/d/n7"), Err(Error::NotFound));
    // A message that comes twice must not double the reaper's pace.
    while let Some(letter) = service.log.messages.pop_front() {
        let before = service.bytes();
        service.deliver(&letter);
        service.deliver(&letter);
        assert!(
            before.saturating_sub(service.bytes()) < full / 2 && service.log.messages.len() <= 2
        );
    }
    assert_eq!((service.used("/v"), service.bytes()), ((0, 0), spread(&[]).bytes()));
}

#[test]
fn a_split_directory_comes_back_whole_or_expires_in_all_its_holders() {
    let mut service = large_directory();
    service.keep(60);
    service.limit("/v/d", Some(20_000), None);
    let (id, file) = (service.stat("/v/d").unwrap().id, service.stat("/v/d/n7"));
    let quota = service.run(Op::QuotaGet { path: "/v/d" });
    service.run(delete_all("/v/d")).unwrap();
    assert_eq!((service.trash(), service.used("/v")), (vec!["/v/d".into()], (0, 0)));
    service.run(Op::Undelete { to: "/v/z", id }).unwrap();
    assert_eq!(
        (service.stat("/v/z/n7"), service.run(Op::QuotaGet { path: "/v/z" })),
        (file, quota)
    );

    service.run(delete_all("/v/z")).unwrap();
    service.at.log_ms += 59_999;
    service.reap();
    assert_eq!(service.trash(), ["/v/z"]);
    service.at.log_ms += 1;
    service.reap();
    assert_eq!(service.partition(C).size_bytes(), 0);
    service.keep(0);
    assert_eq!(service.bytes(), spread(&[]).bytes());
}

#[test]
fn an_undelete_needs_only_its_own_holders_and_a_new_term_needs_none() {
    let mut service = spread(&["/v/d/", "/v/e/"]);
    let id = service.stat("/v/d").unwrap().id;
    let term = |keep_s| Op::TrashSet { path: "/v", keep_s };
    assert_eq!(service.send_to(home(), term(60)), redirect(Redirect::NeedsHolders));
    service.keep(60);
    for (path, holder) in [("/v/d", B), ("/v/e", C)] {
        service.split(path);
        service.transfer(path, "", None, holder);
        service.run(delete_all(path)).unwrap();
    }
    let holders = service.ask_home(Op::TrashHolders { path: "/v", id });
    assert_eq!(holders, Answer::Holders(vec![B, home()]));
    let undelete = service.begin(&[home(), B], Op::Undelete { to: "/v/z", id });
    assert!(matches!(service.finish(undelete), Reply::Ok(_)));

    for (format, reply) in
        [(LogFormat::V4, redirect(Redirect::NeedsHolders)), (LogFormat::V5, DONE)]
    {
        service.at.format = format;
        assert_eq!(service.send_to(home(), term(1)), reply);
    }
    service.at.log_ms += 1000;
    service.reap();
    assert_eq!(service.partition(C).size_bytes(), 0);
}

#[test]
fn a_new_holder_keeps_what_it_deletes_or_replaces() {
    let mut service = spread(&["/v/x", "/v/y", "/v/z"]);
    service.keep(60);
    service.transfer("/v", "x", None, C);
    service.run(delete("/v/x")).and(service.run(rename("/v/z", "/v/y"))).unwrap();
    assert_eq!(service.trash(), ["/v/x", "/v/y"]);
}

#[test]
fn a_longer_term_brings_back_nothing_that_has_expired() {
    let mut service = spread(&["/v/a"]);
    let id = service.stat("/v/a").unwrap().id;
    service.keep(1);
    service.run(delete("/v/a")).unwrap();
    service.at.log_ms += 1000;
    service.keep(60);
    assert_eq!(service.run(Op::Undelete { to: "/v/a", id }), Err(Error::NotFound));
}

#[test]
fn an_entry_that_is_freed_during_its_undelete_stays_deleted() {
    let mut service = spread(&["/v/a"]);
    let id = service.stat("/v/a").unwrap().id;
    service.keep(1);
    service.run(delete("/v/a")).unwrap();
    let undecided = service.begin(&[home(), A], Op::Undelete { to: "/v/a", id });
    service.at.log_ms += 1000;
    service.send(Route::many([home()]), false, &codec::encode(&Op::Reap));
    service.deliver_all();
    assert_eq!(service.finish(undecided), Reply::Err(Error::NotFound));
    assert_eq!(service.audit("/v"), (0, 0));
}

#[test]
fn a_volume_with_a_trash_is_deleted_whole_only_for_good() {
    let mut service = spread(&["/v/a", "/v/z"]);
    service.keep(60);
    service.run(delete("/v/a")).unwrap();
    assert_eq!(service.run(delete_all("/v")), Err(Error::NotEmpty));
    service.run(Op::RemoveAll { path: "/v", guard: Guard::default(), is_permanent: true }).unwrap();
    assert_eq!((service.bytes(), service.digest()), (0, 0));
}

#[test]
fn steady_deletes_keep_a_trash_from_growing_even_without_the_reaper() {
    let (mut service, mut sizes) = (Service::with(&["/v/"]), Vec::new());
    service.keep(1);
    for _ in 0..200 {
        service.at.log_ms += 100;
        service.run(create("/v/a", 1)).and(service.run(delete("/v/a"))).unwrap();
        sizes.push(service.bytes());
    }
    assert!(sizes[199] < 2 * sizes[10] && service.trash().len() == 10, "{sizes:?}");
}

fn delete_a_split_directory(service: &mut Service) {
    service.run(mkdir("/v/d")).and(service.run(create("/v/d/f", 1))).unwrap();
    service.split("/v/d");
    service.run(delete_all("/v/d")).unwrap();
}

#[test]
fn split_directories_expire_as_fast_as_they_are_deleted_however_many_share_a_trip() {
    let (mut service, mut sizes) = (spread(&[]), Vec::new());
    service.log.is_checked = false;
    service.keep(1);
    for _ in 0..20 {
        service.at.log_ms += 1000;
        (0..100).for_each(|_| delete_a_split_directory(&mut service));
        service.log_all_submitted();
        sizes.push(service.bytes());
    }
    assert!(sizes[19] < 2 * sizes[1], "{sizes:?}");
}

#[test]
fn a_step_of_the_reaper_takes_several_split_directories_from_format_5_on() {
    for (format, messages) in [(LogFormat::V4, 2), (LogFormat::V5, 10)] {
        let mut service = spread(&[]);
        service.keep(1);
        (0..10).for_each(|_| delete_a_split_directory(&mut service));
        (service.at.format, service.at.log_ms) = (format, 1000);
        service.send(Route::many([home()]), false, &codec::encode(&Op::Reap));
        service.deliver_next();
        assert_eq!(service.log.messages.len(), messages);
        service.assert_idle();
    }
}

#[test]
fn a_count_may_outlive_a_split_directory_that_is_deleted_with_its_parent() {
    let mut service = spread(&["/v/d/", "/v/d/e/", "/v/d/e/a", "/v/d/e/z"]);
    service.split("/v/d");
    service.split("/v/d/e");
    service.transfer("/v/d/e", "n", None, C);
    // Restoring after each record would build the layout's indexes anew.
    service.log.is_checked = false;
    let counting = service.begin(&[home()], Op::QuotaGet { path: "/v/d/e" });
    let count = service.log.messages.pop_front().unwrap();
    service.run(delete_all("/v/d")).unwrap();
    service.deliver(&count);
    assert_eq!(service.finish(counting), redirect(Redirect::Misrouted));
    service.assert_idle();
}

#[test]
fn a_deleted_tree_of_split_directories_leaves_what_a_restore_would() {
    let mut service = spread(&["/v/d/", "/v/d/z"]);
    service.split("/v/d");
    service.transfer("/v/d", "n", None, C);
    service.run(delete_all("/v")).unwrap();
    assert_eq!((service.bytes(), service.digest()), (0, 0));
}

#[test]
fn a_transaction_without_a_lock_does_not_turn_a_holders_trash_off() {
    let mut service = spread(&["/v/a", "/v/z"]);
    let count = service.begin(&[home(), B], Op::QuotaGet { path: "/v" });
    service.keep_during_a_forget();
    service.finish(count);
    service.run(delete("/v/a")).and(service.run(delete("/v/z"))).unwrap();
    assert_eq!(service.trash(), ["/v/a", "/v/z"]);
}

#[test]
fn a_volume_that_has_been_emptied_into_its_trash_stays_until_the_last_entry_expires() {
    for mut service in [Service::with(&["/v/", "/v/a", "/v/z"]), spread(&["/v/a", "/v/z"])] {
        service.keep(60);
        for path in ["/v/z", "/v/a"] {
            service.at.log_ms += 12_345;
            service.run(delete(path)).unwrap();
        }
        service.at.log_ms += 59_999;
        for op in [delete("/v"), delete_all("/v")] {
            assert_eq!(service.run(op), Err(Error::NotEmpty), "{op:?}");
        }
        assert_eq!(service.trash(), ["/v/a"]);
        service.at.log_ms += 1;
        assert_eq!(service.run(delete_all("/v")), Err(Error::NotEmpty));
        service.run(delete("/v")).unwrap();
        assert_eq!((service.bytes(), service.digest()), (0, 0));
    }
}

/// A trash with so many expired entries that have not been freed, and live ones.
fn partly_expired(expired: usize, live: usize) -> Service {
    let mut service = Service::with(&["/v/"]);
    service.log.is_checked = false;
    service.keep(3600);
    for count in [expired, live] {
        service.at.log_ms += 60_000;
        for _ in 0..count {
            service.run(create("/v/f", 1)).unwrap();
            service.run(delete_all("/v/f")).unwrap();
        }
    }
    service.at.log_ms += 3_550_000;
    service
}

/// What a list of such a trash is charged.
fn work_of_a_list(expired: usize, live: usize) -> u64 {
    let mut service = partly_expired(expired, live);
    let list = codec::encode(&Op::TrashList { path: "/v", after: None, limit: None });
    let (log_ms, mut result) = (service.at.log_ms, Vec::new());
    gridlog_machine::work::take();
    service.partition(home()).read(log_ms, &list, &mut result);
    let Reply::Ok(Answer::Trash(page)) = decode_exactly(&result) else { panic!() };
    assert_eq!(page.entries.len(), live);
    gridlog_machine::work::take()
}

#[test]
fn a_list_is_charged_for_the_expired_entries_that_it_passes() {
    assert!(work_of_a_list(1000, 1) >= work_of_a_list(0, 1) + 100_000);
}

#[test]
fn a_list_of_a_trash_that_has_wholly_expired_passes_no_entry() {
    assert_eq!(work_of_a_list(1000, 0), work_of_a_list(0, 0));
}

#[test]
fn one_list_passes_a_bounded_number_of_expired_entries() {
    assert!(work_of_a_list(40_000, 1) <= work_of_a_list(20_000, 1));
}

#[test]
fn a_list_waits_for_the_reaper_only_if_live_and_expired_entries_are_both_many() {
    let list = |after| Op::TrashList { path: "/v", after, limit: None };
    let mut service = partly_expired(20_000, 1500);
    let mut reaped = service.clone();
    reaped.reap();
    let Ok(Answer::Trash(first)) = reaped.run(list(None)) else { panic!() };
    for after in [None, first.entries.last().map(|it| it.id)] {
        assert_eq!(service.run(list(after)), reaped.run(list(after)));
    }
    let mut service = partly_expired(20_000, 20_000);
    assert_eq!(service.send_to(home(), list(None)), redirect(Redirect::Busy));
    service.reap();
    assert_eq!(service.trash().len(), 1000);
}

#[test]
fn a_trash_takes_more_split_directories_than_a_volume_from_format_5_on() {
    let mut service = Service::new();
    (service.at.format, service.log.is_checked) = (LogFormat::V4, false);
    service.run(mkdir("/v")).unwrap();
    service.split("/v");
    service.transfer("/v", "", Some("m"), A);
    service.keep(3600);
    let delete = delete_all("/v/d");
    for count in 1..=MAX_SPLIT_DIRECTORIES {
        service.run(mkdir("/v/d")).unwrap();
        service.split("/v/d");
        let expected =
            if count < MAX_SPLIT_DIRECTORIES { DONE } else { redirect(Redirect::TableFull) };
        assert_eq!(service.follow(delete, delete.route()), expected);
    }
    service.at.format = LogFormat::V5;
    assert_eq!(service.follow(delete, delete.route()), DONE);
    service.keep(0);
    service.assert_idle();
    service.log.is_checked = true;
    service.run(mkdir("/v/d")).unwrap();
}
