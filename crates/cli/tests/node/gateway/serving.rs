use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream;
use gridlog_client::api::{Answer, Kind, Op};
use gridlog_gateway::{ANCHOR_HEADER, LOG_HEADER};
use gridlog_protocol::PartitionId;
use prost::Message;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::timeout;
use tonic::Request;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use tonic_reflection::pb::v1::server_reflection_response::MessageResponse;

use super::*;

type Outcome = Result<(), Status>;

async fn health_becomes(gateway: &Gateway, status: ServingStatus) {
    let mut health = HealthClient::new(gateway.channel());
    let mut reports = health.watch(HealthCheckRequest::default()).await.unwrap().into_inner();
    while timeout(LONG, reports.message()).await.unwrap().unwrap().unwrap().status() != status {}
}

#[tokio::test]
async fn every_field_of_every_operation_arrives() -> Outcome {
    let site = Site::serving(&small()).await;
    let gateway = Gateway::start(&site);
    let mut files = gateway.files();
    files.mkdir(request!(MkdirRequest, "/v", mode: 1, owner: 2)).await?;
    let create = request!(CreateRequest, "/v/a", size: 3, mode: 4, owner: 5);
    let id = files.create(create).await?.into_inner().id;
    let entry = pb::NewEntry {
        directory: "/v".into(),
        name: "b".into(),
        kind: pb::Kind::File.into(),
        size: 6,
        mode: Some(7),
        owner: Some(8),
        mtime_ms: Some(9),
        group: 15,
        data: vec![16],
        xattrs: [("x".into(), vec![17])].into(),
    };
    let orphan = pb::NewEntry { directory: "/v/none".into(), ..entry.clone() };
    let import = request!(ImportRequest, "/v", entries: [entry.clone(), entry, orphan]);
    let imported = files.import(import).await?.into_inner();
    assert_eq!((imported.created, imported.skipped, &*imported.stopped), (1, 1, "not_found"));

    let volume = files.stat(request!(StatRequest, "/v")).await?.into_inner().attributes.unwrap();
    assert_eq!((volume.kind(), volume.mode, volume.owner), (pb::Kind::Directory, 1, 2));
    let page = files.list(request!(ListRequest, "/v", limit: 1)).await?.into_inner();
    let a = page.entries[0].attributes.as_ref().unwrap();
    assert_eq!((page.more, a.id, a.size, a.mode, a.owner, a.version), (true, id, 3, 4, 5, id));
    let page = files
        .list(request!(ListRequest, "/v", after: "a".to_owned(), full: true))
        .await?
        .into_inner();
    let b = page.entries[0].attributes.as_ref().unwrap();
    assert_eq!((page.more, b.size, b.mode, b.owner, b.mtime_ms), (false, 6, 7, 8, 9));
    assert_eq!((b.group, &b.data[..], &b.xattrs["x"][..]), (15, &[16][..], &[17][..]));

    let acquire = |path: &str| request!(LeaseAcquireRequest, path, ttl_ms: 100_000u64);
    let token = files.lease_acquire(acquire("/v/a")).await?.into_inner().token;
    let to_token = files.lease_acquire(acquire("/v/b")).await?.into_inner().token;
    files.lease_renew(request!(LeaseRenewRequest, "/v/a", token: token, ttl_ms: 900_000)).await?;
    let set = request!(SetAttrRequest, "/v/a", size: 10, mode: 11, owner: 12, if_version: id, token: token);
    assert!(files.set_attr(set.clone()).await?.into_inner().version > to_token);
    assert_eq!(error(files.set_attr(set).await), "version_mismatch");
    let rename = request!(RenameRequest, "/v/a", to: "/v/b", replace: true, token: token, to_token: to_token);
    files.rename(rename).await?;
    let b = files.stat(request!(StatRequest, "/v/b")).await?.into_inner().attributes.unwrap();
    assert_eq!((b.id, b.size, b.mode, b.owner, b.lease.unwrap().token), (id, 10, 11, 12, token));
    assert!(b.lease.unwrap().remaining_ms > 100_000);

    files.quota_set(request!(QuotaSetRequest, "/v", names: 13, bytes: 14)).await?;
    let quota = files.quota_get(request!(QuotaGetRequest, "/v")).await?.into_inner();
    assert_eq!((quota.names(), quota.bytes(), quota.used_names, quota.used_bytes), (13, 14, 1, 10));
    files.lease_release(request!(LeaseReleaseRequest, "/v/b", token: token)).await?;
    let stale = request!(DeleteRequest, "/v/b", token: token);
    assert_eq!(error(files.delete(stale).await), "lease_lost");
    let stale = request!(DeleteRequest, "/v/b", if_version: id);
    assert_eq!(error(files.delete(stale).await), "version_mismatch");
    files.delete(request!(DeleteRequest, "/v/b")).await?;
    assert_eq!(error(files.stat(request!(StatRequest, "/v/b")).await), "not_found");
    Ok(())
}

#[tokio::test]
async fn a_repeat_through_another_gateway_gets_the_first_answer() -> Outcome {
    let site = Site::serving(&small()).await;
    let (first, second) = (Gateway::start(&site), Gateway::start(&site));
    let identity = first_identity(&mut first.files()).await;
    let mkdir = request!(MkdirRequest, "/v", identity: identity);
    let made = first.files().mkdir(mkdir.clone()).await?.into_inner();
    drop(first);

    let mut files = second.files();
    assert_eq!(files.mkdir(mkdir).await?.into_inner(), made);
    let under = |client, seq| request!(MkdirRequest, "/v", identity: pb::Identity { client, seq, ..Default::default() });
    assert_eq!(error(files.mkdir(under(identity.client, 2)).await), "exists");
    assert_eq!(error(files.mkdir(under(identity.client, 0)).await), "invalid");
    assert_eq!(error(files.mkdir(under(u64::MAX, 1)).await), "session_expired");
    Ok(())
}

#[tokio::test]
async fn a_repeat_runs_once_whatever_advice_its_caller_has_taken_since() -> Outcome {
    let site = Site::serving(&small()).await;
    let library = namespace(&site.cluster());
    let move_to = async |partition| {
        let op = Op::Transfer { path: "/v", start: "a", end: None, to: PartitionId(partition) };
        library.execute(op).await.unwrap();
    };
    library.mkdir("/v").await.unwrap();
    library.execute(Op::Split { path: "/v", most_split_directories: 1 }).await.unwrap();
    move_to(1).await;
    let gateway = Gateway::start(&site);
    let mut files = gateway.files();
    let opened = files.open_session(pb::OpenSessionRequest { anchored: true }).await?;
    let identity = |count: u64, anchor: u32| pb::Identity {
        client: opened.get_ref().client,
        seq: (count << 17) + u64::from(anchor),
        ..Default::default()
    };

    let unadvised = request!(CreateRequest, "/v/b", identity: identity(1, 0));
    let (headers, first, _) = files.create(unadvised.clone()).await?.into_parts();
    let advice = headers.get_bin(ANCHOR_HEADER).unwrap().to_bytes().unwrap();
    let anchor = pb::AnchorRange::decode(advice).unwrap().anchor;
    assert_eq!(gridlog_client::Identity::from(identity(2, anchor)).anchor(), Some(PartitionId(1)));
    let advised = request!(CreateRequest, "/v/c", identity: identity(2, anchor));
    let second = files.create(advised.clone()).await?.into_inner();

    move_to(2).await;
    for (create, answer) in [(&unadvised, first), (&advised, second)] {
        files.delete(request!(DeleteRequest, &create.path)).await?;
        assert_eq!(files.create(create.clone()).await?.into_inner(), answer);
        let op = Op::Make { path: &create.path, kind: Kind::File, fields: Default::default() };
        let direct = library.execute_as(create.identity.map(Into::into), op).await;
        assert_eq!(direct, Ok(Answer::Made { id: answer.id }));
        assert_eq!(error(files.stat(request!(StatRequest, &create.path)).await), "not_found");
    }
    files.close_session(pb::CloseSessionRequest { client: opened.get_ref().client }).await?;
    assert_eq!(error(files.create(advised).await), "session_expired");
    Ok(())
}

#[tokio::test]
async fn a_floor_forgets_the_writes_below_it_and_closing_the_session_forgets_all() -> Outcome {
    let site = Site::serving(&small()).await;
    let gateway = Gateway::start(&site);
    let mut files = gateway.files();
    let client = first_identity(&mut files).await.client;
    let under = |seq, floor| request!(MkdirRequest, "/v", identity: pb::Identity { client, seq, floor, ..Default::default() });
    files.mkdir(under(1, 1)).await?;
    assert_eq!(error(files.mkdir(under(2, 3)).await), "invalid");
    assert_eq!(error(files.mkdir(under(2, 2)).await), "exists");
    assert_eq!(error(files.mkdir(under(1, 1)).await), "session_expired");

    files.close_session(pb::CloseSessionRequest { client }).await?;
    files.close_session(pb::CloseSessionRequest { client }).await?;
    assert_eq!(error(files.mkdir(under(2, 2)).await), "session_expired");
    Ok(())
}

#[tokio::test]
async fn the_verdict_comes_before_the_callers_deadline() {
    fn hurried<T>(message: T) -> Request<T> {
        let mut request = Request::new(message);
        request.set_timeout(Duration::from_secs(3));
        request
    }
    let mut site = Site::serving(&small()).await;
    let gateway = Gateway::start(&site);
    let mut files = gateway.files();
    files.mkdir(request!(MkdirRequest, "/v")).await.unwrap();

    site.nodes.names().iter().for_each(|name| site.nodes.pause(name));
    assert_eq!(error(files.mkdir(hurried(request!(MkdirRequest, "/sent"))).await), "unknown");
    site.nodes.kill_all();
    health_becomes(&gateway, ServingStatus::NotServing).await;
    assert_eq!(error(files.mkdir(hurried(request!(MkdirRequest, "/not"))).await), "unavailable");

    site.nodes.start_all().unwrap();
    health_becomes(&gateway, ServingStatus::Serving).await;
    assert_eq!(error(files.stat(request!(StatRequest, "/not")).await), "not_found");
}

#[tokio::test]
async fn a_planned_stop_answers_the_calls_that_it_has_begun() {
    let mut site = Site::serving(&small()).await;
    let mut gateway = Gateway::start(&site);
    let mut files = gateway.files();
    files.mkdir(request!(MkdirRequest, "/v")).await.unwrap();
    let mut health = HealthClient::new(gateway.channel());

    let names = site.nodes.names();
    names.iter().for_each(|name| site.nodes.pause(name));
    let writes = (0..20).map(|_| async {
        files.clone().set_attr(request!(SetAttrRequest, "/v")).await.unwrap();
    });
    let stop = async {
        // Calls on one connection arrive in order, and this one is answered without the cluster.
        let empty = request!(ImportRequest, "/v", entries: [pb::NewEntry::default()]);
        assert_eq!(error(files.clone().import(empty).await), "invalid");
        kill_process(Pid::from_child(&gateway.process), Signal::TERM).unwrap();
        while health.check(HealthCheckRequest::default()).await.is_ok() {}
        names.iter().for_each(|name| site.nodes.resume(name));
    };
    tokio::join!(join_all(writes), stop);
    let exit = tokio::task::spawn_blocking(move || gateway.process.wait().unwrap());
    assert!(exit.await.unwrap().success());
}

#[tokio::test]
async fn reflection_names_and_describes_the_service() -> Outcome {
    let site = Site::formatted(&small());
    let gateway = Gateway::start(&site);
    let questions = [
        MessageRequest::ListServices(String::new()),
        MessageRequest::FileContainingSymbol("gridlog.v1.Namespace".into()),
    ];
    let questions = questions
        .map(|it| ServerReflectionRequest { host: String::new(), message_request: Some(it) });
    let mut client = ServerReflectionClient::new(gateway.channel());
    let mut answers = client.server_reflection_info(stream::iter(questions)).await?.into_inner();

    let answer = answers.message().await?.unwrap().message_response;
    let Some(MessageResponse::ListServicesResponse(list)) = answer else { panic!("{answer:?}") };
    for name in ["gridlog.v1.Namespace", "grpc.health.v1.Health"] {
        assert!(list.service.iter().any(|service| service.name == name), "{list:?}");
    }
    let answer = answers.message().await?.unwrap().message_response;
    assert!(matches!(answer, Some(MessageResponse::FileDescriptorResponse(_))), "{answer:?}");
    Ok(())
}

#[tokio::test]
async fn a_watch_ends_with_its_gateway_and_resumes_at_another_with_no_gap_or_repeat() -> Outcome {
    let site = Site::serving(&small()).await;
    let (first, second) = (Gateway::start(&site), Gateway::start(&site));
    let mut files = second.files();
    let mut stream = first.files().watch(request!(WatchRequest, "/v")).await?.into_inner();
    let mut position = stream.message().await?.unwrap().position;
    files.mkdir(request!(MkdirRequest, "/v")).await?;
    let (mut seen, mut versions) = (Vec::new(), Vec::new());
    for step in 0..600 {
        if step == 20 {
            kill_process(Pid::from_child(&first.process), Signal::TERM).unwrap();
        }
        versions.push(files.set_attr(request!(SetAttrRequest, "/v")).await?.into_inner().version);
    }
    let end = loop {
        match stream.message().await {
            Ok(Some(response)) => {
                seen.extend(response.changes);
                position = response.position;
            }
            end => break end,
        }
    };
    assert_eq!(error(end), "unavailable");

    let mut stream = files.watch(request!(WatchRequest, "/v", after: position)).await?.into_inner();
    let rest = async {
        while seen.len() < 601 {
            seen.extend(stream.message().await.unwrap().unwrap().changes);
        }
    };
    timeout(LONG, rest).await.unwrap();
    assert_eq!((seen[0].op(), &*seen[0].path), (pb::change::Op::Mkdir, "/v"));
    assert!(seen[1..].iter().map(|change| change.version).eq(versions));
    assert_eq!(error(files.watch(request!(WatchRequest, "/v", after: 0)).await), "trimmed");
    assert_eq!(error(files.watch(request!(WatchRequest, "/v", after: 1 << 50)).await), "future");
    Ok(())
}

#[tokio::test]
async fn a_watch_speaks_while_it_waits_for_the_cluster() {
    let mut site = Site::serving(&small()).await;
    let gateway = Gateway::start(&site);
    let mut stream = gateway.files().watch(request!(WatchRequest, "/")).await.unwrap().into_inner();
    let mut position = stream.message().await.unwrap().unwrap().position;
    site.nodes.kill_all();
    loop {
        let response = stream.message().await.unwrap().unwrap();
        if response.waiting {
            return assert_eq!((response.position, response.changes), (position, Vec::new()));
        }
        position = response.position;
    }
}

#[tokio::test]
async fn a_write_that_names_another_log_does_not_run_though_it_is_the_gateways_first() -> Outcome {
    let site = Site::serving(&small()).await;
    let in_log = |log: &str, path: &str| {
        let mut mkdir = Request::new(request!(MkdirRequest, path));
        mkdir.metadata_mut().insert(LOG_HEADER, log.parse().unwrap());
        mkdir
    };
    let (first, second) = (Gateway::start(&site), Gateway::start(&site));
    let mut files = first.files();
    assert_eq!(error(files.mkdir(in_log("0000000000000001", "/astray")).await), "other_cluster");
    assert_eq!(error(files.stat(request!(StatRequest, "/astray")).await), "not_found");

    let made = files.mkdir(request!(MkdirRequest, "/v")).await?;
    let own = made.metadata().get(LOG_HEADER).unwrap().to_str().unwrap();
    second.files().mkdir(in_log(own, "/v/own")).await.map(drop)
}
