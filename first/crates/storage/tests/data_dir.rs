//! A data folder is used only by the node that it belongs to.

use std::fs;

use gridlog_protocol::{ClusterId, Grid, Membership, Placement};
use gridlog_storage::data_dir::Refusal;
use gridlog_storage::{DataDir, Identity};

fn identity(cluster: u64, node: &str) -> Identity {
    Identity { cluster: ClusterId(cluster), node: node.into() }
}

#[test]
fn a_folder_is_locked_while_it_is_open() {
    let root = tempfile::tempdir().unwrap();
    let (path, me) = (root.path().join("not/yet/there"), identity(1, "a"));
    let first = DataDir::open(&path, &me).unwrap();
    assert!(matches!(DataDir::open(&path, &me).unwrap_err().reason, Refusal::Locked));
    drop(first);
    DataDir::open(&path, &me).unwrap();
}

#[test]
fn a_folder_of_another_node_or_cluster_is_refused_and_left_alone() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path();
    DataDir::format(path, &identity(1, "a")).unwrap();
    let refusal = |identity| DataDir::open(path, &identity).unwrap_err().reason;
    assert!(matches!(refusal(identity(2, "a")), Refusal::OtherCluster { .. }));
    assert!(matches!(refusal(identity(1, "b")), Refusal::OtherNode { .. }));
    let again = DataDir::format(path, &identity(1, "a")).unwrap_err();
    assert!(matches!(again.reason, Refusal::AlreadyFormatted));
    DataDir::open(path, &identity(1, "a")).unwrap();
}

#[test]
fn a_folder_of_other_files_is_refused_and_left_alone() {
    let root = tempfile::tempdir().unwrap();
    fs::write(root.path().join("thesis.tex"), "years of work").unwrap();
    let error = DataDir::open(root.path(), &identity(1, "a")).unwrap_err();
    assert!(error.to_string().contains("thesis.tex"));
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
}

#[test]
fn a_cached_membership_comes_back_unless_it_is_damaged() {
    let root = tempfile::tempdir().unwrap();
    let dir = DataDir::open(root.path(), &identity(1, "a")).unwrap();
    assert_eq!(dir.cached_membership().unwrap(), None);
    let membership = Membership {
        epoch: Default::default(),
        since: Default::default(),
        nodes: Default::default(),
        next_id: Default::default(),
        grid: Grid::new(Vec::new(), 1),
        placement: Placement::even(3),
        plain: false,
    };
    dir.cache_membership(&membership).unwrap();
    assert_eq!(dir.cached_membership().unwrap(), Some(membership));
    fs::write(root.path().join("membership"), "rubbish").unwrap();
    assert_eq!(dir.cached_membership().unwrap(), None);
}
