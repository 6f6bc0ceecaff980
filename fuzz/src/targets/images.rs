//! A partition's image, the common state and a membership, with no checksum in the way.

use gridlog_execution::{GlobalState, Snapshot};
use gridlog_protocol::{Membership, StateMachine, codec};

fn read<S: StateMachine>(mut input: &[u8]) {
    if let Ok(snapshot) = Snapshot::<S>::read_from(&mut input) {
        let mut written = Vec::new();
        snapshot.write_to(&mut written).unwrap();
        assert!(Snapshot::<S>::read_from(&mut &written[..]).is_ok());
    }
}

pub fn fuzz(input: &[u8]) {
    read::<gridlog_metadata::Namespace>(input);
    read::<gridlog_kv::Store>(input);
    let _ = codec::decode::<GlobalState>(input);
    let _ = codec::decode::<Membership>(input).map(|membership| membership.check());
}
