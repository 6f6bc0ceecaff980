//! A partition's image, the common state and a membership, with no checksum in the way.

use gridlog_execution::release_0_1::Unfinished;
use gridlog_execution::{GlobalState, Snapshot};
use gridlog_protocol::{Membership, StateMachine, codec};

fn read<S: StateMachine>(mut input: &[u8]) {
    if let Ok(snapshot) = Snapshot::<S>::read_from(&mut input) {
        let mut written = Vec::new();
        let Some(mut snapshot) = Unfinished::default().sift(snapshot) else { return };
        snapshot.clone().write_to(&mut written).unwrap();
        assert!(Snapshot::<S>::read_from(&mut &written[..]).is_ok());
        snapshot.abort_undecided();
    }
}

pub fn fuzz(input: &[u8]) {
    read::<gridlog_metadata::Namespace>(input);
    read::<gridlog_kv::Store>(input);
    let _ = codec::decode::<GlobalState>(input);
    let _ = codec::decode::<Membership>(input).map(|membership| membership.check());
}
