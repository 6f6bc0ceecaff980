//! An acceptor that meets a bad sector while it runs stays up.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use gridlog_cluster::Layout;
use gridlog_protocol::Role;
use gridlog_protocol::grid::Standing;

use crate::site::Site;

/// A segment's first commit begins no earlier than this.
const HEAD_BYTES: u64 = 16 << 10;

/// There is one acceptor, so that the replica can ask no other. It then has nobody to catch up from.
#[tokio::test]
async fn an_acceptor_that_is_asked_for_a_damaged_vote_stays_up_and_stops_voting() {
    let grid = Some("1x1".parse().unwrap());
    let layout = Layout { grid, replicas: Some(2), lanes: Some(1), ..Layout::default() };
    let dir = tempfile::tempdir().unwrap();
    let mut site = Site::start(dir, &layout, |tuning| tuning.trim_slack_s = 3600).await;
    let (acceptor, behind) =
        (site.nodes.names_with(Role::Acceptor).remove(0), site.replicas(0).remove(0));
    site.nodes.kill(&behind);
    site.files.mkdir("/missed").await.unwrap();

    for entry in fs::read_dir(site.nodes.data_dir(&acceptor).join("votes")).unwrap().flatten() {
        // A segment that is trimmed may be recycled meanwhile.
        if entry.file_name().to_string_lossy().starts_with("segment-")
            && let Ok(file) = File::options().write(true).open(entry.path())
        {
            let bytes = file.metadata().unwrap().len() - HEAD_BYTES;
            file.write_all_at(&vec![0; bytes as usize], HEAD_BYTES).unwrap();
        }
    }
    site.nodes.start(&behind).unwrap();
    site.wait_for("the acceptor to know of the damage", |survey| {
        let mut acceptors = survey.up().filter_map(|(.., status)| status.acceptor.as_ref());
        acceptors.any(|it| it.standing == Standing::Lost).then_some(())
    })
    .await;
    assert_eq!(site.nodes.reap(), []);
}
