//! The term that a lease is asked for.

use std::time::Duration;

use gridlog_client::api::{self, Answer, Op, Reply};
use gridlog_client::{Call, Client, Namespace};
use gridlog_protocol::codec;

#[tokio::test]
async fn a_lease_is_never_shorter_than_its_holder_asked() {
    // The token shows the term that was asked for.
    let (client, serving) = Client::served_by(|call| {
        let Call::Write { command, .. } = call else { panic!("{call:?}") };
        let Ok((Op::LeaseAcquire { ttl_ms, .. }, _)) = api::decode_command(command) else {
            panic!("{call:?}")
        };
        Ok(codec::encode(&Reply::Ok(Answer::Leased { token: ttl_ms })))
    });
    tokio::spawn(serving);
    let files = Namespace::from(client);
    for (micros, ms) in [(1, 1), (1999, 2), (2000, 2)] {
        assert_eq!(files.lease_acquire("/v/f", Duration::from_micros(micros)).await, Ok(ms));
    }
}
