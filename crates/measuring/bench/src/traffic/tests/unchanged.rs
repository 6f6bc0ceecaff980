//! Figures are compared across commits, so the requests of an established workload must not change.

use gridlog_metadata::api::Op;
use gridlog_protocol::codec;

use super::service::Service;
use super::{shipped, small};
use crate::random::hash;
use crate::traffic::{FileTraffic, Shared, Traffic};

/// A hash of the first requests that a workload makes from a fixed seed. It leaves out tokens,
/// which the service chooses, and does not depend on how requests are encoded.
fn hash_of_requests(name: &str) -> u64 {
    let workload = small(shipped(name));
    let mut service = Service::loaded(&workload);
    let (mut traffic, mut sum) = (FileTraffic::new(Shared::new(&workload), 1, 2), 0);
    for now in (0..20_000).map(|step| step * 10_000) {
        let mut command = Vec::new();
        let request = traffic.next(now, &mut command);
        let op: Op = codec::decode(&command).unwrap();
        let detail = match op {
            Op::Rename { to, .. } => to.to_owned(),
            Op::Create { size, .. } | Op::SetAttr { size, .. } => format!("{size:?}"),
            Op::List { after, limit, .. } => format!("{after:?} {limit:?}"),
            _ => String::new(),
        };
        let text = format!("{:?} {} {detail}", request.verb, op.path());
        sum = text.bytes().fold(sum, |sum, byte| hash(sum, byte.into()));
        traffic.judge(request.expectation, now, &codec::encode(&service.execute(op))).unwrap();
    }
    sum
}

/// If this fails, undo the change, or ship the new traffic under a new name.
#[test]
fn established_workloads_make_the_same_requests_as_ever() {
    let recorded: [(&str, u64); 7] = [
        ("larchmont", 0x8d47_7109_b31b_f899),
        ("one-volume", 0xd7aa_a213_df65_918a),
        ("giant-directory", 0x0b1b_6d98_5786_7ef4),
        ("deep-paths", 0x3738_0239_5071_a02b),
        ("rename-heavy", 0xa416_5c83_f317_8752),
        ("lease-heavy", 0x397a_1fcb_e54a_79d6),
        ("read-heavy", 0x729a_3863_c4a3_8671),
    ];
    assert_eq!(recorded.map(|(name, _)| (name, hash_of_requests(name))), recorded);
}
