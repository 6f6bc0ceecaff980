//! Many calls on one stream.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use futures_util::stream;
use gridlog_gateway::pb::calls_client::CallsClient;
use prost::Message;
use rustix::process::{Pid, Signal, kill_process};
use tokio::sync::mpsc;
use tonic::Streaming;

use super::security::secured;
use super::*;

struct Shared {
    requests: mpsc::UnboundedSender<pb::Requests>,
    responses: Streaming<pb::Responses>,
    sent: u64,
    /// The log that requests name.
    log: String,
}

fn call(method: &str, request: impl Message) -> pb::Call {
    pb::Call { method: method.into(), request: request.encode_to_vec(), ..Default::default() }
}

impl Shared {
    async fn open(channel: Channel) -> Shared {
        let (requests, mut unsent) = mpsc::unbounded_channel();
        let unsent = stream::poll_fn(move |cx| unsent.poll_recv(cx));
        let mut responses = CallsClient::new(channel).share(unsent).await.unwrap().into_inner();
        assert_eq!(responses.message().await.unwrap(), Some(pb::Responses::default()));
        Shared { requests, responses, sent: 0, log: String::new() }
    }

    /// Numbers the calls from 0, and sends them in one message.
    fn send(&mut self, calls: impl IntoIterator<Item = pb::Call>) {
        let calls = Vec::from_iter((self.sent..).zip(calls).map(|(id, it)| pb::Call { id, ..it }));
        self.sent += calls.len() as u64;
        _ = self.requests.send(pb::Requests { calls, log: self.log.clone() });
    }

    async fn next(&mut self) -> Option<pb::Responses> {
        tokio::time::timeout(LONG, self.responses.message()).await.unwrap().unwrap()
    }

    async fn ask(&mut self, call: pb::Call) -> (pb::Outcome, pb::Responses) {
        self.send([call]);
        let mut responses = self.next().await.unwrap();
        (responses.outcomes.remove(0), responses)
    }
}

#[tokio::test]
async fn each_call_has_the_checks_of_a_unary_one_and_fails_alone() {
    let (site, gateway) = secured().await;
    let mut shared = Shared::open(gateway.channel_as(&site, Some("certs/shop"))).await;
    let mkdir = |path: &str| call("Mkdir", request!(MkdirRequest, path));
    let (made, pb::Responses { log, .. }) = shared.ask(mkdir("/acme")).await;
    let unnumbered = pb::Identity::default();
    for (call, error) in [
        (mkdir("/acme"), "exists"),
        (mkdir("/other"), "denied"),
        (call("Watch", request!(WatchRequest, "/acme")), "invalid"),
        (pb::Call { request: vec![0xff], ..mkdir("") }, "invalid"),
        (call("Mkdir", request!(MkdirRequest, "/acme/a", identity: unnumbered)), "invalid"),
    ] {
        assert_eq!(shared.ask(call).await.0.error, error);
    }
    shared.log = "7".into();
    assert_eq!(shared.ask(mkdir("/acme/a")).await.0.error, "other_cluster");
    shared.log = log;
    assert_eq!(shared.ask(mkdir("/acme/a")).await.0.error, "");
    let (stat, _) = shared.ask(call("Stat", request!(StatRequest, "/acme"))).await;
    let attributes = pb::StatResponse::decode(&stat.response[..]).unwrap().attributes.unwrap();
    assert_eq!(attributes.id, pb::MkdirResponse::decode(&made.response[..]).unwrap().id);
}

#[tokio::test]
async fn a_gateway_that_stops_answers_exactly_the_calls_that_it_has_run() {
    let site = Site::serving(&small()).await;
    site.run("mkdir /v");
    let gateway = Gateway::start(&site);
    let mut shared = Shared::open(gateway.channel()).await;
    // A caller that does not read is soon not read either, so most of these never begin.
    for _ in 0..1000 {
        let ids = shared.sent..shared.sent + 500;
        shared.send(ids.map(|id| call("Create", request!(CreateRequest, format!("/v/{id}")))));
    }
    let mut outcomes = BTreeMap::new();
    while let Some(responses) = shared.next().await {
        if outcomes.is_empty() {
            kill_process(Pid::from_child(&gateway.process), Signal::TERM).unwrap();
        }
        for outcome in responses.outcomes {
            assert!(outcomes.insert(outcome.id, outcome.error).is_none());
        }
    }
    let count = |error| outcomes.values().filter(|it| *it == error).count() as u64;
    let names = namespace(&site.cluster()).quota_get("/v").await.unwrap().used_names;
    assert!((count("")..=count("") + count("unknown")).contains(&names) && names > 0);
    assert!((outcomes.len() as u64) < shared.sent);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn responses_that_are_never_read_count_against_their_name_until_the_stream_is_dropped() {
    let (site, gateway) = secured().await;
    site.run("mkdir /acme");
    let files = namespace(&site.cluster());
    let paths: Vec<_> = (0..1000).map(|number| format!("/acme/{number:0>255}")).collect();
    try_join_all(paths.iter().map(|path| files.create(path, 0))).await.unwrap();

    let mut shared = Shared::open(gateway.channel_as(&site, Some("certs/shop"))).await;
    (0..4).for_each(|_| shared.send(vec![call("List", request!(ListRequest, "/acme")); 1000]));
    // The gateway denies this by itself, unless the name lacks the memory for it.
    let mut shop = gateway.files_as(&site, Some("certs/shop"));
    let large = request!(StatRequest, format!("/other/{}", "x".repeat(500 << 10)));
    let mut until = async |name| while error(shop.stat(large.clone()).await) != name {};
    tokio::time::timeout(LONG, until("overloaded")).await.unwrap();
    memory::assert_others_are_served(&site, &gateway).await;
    drop(shared);
    tokio::time::timeout(LONG, until("denied")).await.unwrap();
}
