//! Protobuf requests, through the gateway's handlers, the client and the log into the namespace.
//!
//! Every outcome must be the reference model's. Beyond that: every failure is definite and named,
//! a tenant is refused outside its volumes, a repeated write gets its first answer, a closed
//! session runs nothing, and in the end the whole tree is the model's, so a call that failed has
//! changed nothing.

mod calls;
mod oracle;
mod seeds;

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};

use gridlog_client::Client;
use gridlog_gateway::{ERROR_TRAILER, handlers, pb};
use gridlog_metadata::api::{Answer, Kind, MAX_PATH_BYTES, volume_of};
use prost::Message;

use self::calls::{Call, Files, Response, Script};
use self::oracle::{Oracle, Outcome};
pub use self::seeds::seeds;
use crate::backend::Backend;

const TENANT_VOLUMES: [&str; 2] = ["a", "b"];
/// Shorter leases are lengthened by this, so that none ends during a script.
const SHORTEST_LEASE_MS: u64 = 3_600_000;

pub fn fuzz(input: &[u8]) {
    let Ok(script) = Script::decode(input) else { return };
    let backend = RefCell::new(Backend::start());
    let (client, serving) = Client::served_by(|call| backend.borrow_mut().call(call));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(async { tokio::join!(serving, run(script, client, &backend)) });
}

async fn run(script: Script, client: Client, backend: &RefCell<Backend>) {
    let volumes = script.is_tenant.then(|| TENANT_VOLUMES.map(String::from).into());
    let mut files = Files::new(handlers(client.clone(), volumes));
    let (mut oracle, mut writes) =
        (Oracle::default(), HashMap::<(u64, u64), (Call, Outcome)>::new());
    let mut closed = HashSet::new();
    for call in script.steps.into_iter().filter_map(|step| step.call).map(with_long_lease) {
        let identity = call.identity().map(|it| (it.client, it.seq));
        let first = identity.and_then(|it| writes.get(&it));
        // One identity is for one command, so nothing is promised to a caller who reuses one.
        let own_session = backend.borrow().own_session().map(|it| it.0);
        if first.is_some_and(|(first, _)| *first != call)
            || call.session().is_some_and(|client| Some(client) == own_session)
        {
            continue;
        }
        let outcome = send(call.clone(), &mut files).await;
        let is_outside = |path: &String| !TENANT_VOLUMES.contains(&volume_of(path));
        let error = outcome.as_ref().err().map(String::as_str);
        let is_volume = |path: &String| path.strip_prefix('/') == Some(volume_of(path));
        let takes_admin = matches!(call, Call::QuotaSet(_) | Call::Delete(_))
            && call.paths().iter().any(is_volume);
        if script.is_tenant && (takes_admin || call.paths().iter().any(is_outside)) {
            assert!(matches!(error, Some("denied" | "invalid")), "{call:?} got {outcome:?}");
        } else if call.identity().is_some_and(|it| it.seq == 0 || it.floor > it.seq) {
            assert_eq!(error, Some("invalid"));
        } else if identity.is_some_and(|(client, _)| closed.contains(&client)) {
            assert!(matches!(error, Some("session_expired" | "invalid")), "{call:?}: {outcome:?}");
        } else if identity.is_some() && error == Some("session_expired") {
            // It has not run. The comparison of the trees would show if it had.
        } else if let Some((_, first)) = first {
            assert_eq!(outcome, *first, "a repeat of {call:?} got another answer");
        } else {
            if let Call::Import(import) = &call {
                oracle.imported_ids = ids_of(import, &mut files).await;
            }
            oracle.check(&call, &outcome);
            // An ID under which nothing has run may yet be given to a new session.
            if let Call::CloseSession(it) = &call
                && writes.iter().any(|(id, (_, first))| id.0 == it.client && first.is_ok())
            {
                closed.insert(it.client);
            }
            writes.extend(identity.map(|identity| (identity, (call, outcome))));
        }
    }
    compare_trees(&mut oracle, &mut Files::new(handlers(client, None))).await;
}

async fn ids_of(import: &pb::ImportRequest, files: &mut Files) -> HashMap<String, u64> {
    let mut ids = HashMap::new();
    for path in import.entries.iter().map(|it| format!("{}/{}", it.directory, it.name)) {
        let stat = Call::Stat(pb::StatRequest { path: path.clone(), full: false });
        if let Ok(Response::Answer(Answer::Stat(found))) = send(stat, files).await {
            ids.insert(path, found.id);
        }
    }
    ids
}

fn with_long_lease(mut call: Call) -> Call {
    if let Call::LeaseAcquire(pb::LeaseAcquireRequest { ttl_ms, .. })
    | Call::LeaseRenew(pb::LeaseRenewRequest { ttl_ms: Some(ttl_ms), .. }) = &mut call
        && (1..SHORTEST_LEASE_MS).contains(ttl_ms)
    {
        *ttl_ms += SHORTEST_LEASE_MS;
    }
    call
}

async fn send(call: Call, files: &mut Files) -> Outcome {
    call.send(files).await.map_err(|status| match status.metadata().get(ERROR_TRAILER) {
        Some(name) => name.to_str().unwrap().to_owned(),
        None => panic!("the gateway did not name this failure: {status:?}"),
    })
}

async fn compare_trees(oracle: &mut Oracle, files: &mut Files) {
    let mut directories = vec!["/".to_owned()];
    while let Some(path) = directories.pop() {
        let call =
            Call::List(pb::ListRequest { path: path.clone(), full: true, ..Default::default() });
        let outcome = send(call.clone(), files).await;
        oracle.check(&call, &outcome);
        if let Ok(Response::Answer(Answer::FullPage { entries, .. })) = outcome {
            let below = entries.iter().filter(|entry| entry.attributes.kind == Kind::Directory);
            let paths = below.map(|entry| format!("{}/{}", path.trim_end_matches('/'), entry.name));
            directories.extend(paths.filter(|path| path.len() <= MAX_PATH_BYTES));
        }
    }
}
