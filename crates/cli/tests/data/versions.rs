//! What a later release has written is refused by name, and left as it is.

use std::fs;
use std::path::{Path, PathBuf};

use gridlog_storage::frame::{self, Salt};
use gridlog_transport::handshake::{Greeting, WIRE_VERSION};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::ledger::Writers;
use crate::site::{Site, eventually, small};

/// The same file, with a sound preamble that names version 99.
fn from_the_future(file: &[u8]) -> Vec<u8> {
    let (fields, rest) = frame::split(Salt::default(), file).unwrap();
    let mut bytes = Vec::new();
    let fields = [&fields[..8], &99u32.to_le_bytes(), &fields[12..]].concat();
    frame::append(Salt::default(), &mut bytes, |payload| payload.extend(fields));
    [&bytes, rest].concat()
}

/// The last file in `folder` whose name begins so.
fn find(folder: &Path, prefix: &str) -> PathBuf {
    let names = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name());
    let name = names.filter(|name| name.to_string_lossy().starts_with(prefix)).max();
    folder.join(name.unwrap_or_else(|| panic!("{} has no {prefix}", folder.display())))
}

#[tokio::test]
async fn a_node_refuses_each_kind_of_file_of_an_unknown_version() {
    let mut site = Site::new(&small()).await;
    let name = site.nodes.names().remove(0);
    let data = site.nodes.data_dir(&name);
    let writers = Writers::start(&site.files).await;
    eventually("a compaction", || data.join("replica/base").exists()).await;
    writers.stop().await;
    // With the usual floor, nothing more is compacted, so this write stays in the journal.
    let mut config = site.nodes.config().clone();
    config.tuning.journal_floor_kib = None;
    config.save(site.nodes.config_path()).unwrap();
    site.nodes.stop(&name);
    site.recover().await;
    site.files.mkdir("/last").await.unwrap();
    site.check_replicas_agree().await;
    site.nodes.stop_all();

    let (votes, replica) = (data.join("votes"), data.join("replica"));
    let kinds =
        [(&data, "identity"), (&data, "genesis"), (&data, "membership"), (&votes, "segment-")];
    let checkpoint = ["machine", "base", "pack-", "journal-"].map(|prefix| (&replica, prefix));
    for path in kinds.into_iter().chain(checkpoint).map(|(folder, prefix)| find(folder, prefix)) {
        let sound = fs::read(&path).unwrap();
        fs::write(&path, from_the_future(&sound)).unwrap();
        site.refuses(&format!("node --name {name} --data {}", data.display()), "version 99");
        assert!(fs::read(&path).unwrap() == from_the_future(&sound), "{path:?} was changed");
        fs::write(&path, sound).unwrap();
    }

    let later = config.to_toml().replace("\nversion = 1\n", "\nversion = 99\nnovelty = true\n");
    fs::write(site.nodes.config_path(), later).unwrap();
    site.refuses("status", "format version 99");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn both_ends_of_a_connection_refuse_an_unknown_wire_version() {
    let mut site = Site::new(&small()).await;
    let mut later = Vec::new();
    Greeting::client(None, None).append(&mut later);
    let ours = later[..10].to_vec();
    later[8..10].copy_from_slice(&(WIRE_VERSION + 1).to_le_bytes());

    // The node says which version it speaks, and hangs up.
    let members: Vec<_> = site.nodes.membership().nodes.values().cloned().collect();
    let (mut socket, mut reply) = (TcpStream::connect(&members[0].address).await.unwrap(), vec![]);
    socket.write_all(&later).await.unwrap();
    socket.read_to_end(&mut reply).await.unwrap();
    assert!(reply.starts_with(&ours));

    site.nodes.kill_all();
    for member in members {
        let (listener, later) = (TcpListener::bind(member.address).await.unwrap(), later.clone());
        tokio::spawn(async move {
            while let Ok((mut socket, _)) = listener.accept().await {
                _ = socket.write_all(&later).await;
                _ = socket.read_to_end(&mut Vec::new()).await;
            }
        });
    }
    site.refuses("ls / --timeout 1", &format!("wire version {}", WIRE_VERSION + 1));
}
