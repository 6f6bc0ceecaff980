//! A partition's image, the common state and a membership, with no checksum in the way.

use gridlog_execution::{CommonState, Image};
use gridlog_protocol::{Membership, StateMachine, codec};

fn read<S: StateMachine>(mut input: &[u8]) {
    if let Ok(image) = Image::<S>::read_from(&mut input) {
        let mut written = Vec::new();
        image.write_to(&mut written).unwrap();
        assert!(Image::<S>::read_from(&mut &written[..]).is_ok());
    }
}

pub fn fuzz(input: &[u8]) {
    read::<gridlog_metadata::Namespace>(input);
    read::<gridlog_kv::Store>(input);
    let _ = codec::decode::<CommonState>(input);
    let _ = codec::decode::<Membership>(input).map(|membership| membership.check());
}
