use super::*;
use crate::wire::catch_up::{FileId, FileInfo};
use crate::{ClientId, PartitionId, Seq, Slot, Tag};

const TAG: Tag = Tag(1);
const PARTITION: PartitionId = PartitionId(0);
/// A request is the name of its volume.
const BY_NAME: Gate =
    |volumes, _, bytes| volumes.is_none_or(|all| all.iter().any(|it| it.as_bytes() == bytes));

fn reads(query: &[u8]) -> [Request<'_>; 2] {
    let partitions = [PARTITION, PartitionId(1)].into_iter().collect();
    [
        Request::Read { tag: TAG, partition: PARTITION, query },
        Request::ReadMany { tag: TAG, partitions, query },
    ]
}

fn writes(command: &[u8]) -> Vec<Request<'_>> {
    let (tag, client, seq, floor) = (TAG, ClientId(1), Seq(1), Seq(0));
    let write = |route| Request::Write { tag, client, seq, floor, route, width: 1, command };
    vec![write(Route::One(PARTITION)), write(Route::two(PARTITION, PartitionId(1)))]
}

fn about_sessions() -> Vec<Request<'static>> {
    let (tag, client, floor) = (TAG, ClientId(1), Seq(0));
    vec![
        Request::OpenProvisionalSession { tag },
        Request::ConfirmSession { tag, client },
        Request::CloseSession { tag, client },
        Request::Renew { client, floor },
    ]
}

fn orders_of_a_backup() -> Vec<Admin> {
    let file = FileInfo { id: FileId::Manifest, slot: Slot(1), bytes: 1, hash: 1 };
    vec![
        Admin::Status,
        Admin::BackupPlaces(None),
        Admin::BackupPlaces(Some("place".into())),
        Admin::BackupFinished("place".into()),
        Admin::AskReplica(Question::Checkpoint),
        Admin::AskReplica(Question::Chunk { file, offset: 0 }),
        Admin::AskReplica(Question::After(Slot(1))),
        Admin::AskReplica(Question::Follow { archive: 1, stored: Slot(1), after: None }),
        Admin::AskReplica(Question::Hold { snapshots: true }),
    ]
}

fn other_orders() -> Vec<Admin> {
    let slot = Slot(1);
    vec![
        Admin::Vouch,
        Admin::VouchForOnlyCopy,
        Admin::VouchNeverReplaced,
        Admin::Samples(PARTITION),
        Admin::Greet(Vec::new()),
        Admin::Audit,
        Admin::AuditTrail,
        Admin::HasAddress(Vec::new()),
        Admin::AskReplica(Question::Spoiled),
        Admin::AskReplica(Question::DespiteDivergence),
        Admin::AskReplica(Question::Between { after: slot, through: slot }),
        Admin::AskReplica(Question::QuickestAfter(slot)),
        Admin::AskReplica(Question::Rebuild { after: slot, saved: slot }),
        Admin::AskReplica(Question::RetainedCheckpoint { kept_after: slot }),
    ]
}

fn given<'a>(orders: Vec<Admin>) -> impl Iterator<Item = Request<'a>> {
    orders.into_iter().map(|order| Request::Admin { tag: TAG, order })
}

#[track_caller]
fn assert_all<'a>(rights: &Rights, requests: impl IntoIterator<Item = Request<'a>>, permit: bool) {
    for request in requests {
        assert_eq!(rights.permit(&request, BY_NAME), permit, "{rights:?}: {request:?}");
    }
}

#[test]
fn a_read_only_key_reads_its_volumes_and_does_nothing_else() {
    let own = Rights::ReadOnly(Some(Arc::new(["own".into()].into())));
    let all = Rights::ReadOnly(None);
    assert_all(&own, reads(b"other"), false);
    assert_all(&all, reads(b"other"), true);
    assert_all(&Rights::AllVolumes, writes(b"own"), true);
    for rights in [&own, &all] {
        assert_all(rights, reads(b"own"), true);
        assert_all(rights, about_sessions(), true);
        assert_all(rights, writes(b"own"), false);
        assert_all(rights, given(orders_of_a_backup()).chain(given(other_orders())), false);
        assert_all(rights, [Request::ActFor { principal: Principal(1) }], false);
    }
}

#[test]
fn a_backup_key_copies_replicas_and_does_nothing_else() {
    let (rights, now) = (&Rights::Backup, feed::Question::Now.encode());
    let [read_now, logged_read_now] = reads(&now);
    assert_all(rights, given(orders_of_a_backup()).chain([read_now]), true);
    assert_all(rights, given(other_orders()).chain([logged_read_now]), false);
    assert_all(rights, about_sessions(), false);
    assert_all(rights, writes(&now).into_iter().chain(writes(b"own")).chain(reads(b"own")), false);
    assert_all(rights, [Request::ActFor { principal: Principal(1) }], false);
}
