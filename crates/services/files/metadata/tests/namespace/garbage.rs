//! Input that no honest client or replica would send.

use gridlog_machine::parts::{Release01Replay, Transactions};
use gridlog_machine::{
    Actions, Participant, PartitionId, Route, Tally, Transaction, Vote, Voting, codec,
};
use gridlog_metadata::api::{Error, MAX_NUMBER, Op, ROOT_PARTITION, Redirect, Reply, partition_of};
use gridlog_metadata::{ImportBatch, Namespace, NewEntry};
use rand::prelude::*;

use crate::checkpoints::round_trip;
use crate::random::Chooser;
use crate::service::*;

pub fn garble(mut bytes: Vec<u8>, rng: &mut StdRng) -> Vec<u8> {
    let at = rng.random_range(0..bytes.len());
    match rng.random_range(0..5) {
        0 => bytes.truncate(at),
        1 => bytes[at] = rng.random(),
        2 => bytes[at] = *b"/.\0\x01\x02".choose(rng).unwrap(),
        3 => drop(bytes.splice(at..=at, codec::encode(&(u64::MAX >> rng.random_range(0..16))))),
        _ => {}
    }
    bytes
}

#[test]
fn malformed_paths_are_invalid_and_odd_ones_are_not() {
    let mut service = Service::with(&["/v/", "/v/f"]);
    let (longest, too_long) =
        (format!("/v/{}", "n".repeat(255)), format!("/v/{}", "n".repeat(256)));
    for path in
        ["", "v", "v/x", "//", "/v/", "/v//x", "/v/.", "/v/../x", "/v/a\0", "/\0", &too_long]
    {
        for op in [mkdir(path), Op::Stat { path }, rename("/v/f", path), rename(path, "/v/g")] {
            assert_eq!(service.run(op), Err(Error::Invalid), "{op:?}");
        }
    }
    for path in ["/v/...", "/v/.a", "/v/a.", "/v/ ", "/v/名", &longest] {
        assert!(service.run(mkdir(path)).is_ok(), "{path}");
    }
}

#[test]
fn numbers_out_of_range_are_invalid() {
    let (path, huge) = ("/v/f", MAX_NUMBER + 1);
    let mut service = Service::with(&["/v/", path]);
    for op in [
        create("/v/g", huge),
        resize(path, huge, None),
        resize(path, 0, Some(huge)),
        Op::LeaseAcquire { path, ttl_ms: 0 },
        Op::LeaseAcquire { path, ttl_ms: huge },
        Op::QuotaSet { path: "/v", names: Some(u64::MAX), bytes: None },
        Op::List { path: "/v", after: None, limit: Some(0) },
    ] {
        assert_eq!(service.run(op), Err(Error::Invalid), "{op:?}");
    }
}

/// A write is never answered as a read, and nothing succeeds without all of its partitions. One of
/// a rename's two partitions may know enough to refuse it.
fn check_that_it_could_answer(op: Op<'_>, (route, as_read): (&Route, bool), reply: &Reply) {
    let needed = op.route();
    let present = needed.partitions().iter().filter(|id| route.partitions().contains(id)).count();
    let least = if matches!(reply, Reply::Err(_)) { 1 } else { needed.partitions().len() };
    let is_right_kind = as_read == op.is_read() || matches!(route, Route::Many(_));
    assert!(present >= least && is_right_kind, "{op:?} on {route:?} got {reply:?}");
}

#[test]
fn a_command_sent_the_wrong_way_does_nothing_or_what_it_should() {
    let mut chooser = Chooser::new(1);
    let service = chooser.busy_service();
    let ids = [ROOT_PARTITION, partition_of("/v"), partition_of("/w"), PartitionId(9)];
    let pairs = ids.iter().flat_map(|&a| ids.iter().map(move |&b| (a, b)));
    let routes: Vec<_> =
        pairs.map(|(a, b)| if a == b { Route::One(a) } else { Route::two(a, b) }).collect();
    for _ in 0..1000 {
        let command = chooser.command();
        let op: Op<'_> = codec::decode(&command).unwrap();
        for (route, as_read) in routes.iter().flat_map(|route| [(route, false), (route, true)]) {
            let is_right = *route == op.route()
                && (as_read == op.is_read() || matches!(route, Route::Many(_)));
            if !is_right {
                let mut trial = service.clone();
                let reply = trial.send(route.clone(), as_read, &command);
                if !matches!(
                    reply,
                    Reply::Err(Error::Invalid) | Reply::Redirect(Redirect::Misrouted)
                ) {
                    check_that_it_could_answer(op, (route, as_read), &reply);
                    let mut rightly = service.clone();
                    assert_eq!(reply, rightly.repeat(op, &trial).into(), "{op:?} on {route:?}");
                    assert_eq!(trial.digest(), rightly.digest());
                } else {
                    assert_eq!(trial.digest(), service.digest());
                }
            }
        }
    }
}

#[test]
fn garbled_commands_get_answers_and_leave_the_books_right() {
    let mut import = ImportBatch::new("/v");
    assert!(
        import.push("/v", NewEntry::directory("a")) && import.push("/v/a", NewEntry::file("a", 1))
    );
    for seed in 0..20 {
        let mut chooser = Chooser::new(seed);
        let mut service = chooser.busy_service();
        for step in 0..5000 {
            let honest =
                if step % 8 == 0 { codec::encode(&import.op()) } else { chooser.command() };
            let op: Op<'_> = codec::decode(&honest).unwrap();
            let garbled = garble(honest.clone(), &mut chooser.rng);
            service.at.width = op.width();
            service.send(op.route(), op.is_read(), &garbled);
        }
        round_trip(&service);
        service.audit("/");
    }
}

#[test]
fn forged_read_sets_of_release_0_1_cannot_break_a_partition() {
    for seed in 0..20 {
        let mut chooser = Chooser::new(seed);
        let mut service = chooser.busy_service();
        // The facts come from another namespace altogether, and are then garbled.
        let mut stranger = Chooser::new(seed + 100).busy_service();
        for _ in 0..5000 {
            let (command, _) = chooser.step(&mut service);
            let [first, second] = *codec::decode::<Op<'_>>(&command).unwrap().route().partitions()
            else {
                continue;
            };
            let (at, participants) =
                (service.at, [(first, Participant::First), (second, Participant::Second)]);
            let [a, b] = participants.map(|(id, participant)| {
                garble(
                    stranger.partition(id).read_set_in_release_0_1(at, participant, &command),
                    &mut chooser.rng,
                )
            });
            for (id, participant) in participants {
                service.partition(id).commit_in_release_0_1(
                    at,
                    participant,
                    &command,
                    [&a, &b],
                    &mut Vec::new(),
                );
            }
        }
        round_trip(&service);
        if service.stat("/v").is_ok() {
            service.audit("/v");
        }
    }
}

/// Commits `command` on both participants, with votes that come from `stranger` and are then garbled.
fn commit_with_forged_votes(
    (service, stranger): (&mut Service, &mut Service),
    participants: &[PartitionId],
    command: &[u8],
    rng: &mut StdRng,
) {
    let (at, actions, mut votes) = (service.at, &mut Actions::default(), Vec::new());
    let start = Transaction::begin(at.position, command, participants);
    let mut forge = |voter, votes: &[Vote], rng: &mut StdRng| {
        let transaction = Transaction { votes, ..start };
        let vote = stranger.partition(voter).vote(at, &transaction, &mut Actions::default());
        let bytes = match vote {
            Voting::Cast(bytes) if !bytes.is_empty() => garble(bytes, rng),
            _ => Vec::new(),
        };
        Vote { voter, position: at.position, bytes: bytes.into() }
    };
    participants.iter().for_each(|&voter| votes.push(forge(voter, &[], rng)));
    if let Tally::Ask(voter) = Namespace::tally(at, &Transaction { votes: &votes, ..start }) {
        votes.push(forge(voter, &votes, rng));
        service.partition(voter).vote(at, &Transaction { votes: &votes[..2], ..start }, actions);
    }
    for &id in participants {
        let transaction = Transaction { votes: &votes, ..start };
        service.partition(id).commit(at, &transaction, &mut Vec::new(), actions);
        stranger.partition(id).abort(&start, actions);
    }
}

#[test]
fn forged_votes_cannot_break_a_partition() {
    for seed in 0..20 {
        let mut chooser = Chooser::new(seed);
        let mut service = chooser.busy_service();
        let mut stranger = Chooser::new(seed + 100).busy_service();
        for _ in 0..5000 {
            let (command, _) = chooser.step(&mut service);
            let route = codec::decode::<Op<'_>>(&command).unwrap().route();
            if let participants @ [_, _] = route.partitions() {
                let both = (&mut service, &mut stranger);
                commit_with_forged_votes(both, participants, &command, &mut chooser.rng);
            }
        }
        round_trip(&service);
        if service.stat("/v").is_ok() {
            service.audit("/v");
        }
    }
}

/// Runs `op` as a transaction of its home alone, whose vote comes from `voter`.
fn commit_alone(service: &mut Service, voter: &mut Service, op: Op<'_>) -> Reply {
    let (home, command, at) = (partition_of("/v"), &codec::encode(&op), service.at);
    let (participants, actions, mut reply) = (&[home], &mut Actions::default(), Vec::new());
    let start = Transaction::begin(at.position, command, participants);
    let Voting::Cast(bytes) = voter.partition(home).vote(at, &start, actions) else {
        panic!("there is no vote on {op:?}")
    };
    let votes = &[Vote { voter: home, position: at.position, bytes: bytes.into() }];
    service.partition(home).commit(at, &Transaction { votes, ..start }, &mut reply, actions);
    codec::decode(&reply).unwrap()
}

const fn split(path: &str) -> Op<'_> {
    Op::Split { path, most_split_directories: 9 }
}

#[test]
fn a_forged_vote_for_a_directory_that_is_not_there_is_refused() {
    let (mut service, mut forger) = (Service::with(&["/v/"]), Service::with(&["/v/", "/v/d/"]));
    for it in [&mut service, &mut forger] {
        let mut own = it.clone();
        assert!(matches!(commit_alone(it, &mut own, split("/v")), Reply::Ok(_)));
    }
    let before = service.digest();
    for op in [Op::QuotaSet { path: "/v/d", names: Some(5), bytes: None }, split("/v/d")] {
        assert_eq!(commit_alone(&mut service, &mut forger, op), Reply::Err(Error::Invalid));
    }
    assert_eq!(service.digest(), before);
}

#[test]
fn of_two_directories_that_were_given_one_id_only_one_can_be_split() {
    let mut service = Service::with(&["/v/"]);
    let at = service.at;
    for path in ["/v/one", "/v/two"] {
        service.at = at;
        service.run(mkdir(path)).unwrap();
    }
    let replies = ["/v", "/v/one", "/v/two"].map(|path| {
        let mut own = service.clone();
        commit_alone(&mut service, &mut own, split(path))
    });
    assert!(matches!(replies, [Reply::Ok(_), Reply::Ok(_), Reply::Err(Error::Invalid)]));
}
