//! Worlds with a splitting tree whose volumes have floors, and whose clients revive what has died.

use gridlog_check::history::OwnedOp;
use gridlog_metadata::api::{Collection, Fields, Guard, Kind, Op, volume_of};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::TreeScenario;
use crate::env::Env;
use crate::machine;
use crate::oracle::Violation;
use crate::scenario::pick;
use crate::world::{Run, World};

/// Runs the world that `seed` stands for. With `trace`, it prints every event.
pub fn simulate_revived_files(seed: u64, trace: bool) -> Result<Run, Violation> {
    // A run that panicked on this thread may have left some.
    machine::take_witnessed();
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut scenario = super::draw(&mut rng);
    scenario.tree = scenario.tree.map(|it| TreeScenario { revives: true, is_tenant: false, ..it });
    World::new(Env::new(scenario, rng, trace)).run_to_end()
}

/// Half of the time: a floor, a death, or the revival of a row that may be young, due or already taken.
pub fn next(env: &mut Env) -> Option<OwnedOp> {
    let TreeScenario { revives, group, .. } = env.tree();
    if !revives || env.rng.random() {
        return None;
    }
    let (tree, rng) = (&*env.oracle.tree_mut(), &mut env.rng);
    let (sketch, volume) = (&tree.sketch, *group.volumes[..2].choose(rng)?);
    if !sketch.collecting_volumes().iter().any(|it| it == volume) || rng.random_bool(0.05) {
        let floor_s = pick(rng, [1, 1, 2, 600]);
        let collection = Some(Collection::WithFloor { has_overwrites: true, floor_s });
        return Some(Op::CollectSet { path: volume, collection }.into());
    }
    let all = |kind| {
        let is_meant =
            move |it: &(&str, Kind)| it.1 == kind && volume_of(it.0) == volume_of(volume);
        sketch.paths().filter(is_meant).map(|(path, _)| path)
    };
    let row = tree.rows(volume).into_iter().choose(rng);
    let Some((row, dead)) = row.filter(|_| rng.random_bool(0.6)) else {
        let (path, data) = (all(Kind::File).choose(rng)?, &rng.random::<[u8; 4]>()[..]);
        let (guard, fields) = (Guard::default(), Fields { data: Some(data), ..Fields::default() });
        return Some(match rng.random_bool(0.3) {
            true => Op::RemoveAll { path, guard, is_permanent: true }.into(),
            false => Op::Update { path, fields, guard }.into(),
        });
    };
    let fields =
        Fields { data: Some(&dead.details.data), size: Some(dead.size), ..Fields::default() };
    let (path, if_version) = if dead.is_overwrite {
        let mut found = all(Kind::File).filter_map(|path| Some((path, sketch.stat(path, 0).ok()?)));
        let (path, file) = found.find(|(_, file)| file.id == row.id)?;
        (path.into(), Some(file.version))
    } else {
        (
            format!("{}/{}", all(Kind::Directory).choose(rng)?, pick(rng, ["a", "b1", "m", "zz"])),
            None,
        )
    };
    Some(Op::Revive { path: &path, row, fields, if_version }.into())
}
