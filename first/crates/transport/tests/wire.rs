//! The handshake and the framing, without sockets.

use gridlog_protocol::{ClusterId, NodeId};
use gridlog_transport::frame::{self, Deframer, FrameError};
use gridlog_transport::handshake::*;
use proptest::collection::vec;
use proptest::prelude::*;

const LISTENER: Identity = Identity { cluster: ClusterId(7), node: NodeId(3) };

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
