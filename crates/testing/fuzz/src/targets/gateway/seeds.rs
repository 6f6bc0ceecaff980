//! Scripts that use every call of the gateway.

use gridlog_gateway::pb;
use prost::Message;

use super::calls::{Call, Script, Step};
use crate::node::Node;

macro_rules! call {
    ($name:ident($request:ident), $path:literal $(, $field:ident: $value:expr)*) => {{
        #[allow(clippy::needless_update)]
        let request = pb::$request { path: $path.into(), $($field: $value.into(),)* ..Default::default() };
        Call::$name(request)
    }};
}

pub fn seeds() -> Vec<Vec<u8>> {
    let script = |is_tenant| {
        let steps = calls().into_iter().map(|call| Step { call: Some(call) }).collect();
        Script { is_tenant, steps }.encode_to_vec()
    };
    vec![script(false), script(true)]
}

fn calls() -> Vec<Call> {
    // Every node starts with this session open.
    let client = Node::start().1.0;
    let numbered = |seq| pb::Identity { client, seq, ..Default::default() };
    vec![
        Call::OpenSession(pb::OpenSessionRequest::default()),
        call!(Mkdir(MkdirRequest), "/a", mode: 0o700, owner: 3),
        call!(Mkdir(MkdirRequest), "/b", identity: numbered(1)),
        call!(Mkdir(MkdirRequest), "/c"),
        call!(Watch(WatchRequest), "/a"),
        call!(Create(CreateRequest), "/a/f", size: 7, mode: 0o600, owner: 4),
        call!(SetAttr(SetAttrRequest), "/a/f", identity: numbered(2), size: 8, data: b"d".to_vec()),
        call!(SetAttr(SetAttrRequest), "/a/f", identity: numbered(2), size: 8, data: b"d".to_vec()),
        call!(SetAttr(SetAttrRequest), "/a/f", if_version: 1, group: 2, remove_xattrs: ["x".into()]),
        call!(Symlink(SymlinkRequest), "/a/l", target: "f", xattrs: [("x".into(), vec![1])]),
        call!(Stat(StatRequest), "/a/l", full: true),
        call!(Import(ImportRequest), "/a", entries: entries()),
        call!(QuotaSet(QuotaSetRequest), "/a/d", names: 3, bytes: 20),
        call!(LeaseAcquire(LeaseAcquireRequest), "/a/d/g", ttl_ms: 9u64),
        call!(Stat(StatRequest), "/a/d/g"),
        call!(LeaseRenew(LeaseRenewRequest), "/a/d/g", token: 15u64, ttl_ms: 9),
        call!(LeaseRelease(LeaseReleaseRequest), "/a/d/g", token: 15u64),
        call!(Rename(RenameRequest), "/a/f", to: "/b/f", replace: true),
        call!(Rename(RenameRequest), "/b/f", to: "/c/f", identity: numbered(3)),
        call!(List(ListRequest), "/a", after: "a".to_owned(), limit: 1),
        call!(QuotaGet(QuotaGetRequest), "/a/d"),
        call!(Delete(DeleteRequest), "/a/d/g", if_id: 1),
        call!(Delete(DeleteRequest), "/a/d/g"),
        call!(Watch(WatchRequest), "/a/d", after: 9),
        Call::CloseSession(pb::CloseSessionRequest { client }),
        call!(Mkdir(MkdirRequest), "/b/closed", identity: numbered(4)),
        Call::CloseSession(pb::CloseSessionRequest { client }),
    ]
}

fn entries() -> Vec<pb::NewEntry> {
    let entry = |directory: &str, name: &str, kind: pb::Kind, size| {
        let (directory, name, kind) = (directory.into(), name.into(), kind.into());
        pb::NewEntry { directory, name, kind, size, mode: Some(5), ..Default::default() }
    };
    vec![entry("/a", "d", pb::Kind::Directory, 0), entry("/a/d", "g", pb::Kind::File, 6)]
}
