//! A data folder is used only by the node that it belongs to.

use std::fs;

use gridlog_protocol::{
    ClusterId, GenesisHash, Grid, LogFormat, MachineId, Membership, Placement, ShardId,
};
use gridlog_storage::data_dir::Refusal;
use gridlog_storage::frame::{BadFrame, Format};
use gridlog_storage::{DataDir, Identity};

fn identity(cluster: u64, node: &str) -> Identity {
    Identity {
        cluster: ClusterId(cluster),
        machine: MachineId::constant("ledger", 1),
        node: node.into(),
    }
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
    for machine in [MachineId::constant("kv", 1), MachineId::constant("ledger", 2)] {
        let said = refusal(Identity { machine, ..identity(1, "a") }).to_string();
        assert!(said.contains(&format!("ledger@1, not {machine}")), "{said}");
    }
    let again = DataDir::format(path, &identity(1, "a")).unwrap_err();
    assert!(matches!(again.reason, Refusal::AlreadyFormatted));
    DataDir::open(path, &identity(1, "a")).unwrap();
}

#[test]
fn a_folder_of_the_previous_release_is_refused_with_advice_and_left_alone() {
    let (root, me) = (tempfile::tempdir().unwrap(), identity(1, "a"));
    let old = Format { kind: *b"identity", version: 2 }.encode(&me);
    fs::write(root.path().join("identity"), &old).unwrap();
    for enter in [DataDir::open, DataDir::format] {
        let said = enter(root.path(), &me).unwrap_err().to_string();
        assert!(said.contains("back up the cluster with that release, and restore"), "{said}");
    }
    assert!(DataDir::is_claimed(root.path()));
    assert_eq!(fs::read(root.path().join("identity")).unwrap(), old);
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
}

#[test]
fn a_folder_of_a_later_format_is_refused_with_advice_and_left_alone() {
    let (root, me) = (tempfile::tempdir().unwrap(), identity(1, "a"));
    let later = Format { kind: *b"identity", version: 9 }.encode(&me);
    for name in IDENTITY_FILES {
        fs::write(root.path().join(name), &later).unwrap();
        let said = DataDir::open(root.path(), &me).unwrap_err().to_string();
        assert!(
            said.contains("a later release of gridlog wrote it, in format version 9"),
            "{said}"
        );
        assert_eq!(fs::read(root.path().join(name)).unwrap(), later);
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
        fs::remove_file(root.path().join(name)).unwrap();
    }
}

#[test]
fn a_folder_of_another_draft_is_refused_with_advice_and_left_alone() {
    let (root, me) = (tempfile::tempdir().unwrap(), identity(1, "a"));
    DataDir::open(root.path(), &me).unwrap().raise_format(LogFormat::V7).unwrap();
    DataDir::open(root.path(), &me).unwrap();
    for (version, draft) in [(6, 0), (603, 3), (799, 99)] {
        let other = Format { kind: *b"identity", version }.encode(&me);
        IDENTITY_FILES.iter().for_each(|name| fs::write(root.path().join(name), &other).unwrap());
        let said = DataDir::open(root.path(), &me).unwrap_err().to_string();
        assert!(said.contains(&format!("draft of its log format: draft {draft},")), "{said}");
        assert!(IDENTITY_FILES.iter().all(|it| fs::read(root.path().join(it)).unwrap() == other));
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 2);
    }
}

/// The files that say whose a folder is. An unreadable page reads as a garbled one.
const IDENTITY_FILES: [&str; 2] = ["identity", "copy-of-identity"];

#[test]
fn a_folder_of_format_3_is_taken_over_and_then_refused_by_its_program() {
    let (root, me) = (tempfile::tempdir().unwrap(), identity(1, "a"));
    let former = Format { kind: *b"identity", version: 3 };
    let (old, paths) = (former.encode(&me), IDENTITY_FILES.map(|name| root.path().join(name)));
    // A crash may have replaced one file without the other.
    for stale in [&paths[..], &paths[..1], &paths[1..]] {
        stale.iter().for_each(|path| fs::write(path, &old).unwrap());
        assert_eq!(DataDir::owner(root.path()).as_ref(), Some(&me));
        let other = DataDir::open(root.path(), &identity(1, "b")).unwrap_err();
        assert!(matches!(other.reason, Refusal::OtherNode { .. }), "{other}");
        assert!(stale.iter().all(|path| fs::read(path).unwrap() == old));
        DataDir::open(root.path(), &me).unwrap();
        for path in &paths {
            let read = former.decode::<Identity>(&fs::read(path).unwrap());
            assert!(matches!(read, Err(BadFrame::UnknownVersion { .. })), "{read:?}");
        }
    }
}

#[test]
fn a_damaged_identity_is_mended_from_its_copy_by_the_owner_alone() {
    let (root, me) = (tempfile::tempdir().unwrap(), identity(1, "a"));
    DataDir::format(root.path(), &me).unwrap();
    let sound = fs::read(root.path().join("identity")).unwrap();
    let flipped = (0..sound.len()).map(|at| {
        let mut bytes = sound.clone();
        bytes[at] ^= 1;
        bytes
    });
    for damaged in flipped.chain([Vec::new(), vec![0; sound.len()]]) {
        for path in IDENTITY_FILES.map(|name| root.path().join(name)) {
            fs::write(&path, &damaged).unwrap();
            assert_eq!(DataDir::owner(root.path()).as_ref(), Some(&me));
            let other = DataDir::open(root.path(), &identity(1, "b")).unwrap_err();
            assert!(matches!(other.reason, Refusal::OtherNode { .. }), "{other}");
            let again = DataDir::format(root.path(), &me).unwrap_err();
            assert!(matches!(again.reason, Refusal::AlreadyFormatted), "{again}");
            assert_eq!(fs::read(&path).unwrap(), damaged);
            DataDir::open(root.path(), &me).unwrap();
            assert_eq!(fs::read(&path).unwrap(), sound);
        }
    }
}

#[test]
fn a_missing_identity_is_mended_from_its_copy_by_the_owner_alone() {
    let (root, me) = (tempfile::tempdir().unwrap(), identity(1, "a"));
    DataDir::format(root.path(), &me).unwrap();
    for path in IDENTITY_FILES.map(|name| root.path().join(name)) {
        fs::remove_file(&path).unwrap();
        assert!(DataDir::is_claimed(root.path()));
        let other = DataDir::open(root.path(), &identity(1, "b")).unwrap_err();
        assert!(matches!(other.reason, Refusal::OtherNode { .. }), "{other}");
        let again = DataDir::format(root.path(), &me).unwrap_err();
        assert!(matches!(again.reason, Refusal::AlreadyFormatted), "{again}");
        assert!(!path.exists());
        DataDir::open(root.path(), &me).unwrap();
        assert!(path.exists());
    }
}

#[test]
fn a_folder_with_no_sound_identity_is_refused_and_left_alone() {
    let (root, me) = (tempfile::tempdir().unwrap(), identity(1, "a"));
    DataDir::format(root.path(), &me).unwrap();
    let paths = IDENTITY_FILES.map(|name| root.path().join(name));
    paths.iter().for_each(|path| fs::write(path, "rubbish").unwrap());
    let error = DataDir::open(root.path(), &me).unwrap_err();
    assert!(matches!(error.reason, Refusal::BadIdentity(_)), "{error}");
    assert!(paths.iter().all(|path| fs::read(path).unwrap() == b"rubbish"));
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
        format: LogFormat::LATEST,
        log: None,
        epoch: Default::default(),
        since: Default::default(),
        nodes: Default::default(),
        next_id: Default::default(),
        grid: Grid::new(Vec::new(), 1),
        next_shard: ShardId(3),
        placement: Placement::even(3),
        plain: false,
        settings: Default::default(),
        former_names: Default::default(),
        aliases: Default::default(),
        flags: Default::default(),
        moved: Default::default(),
        copies: None,
        healing: Default::default(),
    };
    // A new folder is marked in the same step, as `raise_format` would mark it.
    let other = tempfile::tempdir().unwrap();
    DataDir::open(other.path(), &identity(1, "a"))
        .unwrap()
        .raise_format(membership.format)
        .unwrap();
    dir.cache_membership_and_genesis(&membership, GenesisHash(1)).unwrap();
    for name in IDENTITY_FILES {
        let [marked, raised] = [&root, &other].map(|it| fs::read(it.path().join(name)).unwrap());
        assert_eq!(marked, raised);
    }
    dir.cache_membership(&membership).unwrap();
    assert_eq!(dir.cached_membership().unwrap(), Some(membership));
    fs::write(root.path().join("membership"), "rubbish").unwrap();
    assert_eq!(dir.cached_membership().unwrap(), None);
}

#[test]
fn a_second_revert_keeps_the_votes_that_the_first_set_aside() {
    let root = tempfile::tempdir().unwrap();
    for name in ["first", "second"] {
        std::fs::create_dir_all(root.path().join("votes").join(name)).unwrap();
        gridlog_storage::reverted::set_aside(root.path()).unwrap();
    }
    let names = ["reverted-votes/first", "reverted-votes/reverted-votes/second", "votes"];
    assert_eq!(names.map(|name| root.path().join(name).exists()), [true, true, false]);
}
