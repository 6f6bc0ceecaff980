//! A batcher on the frontends' own host: finding it, doing without it, and what it lets through.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Instant;

use futures_util::future::join_all;
use gridlog_client::tls::{Tls, TlsFiles};
use gridlog_client::{
    Cluster, Error, Failure, Namespace, NamespacePipeline, Options, Pipeline, admin,
};
use gridlog_cluster::Layout;
use gridlog_metadata::api::{Op, partition_of};
use gridlog_protocol::{NodeId, codec};
use gridlog_transport::handshake::{Greeting, Rejection, Reply};
use gridlog_transport::local::{self, ListenerProcess, Verdict};
use tokio_rustls::rustls;

use crate::site::*;

const SIDECAR: &str = "sidecar-0";

fn layout(sidecars: u16, tls: bool) -> Layout {
    let (one, none) = (Some(1), Some(0));
    Layout {
        sidecars: Some(sidecars),
        batchers: one,
        leaders: one,
        proxies: one,
        replicas: one,
        unbatchers: none,
        lanes: one,
        grid: Some("1x1".parse().unwrap()),
        tls,
        ..Layout::default()
    }
}

/// Also waits for the sidecar, which the cluster can serve without.
async fn serving(tls: bool) -> (Site, NodeId, String) {
    let site = Site::serving(&layout(1, tls)).await;
    let sidecar = site.nodes.membership().id_of(SIDECAR).unwrap();
    let address = site.nodes.membership().nodes[&sidecar].address.clone();
    eventually(|| local::is_listening(&address));
    (site, sidecar, address)
}

fn tls_of(site: &Site, holder: &str) -> Tls {
    Tls::load(TlsFiles::in_folder(&site.dir.path().join("certs"), holder)).unwrap()
}

async fn stat(pipeline: &mut Pipeline, path: &str) -> Result<(), Failure> {
    let query = codec::encode(&Op::Stat { path });
    pipeline.submit_read(partition_of(path), &query, 0).unwrap();
    let mut outcome = None;
    pipeline.drive(|_, it| outcome = Some(it.map(drop))).await;
    outcome.unwrap()
}

fn pipeline(cluster: &Cluster) -> Pipeline {
    cluster.pipeline(Options { timeout: LONG, ..Options::default() })
}

/// Reads, without a failure, until `batcher` has served one from start to end.
async fn read_until_at(pipeline: &mut Pipeline, batcher: NodeId) {
    let deadline = Instant::now() + LONG;
    loop {
        let before = pipeline.attachment();
        stat(pipeline, "/acme").await.unwrap();
        if [before, pipeline.attachment()] == [Some((batcher, batcher)); 2] {
            return;
        }
        assert!(Instant::now() < deadline, "it stayed with {before:?}");
    }
}

#[tokio::test]
async fn a_client_finds_a_new_sidecar_does_without_it_and_comes_back() {
    let mut site = Site::serving(&layout(0, false)).await;
    let batcher = site.nodes.membership().id_of("batcher-0").unwrap();
    let mut pipeline = pipeline(&site.cluster());
    read_until_at(&mut pipeline, batcher).await;

    site.run("member add sidecar --name web --no-wait");
    let membership = admin::status(&site.cluster()).await.unwrap().membership;
    site.nodes.follow(&membership).unwrap();
    let sidecar = membership.id_of("web").unwrap();
    read_until_at(&mut pipeline, sidecar).await;
    assert!(pipeline.links().any(|link| link.is_local()));

    site.nodes.pause("web");
    read_until_at(&mut pipeline, batcher).await;
    site.nodes.resume("web");
    read_until_at(&mut pipeline, sidecar).await;

    site.nodes.kill("web");
    read_until_at(&mut pipeline, batcher).await;
    site.nodes.start("web").unwrap();
    read_until_at(&mut pipeline, sidecar).await;

    // Nothing waits for a sidecar, not even its own removal.
    site.nodes.pause("web");
    site.run("mkdir /acme");
    site.run("member remove web");
    read_until_at(&mut pipeline, batcher).await;
}

#[tokio::test]
async fn a_sidecar_confines_each_local_client_to_its_certificate() {
    let (mut site, _, _) = serving(true).await;
    site.run("certs client shop --volume acme");
    // From here on only the sidecar can answer.
    site.nodes.kill("batcher-0");
    ["/acme", "/rival"].iter().for_each(|volume| site.run(&format!("mkdir {volume}")));

    let shop = namespace(&site.cluster().secured(tls_of(&site, "shop")));
    shop.create("/acme/a", 1).await.unwrap();
    assert_eq!(shop.stat("/rival").await, Err(Error::Failed(Failure::Denied)));
    assert_eq!(shop.create("/rival/a", 1).await, Err(Error::Failed(Failure::Denied)));
}

#[tokio::test]
async fn requests_and_answers_larger_than_the_local_socket_get_through() {
    let (mut site, _, _) = serving(true).await;
    site.nodes.kill("batcher-0");
    site.run("mkdir /acme");
    let path = format!("/acme/{}", "n".repeat(250));
    let options = Options { window: 8192, timeout: LONG, ..Options::default() };
    let mut pipeline = NamespacePipeline::new(&site.cluster(), options);
    pipeline.prepare().await;
    let query = codec::encode(&Op::Stat { path: &path });
    let route = gridlog_protocol::Route::One(partition_of("/acme"));
    (0..8000)
        .for_each(|token| pipeline.submit_encoded(route.clone(), true, &query, token).unwrap());
    let mut answered = 0;
    while answered < 8000 {
        pipeline.drive(|_, outcome| answered += outcome.map(|_| 1).unwrap()).await;
    }
}

/// Each frontend makes files and reads them back. A write that ran twice would find its name taken.
async fn work(frontends: &[Namespace], round: u32) {
    let one = async |(number, frontend): (u64, &Namespace)| {
        for step in 0..10 {
            // Every fifth is long.
            let tail = if step % 5 == 0 { "n".repeat(230) } else { String::new() };
            let paths = [0, 1, 2, 3].map(|it| format!("/acme/{round}-{number}-{step}-{it}{tail}"));
            let ids = join_all(paths.iter().map(|path| frontend.create(path, number))).await;
            for (path, id) in paths.iter().zip(ids) {
                let seen = frontend.stat(path).await.unwrap();
                assert_eq!((seen.id, seen.size), (id.unwrap(), number));
            }
        }
    };
    join_all((0..).zip(frontends).map(one)).await;
}

#[tokio::test]
async fn a_crowd_gets_the_right_answers_through_shared_memory_while_its_sidecar_freezes_and_dies() {
    let (servers, cores, sidecars) = (Some(3), Some(1), Some(1));
    let mut site =
        Site::serving(&Layout { servers, cores, sidecars, tls: true, ..Layout::default() }).await;
    let membership = site.nodes.membership();
    let address = membership.nodes[&membership.id_of(SIDECAR).unwrap()].address.clone();
    eventually(|| local::is_listening(&address));
    site.run("mkdir /acme");
    let cluster = site.cluster();
    let frontends: Vec<_> = (0..150).map(|_| namespace(&cluster)).collect();
    work(&frontends, 0).await;
    let maps = std::fs::read_to_string(format!("/proc/{}/maps", site.nodes.pid(SIDECAR).unwrap()));
    assert!(maps.unwrap().contains("gridlog-mailboxes"));

    let after_some_work = async || _ = frontends[0].stat("/acme").await.unwrap();
    tokio::join!(work(&frontends, 1), async {
        after_some_work().await;
        site.nodes.pause(SIDECAR);
    });
    site.nodes.resume(SIDECAR);
    work(&frontends, 2).await;
    tokio::join!(work(&frontends, 3), async {
        after_some_work().await;
        site.nodes.kill(SIDECAR);
    });
}

fn connect(address: &str) -> UnixStream {
    let socket = local::connect(address).unwrap();
    socket.set_nonblocking(false).unwrap();
    socket.set_read_timeout(Some(LONG)).unwrap();
    socket
}

/// Greets in whatever way `stream` speaks. `None` if it is closed without a reply.
fn greet(stream: &mut (impl Read + Write)) -> Option<Result<NodeId, Rejection>> {
    let (mut greeting, mut reply) = (Vec::new(), [0; 256]);
    Greeting::client(None, None).append(&mut greeting);
    stream.write_all(&greeting).unwrap();
    let count = stream.read(&mut reply).ok()?;
    Some(Reply::take(&mut &reply[..count]).ok()??.0.map(|identity| identity.node))
}

#[tokio::test]
async fn a_sidecar_drops_tls_only_for_a_client_that_is_connected_to_it_directly() {
    let (site, sidecar, address) = serving(true).await;
    assert_eq!(greet(&mut connect(&address)), Some(Err(Rejection::TlsRequired)));

    let config = tls_of(&site, "admin").client_config();
    let report = |listener: ListenerProcess| {
        let session = rustls::ClientConnection::new(config.clone(), Tls::server_name()).unwrap();
        let (mut stream, mut verdict) = (rustls::StreamOwned::new(session, connect(&address)), [9]);
        stream.write_all(&listener.to_bytes()).unwrap();
        (stream.read_exact(&mut verdict).ok().map(|()| verdict[0]), stream)
    };
    let handshake = |listener, expected: Verdict| {
        let (verdict, stream) = report(listener);
        assert_eq!(verdict, Some(expected as u8));
        stream
    };
    let own = ListenerProcess::of(&connect(&address)).unwrap();
    // The user `nobody` cannot be told from those of another namespace.
    if own.user == 65_534 {
        assert_eq!(greet(&mut handshake(own, Verdict::KeepTls)), Some(Ok(sidecar)));
    } else {
        assert_eq!(greet(&mut handshake(own, Verdict::DropTls).sock), Some(Ok(sidecar)));
    }

    // This is what a client reports when this process relays it, under the sidecar's own user.
    let (relays_end, _) = UnixStream::pair().unwrap();
    let relay = ListenerProcess::of(&relays_end).unwrap();
    let other_user = ListenerProcess { user: own.user + 1, ..own };
    // In a container with IDs of its own, a relay may have the numbers that the sidecar has here.
    let other_users = ListenerProcess { user_namespace: own.user_namespace + 1, ..own };
    let other_pids = ListenerProcess { pid_namespace: own.pid_namespace + 1, ..own };
    for relay in [relay, other_user, other_users, other_pids] {
        assert_eq!(greet(&mut handshake(relay, Verdict::KeepTls).sock), None);
        assert_eq!(greet(&mut handshake(relay, Verdict::KeepTls)), Some(Ok(sidecar)));
    }
    // So it may on another machine, whose clients this sidecar does not serve at all.
    assert_eq!(report(ListenerProcess { boot_id: !own.boot_id, ..own }).0, None);
}

#[tokio::test]
async fn a_process_that_takes_the_sidecars_socket_gets_no_request_even_with_a_nodes_key() {
    let (mut site, _, address) = serving(true).await;
    site.nodes.kill(SIDECAR);
    let listener = local::listen(&address).unwrap();
    listener.set_nonblocking(false).unwrap();
    let config = tls_of(&site, "proxy-0").server_config();
    let impostor = std::thread::spawn(move || {
        loop {
            let session = rustls::ServerConnection::new(config.clone()).unwrap();
            let mut stream = rustls::StreamOwned::new(session, listener.accept().unwrap().0);
            let mut heard = Vec::new();
            _ = io::copy(&mut (&mut stream).take(1), &mut heard);
            // The others were only looking for a listener.
            if stream.conn.protocol_version().is_some() && !stream.conn.is_handshaking() {
                return heard;
            }
        }
    });
    let mut pipeline = pipeline(&site.cluster());
    let batcher = site.nodes.membership().id_of("batcher-0").unwrap();
    while !impostor.is_finished() {
        read_until_at(&mut pipeline, batcher).await;
    }
    assert_eq!(impostor.join().unwrap(), b"");
}

#[tokio::test]
async fn hundreds_of_sidecars_are_added_and_removed_in_one_change_each() {
    let site = Site::serving(&layout(0, false)).await;
    let sidecars = async || {
        let now = admin::status(&site.cluster()).await.unwrap().membership;
        let names = now.nodes.values().map(|it| it.name.clone());
        (now.epoch.0, Vec::from_iter(names.filter(|name| name.starts_with("sidecar"))))
    };
    // The sidecars never start. While this holds their port, nothing answers in their place.
    let held = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (port, file) = (held.local_addr().unwrap().port(), tempfile::NamedTempFile::new().unwrap());
    let flags = format!("--hosts {} --base-port {port} --no-wait", file.path().display());
    let list = |count, role| {
        let lines = (1..=count).map(|number| format!("127.9.0.{number} {role}\n"));
        std::fs::write(&file, String::from_iter(lines)).unwrap();
    };

    list(3, "replica");
    site.refuses(&format!("member add sidecar {flags}"), "marks no host for a sidecar");
    site.refuses(&format!("member add replica {flags}"), "adds only sidecars");
    for (count, epoch) in [(150, 1), (150, 1), (200, 2)] {
        list(count, "sidecar");
        site.run(&format!("member add sidecar {flags}"));
        let (now, names) = sidecars().await;
        assert_eq!((now, names.len()), (epoch, count));
    }
    site.run("mkdir /acme");

    let names = sidecars().await.1.join(" ");
    site.refuses(&format!("member remove {names} nobody"), "no node is named");
    site.run(&format!("member remove {names}"));
    assert_eq!(sidecars().await, (3, Vec::new()));
    site.run("stat /acme");
}
