use super::*;
use crate::wire::grant::Usage;
use crate::wire::message::{Hedging, LogInquiry, ToAcceptor, ToProxy, ToReplica};
use crate::wire::receipt::Receipt;
use crate::wire::value::{Batch, ShardRecords};
use crate::{Cost, Fingerprint, Principal, ShardId, Slot, testing};

fn envelope(message: Message) -> Envelope {
    Envelope { log: None, epoch: Epoch(3), message }
}

/// Every message of a sidecar that has a list, with so many items in it.
fn with_lists(items: usize) -> [Message; 4] {
    let (sent, none) = (Time(1), Cost::ZERO);
    let usage = vec![
        Usage {
            tenant: Principal(1),
            done: none,
            offered: none,
            wanted: none,
            next: none,
            is_holding: false
        };
        items
    ];
    let slice =
        ShardRecords { shard: ShardId(0), responder: NodeId(1), commands: [].as_slice().into() };
    let (broadcast, by_shard) = (vec![0xff; 300].into(), vec![slice; items]);
    let batch = Batch { width: 1 << 20, broadcast_width: 1 << 20, broadcast, by_shard };
    [
        Message::Proxy(ToProxy::Submit { ticket: Ticket(u64::MAX), batch }),
        Message::Proxy(ToProxy::Ping {
            asker: Role::Batcher,
            sent,
            usage: usage.clone(),
            is_in_touch: true,
        }),
        Message::Replica(ToReplica::Report { sent, usage: usage.clone() }),
        Message::Replica(ToReplica::Ping { sent, usage }),
    ]
}

#[test]
fn a_sidecars_messages_are_decoded() {
    let (ticket, queries, hedging) = (Ticket(1), vec![1; 9].into(), Hedging::None);
    let others = [
        Message::Acceptor(ToAcceptor::Watermark { ticket }),
        Message::Proxy(ToProxy::Gather { ticket }),
        Message::Replica(ToReplica::Read { epoch: Epoch(3), watermark: Slot(1), queries, hedging }),
        Message::Replica(ToReplica::Receipt(Receipt { principal: Principal(1), through_bytes: 1 })),
        Message::AskEcho { asker: Role::Batcher, sent: Time(1) },
        Message::Log(LogInquiry::Ask { ticket }),
        Message::Hello,
        Message::Introduction(vec![1; 9].into()),
        Message::Fingerprint(Fingerprint(7)),
        Message::Mark { mark: Default::default(), padding: vec![0; 9].into() },
        Message::MarkReceipt { mark: Default::default(), padding: vec![0; 9].into() },
    ];
    let all: Vec<_> = others.into_iter().chain(with_lists(MAX_LIST_ITEMS)).map(envelope).collect();
    let frame: Vec<u8> = all.iter().flat_map(codec::encode).collect();
    let rest = &mut &frame[..];
    for envelope in all {
        assert!(envelope.message.may_come_from_sidecar());
        assert!(Trust::Sidecar.take(rest) == Ok(Some(envelope)));
    }
}

#[test]
fn of_an_outsiders_frame_only_a_first_fingerprint_is_decoded() {
    let (fingerprint, [other, ..]) = (Message::Fingerprint(Fingerprint(7)), with_lists(1));
    let take = |messages: [&Message; 2]| {
        let frame = messages.map(|it| codec::encode(&envelope(it.clone()))).concat();
        Trust::Outsider.take(&mut &frame[..]).unwrap().unwrap().message
    };
    assert_eq!(take([&fingerprint, &other]), fingerprint);
    assert_eq!(take([&other, &fingerprint]), Message::Hello);
}

#[test]
fn a_sidecars_other_messages_and_overlong_lists_are_refused_before_they_are_decoded() {
    let others = [
        Message::Membership(testing::two_proxies().membership),
        Message::Proxy(ToProxy::Surcharges(vec![(Principal(1), Cost::ZERO)])),
        Message::Acceptor(ToAcceptor::Probe { ticket: Ticket(1), promises: Vec::new() }),
        Message::Replica(ToReplica::Committed { slot: Slot(1) }),
    ];
    for message in others.into_iter().chain(with_lists(MAX_LIST_ITEMS + 1)) {
        let frame = codec::encode(&envelope(message));
        // Decoding would find that the last byte is missing.
        let rest = &mut &frame[..frame.len() - 1];
        assert!(Trust::Sidecar.take(rest) == Ok(None) && rest.is_empty());
    }
}
