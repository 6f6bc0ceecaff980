//! What a key can do on a link: by the receiver's membership, and once its name is revoked.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::thread;
use std::time::Duration;

use gridlog_protocol::wire::message::{Envelope, MAX_MESSAGE_BYTES, Message};
use gridlog_protocol::wire::status::RevokedNames;
use gridlog_protocol::{Member, NodeId, Role, codec};
use gridlog_transport::Limits;
use gridlog_transport::frame::FULL_BYTES;
use gridlog_transport::handshake::{Class, Greeting, Speaker};
use gridlog_transport::tls::{self, Authority, Grant, Holder, Kind, Tls, TlsError, TlsFiles};
use rustls::{ClientConnection, ServerConnection, StreamOwned};
use tempfile::tempdir;

use crate::harness::*;
use crate::tls::{DAY, certified, gets_through, issue, pair};

/// Node 1, with a certificate of this name, and node 2. Its address book is empty, and its handler
/// has a membership with only `member` in it.
fn caller_and_host(folder: &Path, name: &str, member: u32) -> (Node, Node) {
    let node = |id, name| Node::with(id, limits(), Some(certified(folder, name, Kind::Node)));
    let (mut caller, mut host) = (node(1, name), node(2, "node-2"));
    caller.knows(host.id, host.address);
    host.heard.host = Some((host.id, membership_of(NodeId(member), "")));
    (caller, host)
}

fn as_hello(envelope: Envelope) -> Envelope {
    Envelope { message: Message::Hello, ..envelope }
}

#[test]
fn a_link_has_no_rights_of_the_member_that_is_given_its_id_before_the_address_book_knows() {
    let dir = tempdir().unwrap();
    let (mut thief, mut host) = caller_and_host(dir.path(), "removed", 50);
    thief.endpoint.send(host.id, &bulky(1, 10));
    both_until(&mut thief, &mut host, |_, host| !host.heard.messages.is_empty());

    host.heard.host = Some((host.id, membership_of(thief.id, "")));
    thief.endpoint.send(host.id, &bulky(2, 10));
    both_until(&mut thief, &mut host, |thief, host| {
        !thief.heard.down.is_empty() || host.heard.messages.len() > 1
    });
    assert_eq!(host.heard.messages, [(thief.id, as_hello(bulky(1, 10)))]);
}

#[test]
fn nobody_speaks_under_the_receivers_own_id() {
    let (mut twin, mut host) = (Node::new(2), Node::new(2));
    twin.knows(host.id, host.address);
    host.heard.host = Some((host.id, membership_of(NodeId(50), "")));
    assert!(!gets_through(&mut twin, &mut host));
}

#[test]
fn an_outsiders_large_frame_ends_its_link_and_it_may_call_again_as_a_member() {
    let dir = tempdir().unwrap();
    let (mut caller, mut host) = caller_and_host(dir.path(), "node-1", 50);
    let largest = bulky(1, MAX_MESSAGE_BYTES - 16);
    caller.endpoint.send(host.id, &largest);
    both_until(&mut caller, &mut host, |caller, host| {
        !caller.heard.down.is_empty() || !host.heard.messages.is_empty()
    });
    assert!(host.heard.messages.is_empty() && host.endpoint.traffic().bytes_in < 1 << 20);

    host.heard.host = Some((host.id, membership_of(caller.id, "")));
    caller.endpoint.send(host.id, &largest);
    both_until(&mut caller, &mut host, |_, host| !host.heard.messages.is_empty());
    assert!(host.heard.messages == [(caller.id, largest)]);
}

#[test]
fn an_outsiders_flood_of_small_frames_ends_its_link() {
    let dir = tempdir().unwrap();
    let (mut caller, mut host) = caller_and_host(dir.path(), "removed", 50);
    (0..1000).for_each(|number| caller.endpoint.send(host.id, &bulky(number, 20_000)));
    both_until(&mut caller, &mut host, |caller, host| {
        !caller.heard.down.is_empty() || host.heard.messages.len() == 1000
    });
    assert!(host.heard.messages.len() < 1000);
}

/// A plain link to `host` under the ID 1, on which a test makes its own frames.
fn raw_link(host: &Node) -> Caller {
    raw_link_as(NodeId(1), host)
}

fn raw_link_as(id: NodeId, host: &Node) -> Caller {
    let speaker = Speaker::Node { id, class: Class::Urgent };
    let (cluster, machine, genesis) = (Some(CLUSTER), Some(MACHINE), Some(Default::default()));
    let callee = Some(host.id);
    Caller::greet(host.address, Greeting { cluster, machine, genesis, speaker, callee })
}

#[test]
fn an_outsider_cannot_make_a_node_hold_a_large_frame_by_sending_it_slowly() {
    let mut host = Node::new(2);
    host.heard.host = Some((host.id, membership_of(NodeId(50), "")));
    let (mut outsider, frame) = (raw_link(&host), framed(&vec![0; 1 << 20]));
    for piece in frame.chunks(24 << 10).take(4) {
        let before = host.endpoint.traffic().bytes_in;
        _ = outsider.socket.write_all(piece);
        host.until(|host| {
            outsider.listen().ended || host.endpoint.traffic().bytes_in >= before + (24 << 10)
        });
        // That keeps it below the rate that an outsider is allowed.
        thread::sleep(Duration::from_millis(400));
    }
    assert_eq!(outsider.fate(&mut host), None);
}

#[test]
fn a_sidecars_messages_are_refused_beyond_a_full_frame() {
    let mut host = Node::new(2);
    let mut membership = membership_of(NodeId(1), "");
    membership.nodes.get_mut(&NodeId(1)).unwrap().roles = Role::OF_SIDECAR.into();
    host.heard.host = Some((host.id, membership));
    let (mut sidecar, message) = (raw_link(&host), codec::encode(&urgent(1)));
    let allowed = FULL_BYTES.div_ceil(message.len());
    sidecar.write(&framed(&message.repeat(allowed + 1)));
    host.until(|host| !host.heard.messages.is_empty());
    assert_eq!((host.heard.messages.len(), host.heard.denied), (allowed, 1));
}

#[test]
fn the_unfinished_frames_of_all_sidecars_are_bounded_and_the_largest_gives_way() {
    const BEGUN_BYTES: usize = 40 << 10;
    let mut host = Node::with(2, Limits { sidecar_frames_bytes: 1 << 20, ..limits() }, None);
    let mut membership = membership_of(NodeId(1), "");
    let server = membership.nodes[&NodeId(1)].clone();
    let sidecar = Member { roles: Role::OF_SIDECAR.into(), ..server };
    membership.nodes.extend((10..20).map(|id| (NodeId(id), sidecar.clone())));
    host.heard.host = Some((host.id, membership));
    let mut links = Vec::new();
    for (id, kib) in [(1, 2000), (10, 600), (11, 400), (12, 400), (13, 400), (14, 100)] {
        let mut link = raw_link_as(NodeId(id), &host);
        let before = host.endpoint.traffic().bytes_in;
        link.write(&framed(&vec![0; kib << 10])[..BEGUN_BYTES]);
        host.until(|host| {
            host.endpoint.traffic().bytes_in > before + BEGUN_BYTES as u64
                || host.heard.down.contains(&NodeId(id))
        });
        links.push(link);
    }
    host.turn();
    assert_eq!(host.heard.down, [NodeId(10), NodeId(13)]);
}

#[test]
fn a_sidecars_link_delivers_only_a_sidecars_messages() {
    let dir = tempdir().unwrap();
    let (mut sidecar, mut host) = caller_and_host(dir.path(), "node-1", 1);
    let (_, membership) = host.heard.host.as_mut().unwrap();
    membership.nodes.get_mut(&sidecar.id).unwrap().roles = Role::OF_SIDECAR.into();
    [bulky(1, 10), urgent(2)].iter().for_each(|it| sidecar.endpoint.send(host.id, it));
    both_until(&mut sidecar, &mut host, |_, host| {
        host.heard.messages.len() + host.heard.denied == 2
    });
    assert_eq!(host.heard.messages, [(sidecar.id, urgent(2))]);
}

#[test]
fn a_sidecars_frames_are_never_fuller_than_a_node_accepts() {
    let dir = tempdir().unwrap();
    let (mut sidecar, mut host) = caller_and_host(dir.path(), "node-1", 1);
    let (_, membership) = host.heard.host.as_mut().unwrap();
    membership.nodes.get_mut(&sidecar.id).unwrap().roles = Role::OF_SIDECAR.into();
    let count = FULL_BYTES;
    (0..count as u32).for_each(|number| sidecar.endpoint.send(host.id, &urgent(number)));
    both_until(&mut sidecar, &mut host, |_, host| {
        host.heard.messages.len() == count || host.heard.denied > 0
    });
    assert_eq!(host.heard.denied, 0);
}

#[test]
fn another_nodes_key_at_a_members_address_is_sent_only_the_greeting() {
    let dir = tempdir().unwrap();
    let mut node = Node::with(1, limits(), Some(certified(dir.path(), "node-1", Kind::Node)));
    let config = certified(dir.path(), "removed", Kind::Node).server_config();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    node.knows(NodeId(2), listener.local_addr().unwrap());
    node.endpoint.send(NodeId(2), &urgent(1));
    let thief = thread::spawn(move || {
        let session = ServerConnection::new(config).unwrap();
        let (mut stream, mut heard) =
            (StreamOwned::new(session, listener.accept().unwrap().0), vec![0]);
        stream.read_exact(&mut heard).unwrap();
        // The node hangs up at this, after all that it had queued.
        _ = stream.write_all(b"no reply");
        _ = stream.read_to_end(&mut heard);
        heard
    });
    node.until(|node| {
        // These are sent while the call is under way.
        node.endpoint.send(NodeId(2), &urgent(2));
        thief.is_finished()
    });
    let heard = thief.join().unwrap();
    let rest = &mut &heard[..];
    assert!(Greeting::take(rest).unwrap().is_some() && rest.is_empty());
}

#[test]
fn a_revoked_node_loses_its_links_and_can_neither_call_nor_be_called() {
    let dir = tempdir().unwrap();
    let [stolen, own] = ["node-1", "node-2"].map(|name| certified(dir.path(), name, Kind::Node));
    let (mut thief, mut node) = pair(stolen, own.clone());
    assert!(gets_through(&mut thief, &mut node));

    assert!(tls::revoke(dir.path(), "node-1").unwrap());
    assert!(own.reload().unwrap());
    both_until(&mut thief, &mut node, |thief, _| !thief.heard.down.is_empty());
    node.heard = Heard::default();
    assert!(!gets_through(&mut thief, &mut node));
    assert!(!gets_through(&mut node, &mut thief));
}

#[test]
fn a_client_completes_no_handshake_with_a_revoked_node() {
    let dir = tempdir().unwrap();
    let mut thief = Node::with(1, limits(), Some(certified(dir.path(), "node-1", Kind::Node)));
    tls::revoke(dir.path(), "node-1").unwrap();
    let config = certified(dir.path(), "admin", Kind::Admin).client_config();
    let session = ClientConnection::new(config, Tls::server_name()).unwrap();
    let mut stream = StreamOwned::new(session, TcpStream::connect(thief.address).unwrap());
    let client = thread::spawn(move || stream.write_all(b"a secret"));
    thief.until(|_| client.is_finished());
    assert!(client.join().unwrap().unwrap_err().to_string().contains("Revoked"));
}

#[test]
fn a_revocation_holds_though_the_holders_file_is_missing_or_an_old_list_returns() {
    let dir = tempdir().unwrap();
    let files = issue(dir.path(), "node-1", Kind::Node);
    let (tls, old) =
        (Tls::load(files.clone()).unwrap(), std::fs::read(&files.authorities).unwrap());
    std::fs::remove_file(&files.identity).unwrap();
    tls::revoke(dir.path(), "shop").unwrap();
    assert!(tls.reload().is_err());
    assert!(tls.revoked().contains("shop") && tls.revoked().in_file().list().unwrap().count == 1);

    std::fs::write(&files.authorities, old).unwrap();
    issue(dir.path(), "node-1", Kind::Node);
    assert!(tls.reload().unwrap());
    assert!(tls.revoked().contains("shop") && tls.revoked().in_file().list().unwrap().count == 0);
}

#[test]
fn a_file_that_comes_to_be_refused_ends_no_revocation_and_may_still_add_one() {
    let dir = tempdir().unwrap();
    let files = issue(dir.path(), "node-1", Kind::Node);
    let authority = std::fs::read_to_string(&files.authorities).unwrap();
    std::fs::write(&files.authorities, format!("{authority}revoked: shop")).unwrap();
    let tls = Tls::load(files.clone()).unwrap();

    let joined = format!("{authority}revoked: shop{authority}revoked: depot");
    std::fs::write(&files.authorities, joined).unwrap();
    let line = authority.lines().count() as u32 + 1;
    assert!(tls.reload().unwrap_err().to_string().contains(&format!("line {line} has a PEM")));
    assert!(tls.revoked().contains("shop") && tls.revoked().contains("depot"));
    assert_eq!(tls.revoked().in_file(), RevokedNames::RefusedAt(line));
    assert!(matches!(Tls::load(files), Err(TlsError::BadLine(..))));
    assert!(matches!(tls::revoke(dir.path(), "other"), Err(TlsError::BadLine(..))));
}

#[test]
fn an_unusual_name_is_revoked_by_a_line_that_is_understood() {
    let dir = tempdir().unwrap();
    Authority::open_or_create(dir.path()).unwrap();
    for name in ["web 3", "zürich:1", "Doe, J Q", "a,b", "#1", "shop.", "x.pem"] {
        assert!(tls::revoke(dir.path(), name).unwrap());
        assert!(tls::revoked_in(dir.path()).unwrap().contains(name));
    }
}

#[test]
fn a_revocation_leaves_the_list_with_its_owner() {
    use std::os::unix::fs::{MetadataExt, chown};
    let dir = tempdir().unwrap();
    let list = issue(dir.path(), "node-1", Kind::Node).authorities;
    // Only root can give a file away. Anybody else revokes in a file of their own.
    _ = chown(&list, Some(4321), Some(4322));
    let access = || list.metadata().map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
    let before = access();
    tls::revoke(dir.path(), "shop").unwrap();
    assert_eq!(access(), before);
}

#[test]
fn a_revoked_name_is_neither_loaded_nor_issued_nor_renewed() {
    let dir = tempdir().unwrap();
    for name in ["admin", "former"] {
        issue(dir.path(), name, Kind::Admin);
    }
    assert_eq!([(); 2].map(|()| tls::revoke(dir.path(), "former").unwrap()), [true, false]);
    let loaded = Tls::load(TlsFiles::in_folder(dir.path(), "former"));
    assert!(matches!(loaded, Err(TlsError::Revoked(_))));
    let authority = Authority::open(dir.path()).unwrap();
    let holder = |name: &str| Holder { name: name.into(), kind: Kind::Admin };
    assert!(matches!(authority.issue(&holder("former"), DAY), Err(TlsError::Revoked(_))));
    assert_eq!(authority.holders().unwrap(), [holder("admin")]);
    assert!(matches!(tls::revoke(dir.path(), "one\ntwo"), Err(TlsError::BadName(_))));
}

#[test]
fn names_that_are_revoked_at_the_same_time_are_all_kept() {
    let dir = tempdir().unwrap();
    Authority::open_or_create(dir.path()).unwrap();
    let folder = dir.path();
    thread::scope(|scope| {
        for number in 0..8 {
            scope.spawn(move || tls::revoke(folder, &format!("shop-{number}")).unwrap());
        }
    });
    assert_eq!(tls::revoked_in(folder).unwrap().len(), 8);
}

#[test]
fn a_link_outlasts_its_certificate_but_not_its_authority() {
    let (old, new) = (tempdir().unwrap(), tempdir().unwrap());
    let own = certified(old.path(), "node-2", Kind::Node);
    let holder = Holder { name: "node-1".into(), kind: Kind::Node };
    let brief =
        Authority::open(old.path()).unwrap().issue(&holder, Duration::from_secs(5)).unwrap();
    let (mut caller, mut node) = pair(Tls::load(brief.clone()).unwrap(), own.clone());
    assert!(gets_through(&mut caller, &mut node));

    eventually(|| {
        thread::sleep(Duration::from_millis(50));
        Tls::load(brief.clone()).is_err()
    });
    let renewed = issue(new.path(), "node-2", Kind::Node);
    let [of_old, of_new] = [&brief, &renewed].map(|it| std::fs::read(&it.authorities).unwrap());
    std::fs::copy(renewed.identity, old.path().join("node-2.pem")).unwrap();
    for (authorities, stays) in [([&of_old[..], &of_new].concat(), true), (of_new, false)] {
        std::fs::write(&brief.authorities, authorities).unwrap();
        assert!(own.reload().unwrap());
        node.heard = Heard::default();
        assert_eq!(gets_through(&mut caller, &mut node), stays);
    }
}

#[test]
fn grants_count_though_the_nodes_own_file_is_damaged_and_never_against_their_own_holder() {
    let dir = tempdir().unwrap();
    let files = issue(dir.path(), "node-1", Kind::Node);
    let node = Tls::load(files.clone()).unwrap();
    let shop = |grant| Holder { name: "shop".into(), kind: Kind::Client(grant) };
    let (wide, narrow) = (shop(Grant::All), shop(Grant::Only(["kept".into()].into())));
    let before = node.rules_version();

    std::fs::write(&files.identity, "rubbish").unwrap();
    assert!(tls::record_grant(dir.path(), &narrow, true).unwrap());
    assert!(node.reload().is_err());
    assert_ne!(node.rules_version(), before);
    // A holder's own ca.pem may be older than the nodes', and lack a later grant.
    Tls::load(issue(dir.path(), "shop", wide.kind)).unwrap();
}
