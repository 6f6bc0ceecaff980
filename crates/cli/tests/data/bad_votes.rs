//! An acceptor that meets a bad sector while it runs stays up.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use gridlog_cluster::Layout;
use gridlog_protocol::Role;
use gridlog_protocol::grid::Standing;
use rustix::process::{Pid, Signal, kill_process};

use crate::site::{GRIDLOG, Site, eventually};

/// A segment's first commit begins no earlier than this.
const HEAD_BYTES: u64 = 16 << 10;

/// There is one acceptor, so that a replica can ask no other. It then has nobody to catch up from.
async fn with_one_acceptor() -> (Site, String) {
    let grid = Some("1x1".parse().unwrap());
    let layout = Layout { grid, replicas: Some(2), lanes: Some(1), ..Layout::default() };
    let dir = tempfile::tempdir().unwrap();
    let site = Site::start(dir, &layout, |tuning| tuning.trim_slack_s = 3600).await;
    let acceptor = site.nodes.names_with(Role::Acceptor).remove(0);
    (site, acceptor)
}

/// Returns a replica that is down and has missed some votes. The caller must then restart the acceptor,
/// which would otherwise send those from memory whenever its disk happens to be slow.
async fn leave_a_replica_behind(site: &mut Site) -> String {
    let behind = site.replicas(0).remove(0);
    site.nodes.kill(&behind);
    site.files.mkdir("/missed").await.unwrap();
    // The first is now known to be committed, so the next election does not vote on it again.
    site.files.mkdir("/missed/too").await.unwrap();
    behind
}

fn ask_for_a_damaged_vote(site: &mut Site, acceptor: &str, behind: &str) {
    for entry in fs::read_dir(site.nodes.data_dir(acceptor).join("votes")).unwrap().flatten() {
        // A segment that is trimmed may be recycled meanwhile.
        if entry.file_name().to_string_lossy().starts_with("segment-")
            && let Ok(file) = File::options().write(true).open(entry.path())
        {
            let bytes = file.metadata().unwrap().len() - HEAD_BYTES;
            file.write_all_at(&vec![0; bytes as usize], HEAD_BYTES).unwrap();
        }
    }
    site.nodes.start(behind).unwrap();
}

async fn wait_for_standing(site: &Site, standing: Standing) {
    site.wait_for(&format!("the acceptor's standing to be {standing}"), |survey| {
        let mut acceptors = survey.up().filter_map(|(.., status)| status.acceptor.as_ref());
        acceptors.any(|it| it.standing == standing).then_some(())
    })
    .await;
}

/// A node that the test has started itself, and that logs nothing.
struct OwnNode(Child);

impl OwnNode {
    async fn in_place_of(site: &mut Site, name: &str, program: &Path, stderr: Stdio) -> OwnNode {
        site.nodes.kill(name);
        let mut command = Command::new(program);
        command.args(["node", "--log", "off", "--name", name]).stderr(stderr);
        command.arg("--config").arg(site.nodes.config_path());
        let node = OwnNode(command.arg("--data").arg(site.nodes.data_dir(name)).spawn().unwrap());
        wait_for_standing(site, Standing::Voter).await;
        node
    }
}

impl Drop for OwnNode {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

#[tokio::test]
async fn an_acceptor_that_is_asked_for_a_damaged_vote_stays_up_and_stops_voting() {
    let (mut site, acceptor) = with_one_acceptor().await;
    let behind = leave_a_replica_behind(&mut site).await;
    site.nodes.kill(&acceptor);
    site.nodes.start(&acceptor).unwrap();
    wait_for_standing(&site, Standing::Voter).await;
    ask_for_a_damaged_vote(&mut site, &acceptor, &behind);
    wait_for_standing(&site, Standing::Lost).await;
    assert_eq!(site.nodes.reap(), []);
}

#[tokio::test]
async fn a_node_starts_again_although_its_program_has_been_deleted() {
    let (mut site, acceptor) = with_one_acceptor().await;
    let behind = leave_a_replica_behind(&mut site).await;
    let folder = tempfile::tempdir_in(Path::new(GRIDLOG).parent().unwrap()).unwrap();
    let program = folder.path().join("gridlog");
    fs::hard_link(GRIDLOG, &program).unwrap();
    let _node = OwnNode::in_place_of(&mut site, &acceptor, &program, Stdio::inherit()).await;
    fs::remove_file(program).unwrap();
    ask_for_a_damaged_vote(&mut site, &acceptor, &behind);
    wait_for_standing(&site, Standing::Lost).await;
}

/// A full pipe holds the node up when it reports the damage, between its end and its next start.
#[tokio::test]
async fn a_node_that_is_told_to_stop_while_it_closes_does_not_start_again() {
    let (mut site, acceptor) = with_one_acceptor().await;
    let behind = leave_a_replica_behind(&mut site).await;
    let (mut reader, mut writer) = io::pipe().unwrap();
    let stderr = writer.try_clone().unwrap().into();
    let mut node = OwnNode::in_place_of(&mut site, &acceptor, GRIDLOG.as_ref(), stderr).await;
    thread::spawn(move || writer.write_all(&vec![0; 2 << 20]));
    ask_for_a_damaged_vote(&mut site, &acceptor, &behind);
    let members = site.nodes.membership().clone();
    let address = &members.nodes[&members.id_of(&acceptor).unwrap()].address;
    eventually("the node to close", || TcpStream::connect(address).is_err()).await;

    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    // Nothing shows when the signal has been noticed. The node would exit by itself after 4 s.
    tokio::time::sleep(Duration::from_secs(3)).await;
    thread::spawn(move || io::copy(&mut reader, &mut io::sink()));
    eventually("the node to exit", || node.0.try_wait().unwrap().is_some()).await;
}
