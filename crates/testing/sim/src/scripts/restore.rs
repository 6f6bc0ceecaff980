//! Restores a backup with the production code, starts a cluster of another shape on the disks, and
//! reads every partition from it.

use std::collections::BTreeMap;

use futures_util::FutureExt;
use gridlog_backup::Replay;
use gridlog_client::Reader;
use gridlog_protocol::access::Credentials;
use gridlog_protocol::{Generation, PartitionId, codec};
use gridlog_replica::Recipients;
use gridlog_storage::{Fs, MemFs};
use indicatif::ProgressBar;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Backup, Io, Script, ScriptKind};
use crate::connections::CLUSTER;
use crate::driver::Caller;
use crate::env::Env;
use crate::machine::{self, Event, Reading, Tip, TreeEvent};
use crate::oracle::{Verdict, Violation, require};
use crate::scenario::Scenario;
use crate::world::World;

/// `old` is the world that the backup was taken in, after its end. The restored cluster must hold
/// exactly the commands of the slots up to the backup's. A transaction that was undecided at that
/// slot must have been aborted on all its participants.
pub fn check_restore(backup: &Backup, old: &mut Env) -> Verdict {
    let (slot, log) = (backup.manifest.slot, &old.oracle.log);
    require!(Backup, slot <= log.end(), "a backup is of slot {slot}, which was never chosen");
    let (last, acknowledged) = (log.last_position_at(slot), backup.acknowledged);
    require!(Backup, acknowledged <= last, "a backup ends at {last}, before {acknowledged}");

    let mut rng = SmallRng::seed_from_u64(old.rng.random());
    let scenario = Scenario::restored(slot, log.membership_at(slot), &mut rng);
    let (tree, guest) = (old.scenario.tree, old.scenario.guest.clone());
    let mut env = old.successor(Scenario { tree, guest, ..scenario }, rng);
    let reader = match &old.oracle.tree {
        // Its client writes too, so each restored cluster has a history of its own.
        Some(tree) => {
            (env.oracle.tree, env.oracle.history) = (Some(tree.restored_at(last)), <_>::default());
            ScriptKind::TreeCaller.start(0, &mut env)
        }
        None if env.scenario.guest.is_some() => ScriptKind::GuestCaller.start(0, &mut env),
        None => {
            let expected = env.oracle.history.tips_at(last);
            let caller = Caller::Direct(Credentials::UNAUTHENTICATED);
            Box::new(Script::new(0, caller, move |io| read_back(io, expected), &mut env))
        }
    };
    let mut world = World::new(env);
    world.actors.push(reader);
    world.provision();
    let aborts = fill_disks(backup, &mut world)?;
    old.count("restores_with_aborts", (aborts > 0).into());
    let mut env = world.settle().map_err(|Violation { promise, detail }| Violation {
        promise,
        detail: format!("after a restore at slot {slot}: {detail}"),
    })?;
    old.oracle.history = std::mem::take(&mut env.oracle.history);
    old.absorb(&env.fingerprint.to_le_bytes());
    old.count("backups_restored", 1);
    Ok(())
}

/// Returns how many aborts the restore has made.
fn fill_disks(
    Backup { place, manifest, config, .. }: &Backup,
    world: &mut World,
) -> Result<usize, Violation> {
    let first = world.env.scenario.first.clone();
    let folders = first.nodes.iter().filter_map(|(id, member)| {
        Some((member.shard?, world.nodes[id].disk.fs.folder("replica").expect("a new disk works")))
    });
    let recipients =
        Recipients::new(CLUSTER, first.clone(), Generation(1), folders.collect(), MemFs::new());
    let (lanes, progress) = (world.env.rng.random_range(1..=2), &ProgressBar::hidden());
    let restored = async {
        gridlog_backup::verify(place, manifest, progress).await?;
        let replay = Replay { place, manifest, old: config, lanes, progress };
        (world.env.scenario.machine_kind().restore)(replay, recipients).await
    };
    let outcome = restored.now_or_never().expect("memory never makes it wait");
    // The replay has threads of its own, so this one has seen only some of what ran. It has seen
    // the aborts, which the oracle must not be told of: the old cluster may have committed them.
    let events = machine::take_witnessed();
    let steps = events.iter().filter(|it| !matches!(it, Event::Tree(TreeEvent::Changed { .. })));
    let aborts = steps.rev().take_while(|it| matches!(it, Event::Aborted { .. })).count();
    // A replay is one more replica, and may be the first to load a checkpoint that is wrong.
    let differs = matches!(outcome, Err(gridlog_backup::Error::OtherState { .. }));
    require!(
        Agreement,
        !differs,
        "a replay of the backup of slot {} has another state",
        manifest.slot
    );
    require!(Backup, outcome.is_ok(), "the backup of slot {}: {outcome:?}", manifest.slot);
    Ok(aborts)
}

async fn read_back(io: Io, expected: BTreeMap<PartitionId, Tip>) -> Verdict {
    for (partition, tip) in expected {
        let answer = loop {
            if let Ok(answer) = io.read(partition, &[]).await {
                break answer;
            }
        };
        let found = codec::decode::<Reading>(&answer).ok().map(|it| (it.tip, it.undecided));
        require!(
            Backup,
            found == Some((tip, 0)),
            "partition {partition} is at {found:?}, not {tip:?}"
        );
    }
    Ok(())
}
