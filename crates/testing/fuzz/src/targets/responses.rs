//! A node's frames, into a client that has a read and a write under way.

use std::sync::Arc;
use std::time::Duration;

use gridlog_client::core::{Call, Directory, Failure, LinkId, Options, Session};
use gridlog_protocol::wire::frontend::Response;
use gridlog_protocol::{ClusterId, MachineId, PartitionId, Route, Settings, Time, codec};
use gridlog_transport::frame;
use gridlog_transport::handshake::{Identity, Reply};

use crate::node::{self, ME};

fn on_done(_: u64, outcome: Result<&[u8], Failure>) {
    let _ = outcome.map(gridlog_metadata::api::decode_outcome);
}

pub fn fuzz(input: &[u8]) {
    on_done(0, Ok(input));
    let _ = (gridlog_kv::Answer::decode(input), gridlog_protocol::wire::feed::decode_page(input));

    let directory = Directory::new(None, Vec::new(), Settings::default());
    directory.learn(node::membership());
    let mut session = Session::new(Arc::new(directory), Options::default(), 1);
    let partition = PartitionId(1);
    session.submit(Call::Read { partition, query: b"?" }, 1).unwrap();
    session
        .submit(Call::Write { route: Route::One(partition), width: 1, command: b"!" }, 2)
        .unwrap();

    let (mut now, mut greeted) = (Time::default(), Vec::new());
    for response in codec::decode_each::<Response>(input).map_while(Result::ok) {
        now = now + Duration::from_millis(20);
        session.poll(now, on_done);
        for link in session.links().map(|link| link.id()).collect::<Vec<LinkId>>() {
            let mut bytes = Vec::new();
            if !greeted.contains(&link) {
                greeted.push(link);
                let machine = MachineId::constant("kv", 1);
                Reply(Ok(Identity {
                    cluster: ClusterId(1),
                    machine,
                    genesis: Default::default(),
                    node: ME,
                }))
                .append(&mut bytes);
            }
            frame::append(&codec::encode(&response), &mut bytes);
            session.on_bytes(now, link, &bytes, on_done);
        }
    }
    session.poll(now + Duration::from_secs(60), on_done);
}
