//! Renames of large directories at the limits of the layout.

use gridlog_machine::{LogFormat, StateMachine};
use gridlog_metadata::check_invariants;

use super::*;
use crate::client::split;

fn at_depth(depth: usize) -> String {
    format!("/v{}", "/x".repeat(depth - 1))
}

/// `/v/e/f` is in `A`. A chain of directories in `B` is as deep as a path can be.
fn deepest_chain() -> Service {
    let mut service = spread(&["/v/e/", "/v/e/f/", "/w/"]);
    service.log.is_checked = false;
    service.options.most_carried_bytes = 0;
    for depth in 2..MAX_SPLIT_DEPTH {
        let made = service.follow(mkdir(&at_depth(depth)), Route::many([home(), B]));
        assert!(matches!(made, Reply::Ok(_)));
    }
    service
}

/// Splits the chain without asking for routes at each step.
fn split_chain(service: &mut Service) {
    for depth in 2..MAX_SPLIT_DEPTH {
        assert_eq!(service.follow(split(&at_depth(depth)), Route::many([home(), B])), DONE);
    }
}

#[test]
fn a_large_directory_is_renamed_to_and_from_the_deepest_legal_path() {
    let (mut service, deepest) = (deepest_chain(), at_depth(MAX_SPLIT_DEPTH));
    assert_eq!(deepest.len(), MAX_PATH_BYTES);
    let mut command = codec::encode(&rename("/v/e", &deepest));
    service.options.append_to(&mut command);
    assert_eq!(service.send(Route::many([A, B]), false, &command), redirect(Redirect::NeedsSplit));
    split_chain(&mut service);
    service.split("/v/e");
    assert_eq!(service.run(rename("/v/e", &deepest)), Ok(Answer::Done));
    let routes = service.ask_home(Op::Routes { path: &deepest, after: None, extra_bytes: 0 });
    assert!(codec::encode(&routes).len() < 64 << 10);

    service.split("/w");
    assert_eq!(service.run(rename("/v/x", "/w/x")), Ok(Answer::Done));
    assert_eq!(service.run(rename(&deepest.replacen('v', "w", 1), "/v/e")), Ok(Answer::Done));
    service.stat("/v/e/f").unwrap();
    check_invariants(crate::checkpoints::round_trip(&service).partitions.values()).unwrap();
}

#[test]
fn no_rename_takes_a_split_directory_deeper_than_any_path_can_reach() {
    let mut service = deepest_chain();
    split_chain(&mut service);
    service.split("/v/e");
    service.split("/v/e/f");
    let mut move_under = |depth| service.run(rename("/v/e", &(at_depth(depth) + "/e")));
    assert_eq!(move_under(MAX_SPLIT_DEPTH - 1), Err(Error::Invalid));
    assert_eq!(move_under(MAX_SPLIT_DEPTH - 2), Ok(Answer::Done));
}

/// Spreads `/NAME/d` over `count` partitions from `first` on.
fn spread_widely(service: &mut Service, name: &str, first: u16, count: u16) {
    let (volume, directory) = (format!("/{name}"), format!("/{name}/d"));
    for path in [&volume, &directory] {
        service.run(mkdir(path)).unwrap();
        service.split(path);
    }
    for index in 0..count {
        service.transfer(&directory, &format!("{index:03}"), None, PartitionId(first + index));
    }
}

#[test]
fn a_rename_joins_the_holders_of_two_volumes_and_a_third_waits_for_merges() {
    let (mut service, most) = (Service::new(), MAX_HOLDERS as u16 - 1);
    spread_widely(&mut service, "v", 1000, most);
    spread_widely(&mut service, "w", 2000, most);
    spread_widely(&mut service, "x", 3000, 9);
    assert_eq!(service.run(rename("/w/d", "/v/w")), Ok(Answer::Done));
    let third = rename("/x/d", "/v/x");
    assert_eq!(service.follow(third, third.route()), redirect(Redirect::TableFull));
    for index in 0..9 {
        let (start, end) = (format!("{index:03}"), format!("{:03}", index + 1));
        service.transfer("/v/d", &start, Some(&end), home());
    }
    assert_eq!(service.run(third), Ok(Answer::Done));
    check_invariants(service.partitions.values()).unwrap();
}

#[test]
fn a_rename_of_too_many_split_directories_to_another_volume_waits_for_merges() {
    let mut service = Service::with(&["/v/", "/v/d/", "/w/"]);
    ["/v", "/v/d", "/w"].iter().for_each(|path| service.split(path));
    for number in 0..MAX_REHOMED_DIRECTORIES {
        let path = format!("/v/d/{number}");
        service.run(mkdir(&path)).unwrap();
        assert_eq!(service.follow(split(&path), Route::many([home()])), DONE);
    }
    let op = rename("/v/d", "/w/d");
    assert_eq!(service.follow(op, op.route()), redirect(Redirect::TableFull));
    service.run(Op::Merge { path: "/v/d/0" }).unwrap();
    assert_eq!(service.run(op), Ok(Answer::Done));
}

/// Makes and splits the directories above `at_depth(depth)`, and returns that path.
fn below_split_chain(service: &mut Service, depth: usize) -> String {
    for depth in 2..depth {
        service.follow(mkdir(&at_depth(depth)), Route::many([home()]));
        assert_eq!(service.follow(split(&at_depth(depth)), Route::many([home()])), DONE);
    }
    at_depth(depth - 1) + "/d"
}

#[test]
fn no_rename_gives_its_holders_more_placeholders_than_the_limit() {
    let (mut service, levels) = (Service::new(), MAX_ADDED_PLACEHOLDERS / 128);
    spread_widely(&mut service, "v", 1000, 127);
    let size =
        |service: &Service| service.partitions.values().map(|it| it.size_bytes()).sum::<u64>();
    let [deepest, too_deep] = [2, 3].map(|more| below_split_chain(&mut service, levels + more));

    let mut old_journal = service.clone();
    old_journal.at.format = LogFormat::V2;
    assert_eq!(old_journal.run(rename("/v/d", &too_deep)), Ok(Answer::Done));

    let mut format_6 = service.clone();
    format_6.at.format = LogFormat::V6;
    assert_eq!(format_6.run(rename("/v/d", &too_deep)), Err(Error::CrossVolume));

    let before = size(&service);
    assert_eq!(service.run(rename("/v/d", &too_deep)), Err(Error::Invalid));
    assert!(rename("/v/d", &too_deep).why_invalid().contains("in several renames"));
    assert_eq!(service.run(rename("/v/d", &deepest)), Ok(Answer::Done));
    assert!(size(&service) - before <= 16 << 20);
}

#[test]
#[should_panic(expected = "spread-directory-cannot-move-far-down")]
fn a_spread_directory_can_be_moved_as_far_down_as_a_whole_one() {
    let mut service = Service::new();
    spread_widely(&mut service, "v", 1000, 127);
    let target = below_split_chain(&mut service, 200);
    let outcome = service.run(rename("/v/d", &target));
    assert_eq!(outcome, Ok(Answer::Done), "spread-directory-cannot-move-far-down");
}

#[test]
fn a_holder_that_is_out_of_memory_refuses_only_the_renames_that_would_make_it_larger() {
    let mut service = Service::new();
    spread_widely(&mut service, "v", 1000, 3);
    service.run(mkdir("/v/y")).unwrap();
    service.split("/v/y");
    let deep = below_split_chain(&mut service, 4);
    assert_eq!(service.run(rename("/v/d", "/v/x/d")), Ok(Answer::Done));

    service.log.out_of_memory = vec![PartitionId(1001)];
    assert_eq!(service.run(rename("/v/x/d", &deep)), Err(Error::NoSpace));
    assert_eq!(service.run(rename("/v/x/d", "/v/y/d")), Ok(Answer::Done));
    assert_eq!(service.run(rename("/v/y/d", "/v/d")), Ok(Answer::Done));
    assert_eq!(service.run(rename("/v/d", "/v/y/d")), Err(Error::NoSpace));
}

#[test]
fn a_home_that_is_out_of_memory_takes_no_routes_from_another_volume() {
    let mut service = spread(&["/w/", "/w/d/"]);
    ["/w", "/w/d"].iter().for_each(|path| service.split(path));
    service.log.out_of_memory = vec![home()];
    assert_eq!(service.run(rename("/w/d", "/v/d")), Err(Error::NoSpace));
}
