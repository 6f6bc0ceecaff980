//! The handshake and the framing, without sockets.

use gridlog_protocol::{
    ClusterId, Draft, Formats, GenesisHash, LogFormat, MachineId, MachineMismatch, NodeId,
    OtherDraft, codec,
};
use gridlog_transport::frame::{self, Deframer, FrameError, Payload};
use gridlog_transport::handshake::*;
use proptest::collection::vec;
use proptest::prelude::*;

const MACHINE: MachineId = MachineId::constant("ledger", 2);
const LISTENER: Identity =
    Identity { cluster: ClusterId(7), machine: MACHINE, genesis: GenesisHash(9), node: NodeId(3) };

fn read(stream: &[u8], piece: usize) -> Result<Vec<Vec<u8>>, WireError> {
    let (mut reader, mut frames) = (CallerReader::default(), Vec::new());
    for bytes in stream.chunks(piece) {
        reader.feed(bytes, |payload| {
            frames.push(payload.to_vec());
            Ok(())
        })?;
    }
    Ok(frames)
}

fn stream(reply: Reply, payloads: &[Vec<u8>]) -> Vec<u8> {
    let mut stream = Vec::new();
    reply.append(&mut stream);
    payloads.iter().for_each(|payload| frame::append(payload, &mut stream));
    stream
}

proptest! {
    #[test]
    fn frames_survive_any_cutting(payloads in vec(vec(any::<u8>(), 0..50), 0..9), piece in 1..99usize) {
        prop_assert_eq!(read(&stream(Reply(Ok(LISTENER)), &payloads), piece), Ok(payloads));
    }

    #[test]
    fn a_flipped_bit_never_yields_a_wrong_frame(
        payloads in vec(vec(any::<u8>(), 0..50), 1..9),
        bit: prop::sample::Index,
    ) {
        let mut stream = stream(Reply(Ok(LISTENER)), &payloads);
        let bit = bit.index(stream.len() * 8);
        stream[bit / 8] ^= 1 << (bit % 8);
        if let Ok(frames) = read(&stream, 16) {
            prop_assert!(frames.len() < payloads.len() && payloads.starts_with(&frames));
        }
    }

    #[test]
    fn noise_in_a_well_formed_frame_never_panics(body in vec(any::<u8>(), 0..200)) {
        let mut bytes = [&MAGIC[..], &WIRE_VERSION.to_le_bytes()].concat();
        frame::append(&body, &mut bytes);
        prop_assert_ne!(Greeting::take(&mut &bytes[..]), Ok(None));
        prop_assert_ne!(Reply::take(&mut &bytes[..]), Ok(None));
    }
}

#[test]
fn an_oversized_frame_is_refused_on_its_header_alone() {
    let mut bytes = Vec::new();
    frame::append(&[0; 11], &mut bytes);
    let outcome = Deframer::new(10).feed(&bytes[..frame::HEADER_BYTES], |_| Ok(()));
    assert_eq!(outcome, Err(FrameError::Oversized { length: 11, limit: 10 }));
}

/// How many later frames of this size pass before the `damage` to a frame is reported.
fn frames_until_found(bytes_each: usize, damage: impl Fn(&mut [u8])) -> Option<usize> {
    let mut reader = CallerReader::default();
    reader.feed(&stream(Reply(Ok(LISTENER)), &[]), |_| Ok(())).unwrap();
    (0..100).position(|number| {
        let mut bytes = Vec::new();
        frame::append(&vec![number; bytes_each], &mut bytes);
        if number == 0 {
            damage(&mut bytes);
        }
        reader.feed(&bytes, |_| panic!("a frame was delivered")).is_err()
    })
}

#[test]
fn a_damaged_length_is_found_at_the_next_frame() {
    for bytes_each in [1, 30, 5000, 200_000] {
        for bit in 0..32 {
            let found = frames_until_found(bytes_each, |it| it[bit / 8] ^= 1 << (bit % 8));
            assert!(found.is_some_and(|it| it <= 1), "bit {bit} of {bytes_each}: {found:?}");
        }
    }
}

#[test]
fn a_damaged_length_is_found_on_a_quiet_link_though_the_checksum_is_damaged_too() {
    let found = frames_until_found(30, |it| (it[2], it[5]) = (0x40, !it[5]));
    assert!(found.is_some_and(|it| it <= 8), "{found:?}");
}

#[test]
fn a_payload_that_is_made_of_frames_is_not_taken_for_damage() {
    let mut payload = Vec::new();
    (0..1000).for_each(|_| frame::append(&[7; 992], &mut payload));
    let stream = stream(Reply(Ok(LISTENER)), std::slice::from_ref(&payload));
    let (header, rest) = stream.split_at(stream.len() - payload.len());
    let (mut reader, mut delivered) = (CallerReader::default(), Vec::new());
    for piece in [header].into_iter().chain(rest.chunks(1000)) {
        let on_frame = |frame: &[u8]| {
            delivered.push(frame.to_vec());
            Ok(())
        };
        reader.feed(piece, on_frame).unwrap();
    }
    assert!(delivered == [payload]);
}

#[test]
fn strangers_are_named_from_their_first_bytes() {
    assert_eq!(read(b"GET", 9), Err(WireError::NotGridlog));
    assert_eq!(read(&[0x16, 3, 1], 9), Err(WireError::UnexpectedTls));
    assert_eq!(read(b"gridlog\0\xff\x00", 1), Err(WireError::Version(255)));
}

#[test]
fn a_rejection_reaches_the_caller() {
    let stream = stream(Reply(Err(Rejection::Full)), &[]);
    assert_eq!(read(&stream, 1), Err(Rejection::Full.into()));
}

#[test]
fn only_a_client_may_be_unsure_whom_it_is_calling() {
    let client = Greeting::client(None, None);
    assert_eq!(client.check(LISTENER), Ok(()));
    let node =
        Greeting { speaker: Speaker::Node { id: NodeId(1), class: Class::Urgent }, ..client };
    assert_eq!(node.check(LISTENER), Err(Rejection::OtherCluster(ClusterId(7))));
    let lost = Greeting::client(Some(ClusterId(7)), Some(NodeId(4)));
    assert_eq!(lost.check(LISTENER), Err(Rejection::OtherNode(NodeId(3))));
}

#[test]
fn a_caller_of_another_state_machine_or_version_is_told_both() {
    let longest = MachineId::constant("abcdefghijklmnopqrstuvwxyz01", u32::MAX);
    let client = Greeting::client(Some(LISTENER.cluster), Some(LISTENER.node));
    let client = Greeting { genesis: Some(LISTENER.genesis), ..client };
    let node =
        Greeting { speaker: Speaker::Node { id: NodeId(1), class: Class::Urgent }, ..client };
    assert_eq!(node.check(LISTENER), Err(Rejection::Unreadable), "a node must name its machine");
    for caller in [client, node] {
        assert_eq!(Greeting { machine: Some(MACHINE), ..caller }.check(LISTENER), Ok(()));
        for wanted in [longest, MachineId::constant("ledger", 1)] {
            let rejection =
                Greeting { machine: Some(wanted), ..caller }.check(LISTENER).unwrap_err();
            assert_eq!(
                rejection,
                Rejection::OtherMachine(MachineMismatch { found: MACHINE, wanted })
            );
            assert_eq!(read(&stream(Reply(Err(rejection)), &[]), 1), Err(rejection.into()));
        }
    }
}

#[test]
fn a_caller_whose_log_begins_from_another_state_is_refused() {
    let client = Greeting::client(Some(LISTENER.cluster), Some(LISTENER.node));
    let speaker = Speaker::Node { id: NodeId(1), class: Class::Urgent };
    let node = Greeting { speaker, machine: Some(MACHINE), ..client };
    assert_eq!(client.check(LISTENER), Ok(()));
    assert_eq!(node.check(LISTENER), Err(Rejection::OtherGenesis), "a node must give its hash");
    for caller in [client, node] {
        let check = |genesis| Greeting { genesis: Some(genesis), ..caller }.check(LISTENER);
        assert_eq!(check(LISTENER.genesis), Ok(()));
        assert_eq!(check(GenesisHash(1)), Err(Rejection::OtherGenesis));
    }
}

#[test]
fn releases_talk_only_if_they_serve_a_format_in_common() {
    let (greeting, reply) = (Greeting::client(None, None), Reply(Ok(LISTENER)));
    for (oldest, newest, can_talk) in
        [(4, 4, false), (4, 5, false), (5, 6, true), (6, 7, true), (7, 8, true), (8, 9, false)]
    {
        let formats = Formats { oldest: LogFormat(oldest), newest: LogFormat(newest) };
        let said = |body: Vec<u8>| {
            let mut bytes = [&MAGIC[..], &WIRE_VERSION.to_le_bytes()].concat();
            frame::append(&[body, codec::encode(&formats)].concat(), &mut bytes);
            bytes
        };
        let outcome = if can_talk { Ok(()) } else { Err(WireError::Formats(formats)) };
        let taken = Greeting::take(&mut &said(codec::encode(&greeting))[..]);
        assert_eq!(taken, outcome.clone().map(|()| Some(greeting)));
        let taken = Reply::take(&mut &said(codec::encode(&reply))[..]);
        assert_eq!(taken, outcome.map(|()| Some(reply)));
    }
}

#[test]
fn a_caller_leaves_a_listener_of_another_draft_alone_once_the_log_is_in_that_format() {
    let other = Draft(Draft::OURS.0 + 1);
    let call = |format, draft| {
        let mut stream = Vec::new();
        Reply(Ok(LISTENER)).append_with(Some(Edition { format, draft }), &mut stream);
        frame::append(b"answer", &mut stream);
        read(&stream, 1).map(|frames| frames.len())
    };
    assert_eq!(call(LogFormat::V7, Draft::OURS), Ok(1));
    assert_eq!(call(LogFormat::V7, other), Err(OtherDraft(other).into()));
    for draft in [Draft(4), Draft::OURS, other] {
        assert_eq!(call(LogFormat::V6, draft), Ok(1));
    }
    assert_eq!(call(LogFormat::V6, Draft(3)), Err(OtherDraft(Draft(3)).into()));
}

#[test]
fn release_0_4_is_told_its_own_draft_in_any_format() {
    let of_release_0_4 = Formats { oldest: LogFormat::V5, newest: LogFormat::V6 };
    for format in [LogFormat::V6, LogFormat::V7] {
        let edition = Edition::for_caller(format, of_release_0_4);
        assert_eq!(edition, Some(Edition { format, draft: Draft(4) }));
    }
}

#[test]
fn the_greeting_is_that_of_release_0_2() {
    let mut bytes = Vec::new();
    Greeting::client(None, None).append(&mut bytes);
    let (head, body) = (&bytes[..10], &bytes[10 + frame::HEADER_BYTES..]);
    let advice = "a release that greets in another way cannot be rolled out beside that one";
    // The last two bytes are the formats that are served.
    assert_eq!((head, body), (&b"gridlog\0\x07\0"[..], &[0, 0, 0, 1, 0, 6, 7][..]), "{advice}");
}

#[test]
fn a_long_frame_is_assembled_in_one_buffer_which_the_reader_may_keep() {
    let (payload, mut bytes) = (vec![7; 1 << 20], Vec::new());
    frame::append(&payload, &mut bytes);
    let (mut deframer, mut sizes, mut kept) = (Deframer::new(1 << 20), Vec::new(), None);
    for piece in bytes.chunks(16 << 10) {
        let keep = |payload: Payload<'_>| {
            let Payload::Assembled(frame) = payload else { panic!("it came in pieces") };
            kept = Some(frame);
            Ok::<_, FrameError>(())
        };
        deframer.feed_owned(piece, keep).unwrap();
        sizes.push(deframer.held_bytes());
    }
    sizes.dedup();
    assert_eq!(sizes, [16 << 10, bytes.len(), 0]);
    assert_eq!(kept, Some(bytes));
}
