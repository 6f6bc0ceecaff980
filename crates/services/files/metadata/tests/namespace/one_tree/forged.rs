//! Votes and messages that a server has made up. They may spoil the tree, but must stop no replica.

use gridlog_machine::parts::{Costs, Routing, Transactions, UnevenRepair};
use gridlog_machine::{Actions, Moment, Position, StateMachine, Tally, Transaction, Vote, Voting};
use rand::prelude::*;

use super::comparison::{change_layout, layout_change};
use super::*;
use crate::checkpoints::round_trip;
use crate::client::split;
use crate::garbage::garble;
use crate::random::Chooser;

/// More turns than any genuine transaction takes.
const MOST_TURNS: usize = 4;

/// Each has its recipients, of which the sender is the first.
type Messages = Vec<(Vec<PartitionId>, Vec<u8>)>;

pub fn everybody() -> Vec<PartitionId> {
    vec![ROOT_PARTITION, home(), partition_of("/w"), A, B]
}

/// Runs a transaction, with each vote as `forge` makes it from the true one. The participants need not
/// agree. Returns their replies, and the messages that they sent.
pub fn transact(
    service: &mut Service,
    participants: &[PartitionId],
    command: &[u8],
    mut forge: impl FnMut(Moment, &Transaction<'_>, PartitionId, Vec<u8>) -> Vec<u8>,
) -> (Vec<Reply>, Messages) {
    let (at, mut votes, mut messages) = (service.next_command(), Vec::new(), Vec::new());
    let (start, mut asked) =
        (Transaction::begin(at.position, command, participants), participants.to_vec());
    for _ in 0..MOST_TURNS {
        let so_far = votes.clone();
        let transaction = Transaction { votes: &so_far, ..start };
        for voter in asked {
            let mut actions = Actions::default();
            let true_vote = match service.partition(voter).vote(at, &transaction, &mut actions) {
                Voting::Cast(bytes) => bytes,
                _ => Vec::new(),
            };
            let sent = actions.take_messages().into_iter();
            let letters =
                sent.map(|it| ([voter].into_iter().chain(it.to).collect(), it.bytes.to_vec()));
            messages.extend(letters);
            let bytes = forge(at, &transaction, voter, true_vote).into();
            Namespace::extra_work(&bytes as &[u8]);
            votes.push(Vote { voter, position: at.position, bytes });
        }
        match Namespace::tally(at, &Transaction { votes: &votes, ..start }) {
            Tally::Ask(voter) => asked = vec![voter],
            Tally::Commit => break,
        }
    }
    let summary = &Namespace::summarize(&Transaction { votes: &votes, ..start });
    let commit = |&id| {
        let (transaction, mut reply) =
            (Transaction { votes: &votes, summary, ..start }, Vec::new());
        service.partition(id).commit(at, &transaction, &mut reply, &mut Actions::default());
        decode_exactly(&reply)
    };
    (participants.iter().map(commit).collect(), messages)
}

/// How a partition of `other` would vote.
pub fn vote_of(
    other: &Service,
    at: Moment,
    transaction: &Transaction,
    voter: PartitionId,
) -> Vec<u8> {
    let mut partition = other.partitions.get(&voter).cloned().unwrap_or(Namespace::new(voter));
    match partition.vote(at, transaction, &mut Actions::default()) {
        Voting::Cast(bytes) => bytes,
        _ => Vec::new(),
    }
}

#[test]
fn forged_votes_on_a_transfer_a_merge_or_a_split_directorys_rename_are_refused() {
    let mut service = Service::with(&["/v/", "/v/e/", "/v/e/f"]);
    let mut forger = Service::with(&["/v/", "/v/d/"]);
    service.split("/v");
    ["/v", "/v/d"].into_iter().for_each(|path| forger.split(path));
    let (path, before) = ("/v/d", service.digest());
    for op in [
        Op::Transfer { path, start: "", end: None, to: A },
        Op::Merge { path },
        rename(path, "/v/e"),
    ] {
        let forge = |at, it: &Transaction, voter, _| vote_of(&forger, at, it, voter);
        let (replies, _) = transact(&mut service, &[home(), A], &codec::encode(&op), forge);
        assert_eq!(replies[0], Reply::Err(Error::Invalid), "{op:?}");
        let home_alone = service.partition(home()).digest();
        assert_eq!(home_alone.wrapping_add(service.partition(ROOT_PARTITION).digest()), before);
    }
}

fn evolve(chooser: &mut Chooser, service: &mut Service, steps: usize) {
    for _ in 0..steps {
        change_layout(chooser, service);
        let command = chooser.command();
        service.run(codec::decode(&command).unwrap()).ok();
    }
}

/// Delivers messages and the answers to them, some of them garbled.
fn deliver(service: &mut Service, mut messages: Messages, rng: &mut StdRng) {
    for _ in 0..20 {
        let Some((to, mut bytes)) = messages.pop() else { return };
        if rng.random_bool(0.2) {
            bytes = garble(bytes, rng);
        }
        let at = service.next_command();
        for &id in &to {
            let mut actions = Actions::default();
            service.partition(id).on_message(at, to[0], &to, &bytes, &mut actions);
            let sent = actions.take_messages().into_iter();
            messages.extend(
                sent.map(|it| ([id].into_iter().chain(it.to).collect(), it.bytes.to_vec())),
            );
        }
    }
}

/// Asks every partition all that a client, the planner or a backup would.
fn ask_everything(service: &mut Service, path: &str) {
    let (start, end, after) = ("", None, None);
    let queries = [
        Op::Stat { path },
        Op::List { path, after, limit: None },
        Op::QuotaGet { path },
        Op::Routes { path, after, extra_bytes: 1000 },
        Op::Holders { path },
        Op::Table { path, after },
        Op::Holdings { after },
        Op::Survey { path, start, end, most_bytes: 1000 },
        Op::Sizes { path, start, end, stride: 1 },
    ];
    for partition in service.partitions.values() {
        for query in queries.iter().map(codec::encode) {
            partition.read(0, &query, &mut Vec::new());
            partition.read_part(0, &query, &mut Vec::new());
        }
        partition.bytes_of_other_accounts();
        partition.add_shared_state(&mut Default::default());
    }
}

/// Splits many directories, and scatters their names.
pub fn scatter(chooser: &mut Chooser, service: &mut Service, steps: usize) {
    for _ in 0..steps {
        let (path, to) = (&chooser.path(), *everybody().choose(&mut chooser.rng).unwrap());
        let transfer = Op::Transfer { path, start: "a", end: None, to };
        for op in
            [mkdir(path), split(path), transfer].into_iter().take(chooser.rng.random_range(1..5))
        {
            let route = service.route_with_homes(op);
            service.send(route, false, &codec::encode(&op));
        }
    }
}

/// Any write, but most often one that concerns the layout.
fn any_command(chooser: &mut Chooser) -> Vec<u8> {
    let (path, other) = (&chooser.path(), &chooser.path());
    let to = *everybody().choose(&mut chooser.rng).unwrap();
    match chooser.rng.random_range(0..10) {
        0..2 => codec::encode(&layout_change(&mut chooser.rng, path)),
        2 => codec::encode(&Op::Transfer { path, start: "", end: None, to }),
        3..7 => codec::encode(&rename(path, other)),
        _ => chooser.command(),
    }
}

/// Runs one command. With a `forger`, some votes are that one's, and some are garbled.
fn step(chooser: &mut Chooser, service: &mut Service, forger: Option<&Service>) {
    let (command, rng) = (any_command(chooser), &mut chooser.rng);
    if rng.random_bool(0.1) {
        let (id, at) = (*everybody().choose(rng).unwrap(), service.next_command());
        return service.partition(id).apply(at, &command, &mut Vec::new());
    }
    let mut participants = everybody();
    participants.retain(|&id| id == home() || rng.random_bool(0.98));
    let share_true = *[0.0, 0.5, 1.0].choose(rng).unwrap();
    let forge = |at, transaction: &Transaction, voter, true_vote: Vec<u8>| {
        let Some(forger) = forger else { return true_vote };
        let vote = match rng.random_bool(0.05) {
            true => vote_of(forger, at, transaction, *everybody().choose(rng).unwrap()),
            false if rng.random_bool(share_true) => true_vote,
            false => vote_of(forger, at, transaction, voter),
        };
        if vote.len() < 8 || rng.random_bool(0.7) { vote } else { garble(vote, rng) }
    };
    let (_, messages) = transact(service, &participants, &command, forge);
    deliver(service, messages, rng);
}

/// Makes a directory that has a quota and the ID of another, as forged votes could.
fn add_impostor(chooser: &mut Chooser, service: &mut Service) {
    let (Ok(original), path) = (service.stat(&chooser.path()), &chooser.path()) else { return };
    let (at, owner) =
        (Moment { position: Position(original.id), ..service.at }, service.owner(path));
    if path.rfind('/') != Some(0) {
        for op in [mkdir(path), limit_names(path, 100)] {
            service.partition(owner).apply(at, &codec::encode(&op), &mut Vec::new());
        }
    }
}

/// The forgers are copies of the tree that have gone their own ways, so their votes are well formed
/// and nearly true. Their IDs are ones that the tree has given to other entries.
fn run_among_forgers(seed: u64) {
    let (mut chooser, mut honest) = (Chooser::new(seed), Service::new());
    evolve(&mut chooser, &mut honest, 100);
    scatter(&mut chooser, &mut honest, [10, 40, 100][seed as usize % 3]);
    let forgers = [3, 10, 50].map(|steps| {
        let mut forger = honest.clone();
        evolve(&mut chooser, &mut forger, steps);
        scatter(&mut chooser, &mut forger, steps);
        forger
    });
    for _ in 0..20 {
        let mut service = honest.clone();
        (0..[0, 30][seed as usize % 2]).for_each(|_| add_impostor(&mut chooser, &mut service));
        for _ in 0..10 {
            for _ in 0..20 {
                let forger =
                    forgers.choose(&mut chooser.rng).filter(|_| chooser.rng.random_bool(0.7));
                step(&mut chooser, &mut service, forger);
            }
            ask_everything(&mut service, &chooser.path());
            service = round_trip(&service);
        }
    }
}

#[test]
fn no_forged_vote_or_message_about_a_split_directory_stops_a_partition() {
    (0..seeds(36)).for_each(run_among_forgers);
}

#[test]
fn a_vote_that_gives_an_entry_the_highest_version_is_refused() {
    let mut service = Service::with(&["/v/"]);
    // Only that format works out the new version from the old one.
    service.at.format = gridlog_machine::LogFormat::V3;
    let (id, before) = (service.stat("/v").unwrap().id, service.digest());
    // The fact `Entry(Target, Ok(Some(found)))`, in which `found` is a directory with no grant.
    let record = (Kind::Directory, id, [0u8; 4], u64::MAX, None::<u8>);
    let forged = codec::encode(&([1u8, 1, 0, 1], record, Some((1u64, 0u64))));
    let (path, size, mode, owner, token) = ("/v", None, None, None, None);
    let command = codec::encode(&Op::SetAttr { path, size, mode, owner, if_version: None, token });
    let forge =
        |_, _: &Transaction, voter, vote| if voter == home() { forged.clone() } else { vote };
    let (replies, _) = transact(&mut service, &[ROOT_PARTITION, home()], &command, forge);
    assert_eq!(replies, [Reply::Err(Error::Invalid), Reply::Err(Error::Invalid)]);
    assert_eq!(service.digest(), before);
}
