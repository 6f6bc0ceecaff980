//! The planner and its moves, against real partitions of the namespace.

mod at_rest;
mod layouts;
mod memory;
mod progress;
mod world;

use std::time::Duration;

use gridlog_machine::StateMachine;
use gridlog_metadata::api::{Op, Reply, decode_reply, partition_of};
use gridlog_planner::{run, split_at};
use gridlog_protocol::wire::load::{Sample, SampleKind};
use gridlog_protocol::{AutoSplit, codec};
use rand::prelude::*;
use tokio::time::{sleep, timeout};

use self::world::{VOLUME, World};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

fn mkdir(world: &World, path: &str) {
    world.execute(Op::Mkdir { path, mode: None, owner: None });
}

fn create(world: &World, path: &str) {
    world.execute(Op::Create { path, size: Some(1), mode: None, owner: None });
}

fn rename(world: &World, from: &str, to: &str) {
    world.execute(Op::Rename { from, to, replace: true, token: None, to_token: None });
}

/// Makes, renames and deletes a few names at a few depths, for ever.
async fn churn(world: &World) {
    let path = || {
        let rng = &mut *world.rng.borrow_mut();
        let names = (0..rng.random_range(1..=4)).map(|_| format!("/{}", rng.random_range(0..4)));
        VOLUME.to_owned() + &names.collect::<String>()
    };
    for step in 0.. {
        sleep(Duration::from_millis(3)).await;
        match step % 8 {
            0..3 => mkdir(world, &path()),
            3..5 => create(world, &format!("{}/file-{step:0100}", path())),
            5 => world.execute(Op::Delete { path: &path(), if_version: None, token: None }),
            _ => rename(world, &path(), &path()),
        }
    }
}

/// Runs a planner that is stopped at a random point, again and again. Returns after `lives`.
async fn crashing_planner(world: &World, lives: u32) {
    for _ in 0..lives {
        let life = Duration::from_millis(world.rng.borrow_mut().random_range(100..1500));
        _ = timeout(life, run(world)).await;
        world.assert_holds_the_true_tree();
    }
}

#[tokio::test(start_paused = true)]
async fn two_planners_that_keep_crashing_under_churn_leave_a_tree_that_the_next_one_tidies() {
    for seed in 0..6 {
        let world = World::new(seed);
        world.set(AutoSplit::Stress);
        world.loss.set(0.02);
        tokio::select! {
            biased;
            () = churn(&world) => {}
            _ = async { tokio::join!(crashing_planner(&world, 10), crashing_planner(&world, 10)) } => {}
        }
        assert!(!world.table().is_empty(), "nothing was split");

        world.set(AutoSplit::On);
        _ = timeout(HOUR + 60 * SECOND, run(&world)).await;
        world.assert_holds_the_true_tree();
        assert_eq!(world.table(), [], "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn under_tiny_limits_even_an_idle_volume_is_split_and_merged_until_that_is_paused() {
    let world = World::new(1);
    _ = timeout(SECOND, churn(&world)).await;
    world.set(AutoSplit::Stress);
    let counts = || world.status.borrow().counts;
    let watch = async {
        for _ in 0..5 {
            let before = counts();
            sleep(5 * SECOND).await;
            let after = counts();
            assert!(after.splits > before.splits && after.merges > before.merges, "{after:?}");
        }
        world.set(AutoSplit::Paused);
        sleep(3 * SECOND).await;
        let (before, table) = (counts(), world.table());
        sleep(2 * HOUR).await;
        assert_eq!((counts(), world.table()), (before, table));
    };
    tokio::select! { biased; () = watch => {}, () = run(&world) => {} }
    world.assert_holds_the_true_tree();
}

#[tokio::test(start_paused = true)]
async fn an_operators_split_moves_subtrees_of_any_size_and_leaves_only_its_own_boundary() {
    let world = World::new(2);
    for directory in ["/v/d", "/v/d/a", "/v/d/n", "/v/d/n/deep", "/v/d/n/deep/er", "/v/d/z"] {
        mkdir(&world, directory);
        (0..3000).for_each(|file| create(&world, &format!("{directory}/x{file:0200}")));
    }
    let owner = split_at(&world, "/v/d", "m").await.unwrap();
    let starts = |starts: &[&str]| starts.iter().map(|&start| start.to_owned()).collect();
    assert_eq!(world.table(), [("/v".into(), starts(&[""])), ("/v/d".into(), starts(&["", "m"]))]);
    let placement = world.membership.borrow().placement.clone();
    assert_ne!(placement.shard_of(owner), placement.shard_of(partition_of(VOLUME)));
    assert_eq!(split_at(&world, "/v/d", "m").await, Ok(owner));
    world.assert_holds_the_true_tree();
}

#[tokio::test(start_paused = true)]
async fn the_table_levels_off_under_a_hundred_renames_a_second_that_split_their_directories() {
    let world = World::new(3);
    ["/v/in", "/v/out"].into_iter().for_each(|path| mkdir(&world, path));
    split_at(&world, VOLUME, "out").await.unwrap();
    let publish = async {
        let mut sizes = Vec::new();
        for number in 0..6000 {
            let from = format!("/v/in/{number}");
            mkdir(&world, &from);
            create(&world, &format!("{from}/file"));
            world.split_down_to(&from);
            rename(&world, &from, &format!("/v/out/{number}"));
            sizes.extend((number % 100 == 0).then(|| world.table().len()));
            sleep(Duration::from_millis(10)).await;
        }
        sizes
    };
    let sizes =
        tokio::select! { biased; sizes = publish => sizes, () = run(&world) => unreachable!() };
    assert!(sizes.iter().all(|&size| size < 1000), "{sizes:?}");
    assert_eq!(world.table()[0], (VOLUME.into(), vec!["".into(), "out".into()]));
    world.assert_holds_the_true_tree();
}

#[tokio::test(start_paused = true)]
async fn moves_that_keep_failing_are_reported_until_one_succeeds_or_none_is_tried() {
    let world = World::new(0);
    (0..40).for_each(|file| create(&world, &format!("{VOLUME}/file-{file}")));
    let failures = || world.status.borrow().failing.first().map_or(0, |it| it.failures);
    let fail_for_a_while = async || {
        // Half of the loss is before a write takes effect, so at this much none ever does.
        world.loss.set(2.0);
        sleep(10 * SECOND).await;
        assert!(failures() > 3, "{:?}", world.status);
        assert_eq!(world.status.borrow().failing[0].path, VOLUME);
    };
    let script = async {
        world.set(AutoSplit::Stress);
        fail_for_a_while().await;
        world.loss.set(0.0);
        sleep(5 * SECOND).await;
        assert_eq!(failures(), 0);

        fail_for_a_while().await;
        world.set(AutoSplit::Paused);
        sleep(60 * SECOND).await;
        assert_eq!(failures(), 0);
    };
    tokio::select! {
        () = run(&world) => unreachable!(),
        () = script => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_cut_for_load_has_many_transfers_in_flight_only_while_its_source_is_overloaded() {
    for (load, backlog, expected, pieces) in [
        (0.4, Duration::ZERO, 2..=4, 5),
        (0.4, SECOND, 6..=24, 5),
        (1.0, Duration::ZERO, 6..=24, 11),
    ] {
        let world = World::new(3);
        for file in 0..40_000 {
            let path = &format!("/v/{file:0200}");
            create(&world, path);
            let (partition, request) =
                (partition_of(VOLUME), codec::encode(&Op::Stat { path }).into());
            let sample = Sample { partition, kind: SampleKind::Read, request };
            world.samples.borrow_mut().extend((file % 100 == 0).then_some(sample));
        }
        world.load.set(load);
        world.backlog.set(backlog);
        _ = timeout(2 * SECOND + SECOND / 2, run(&world)).await;
        assert!(
            expected.contains(&world.most_writes_at_once.get()),
            "{:?}",
            world.most_writes_at_once
        );
        assert_eq!(world.table()[0].1.len(), pieces);
        world.assert_holds_the_true_tree();
    }
}

#[tokio::test(start_paused = true)]
async fn a_hot_directory_moves_without_its_neighbours_and_is_not_merged_back() {
    for (name, end) in
        [("5-hot".into(), "5-hot\u{1}".into()), ("5".repeat(254) + ".", "5".repeat(254) + "0")]
    {
        let (world, hot) = (World::new(3), format!("/v/{name}"));
        mkdir(&world, &hot);
        for file in 0..400 {
            let path = &if file % 4 == 0 { format!("{hot}/only") } else { format!("/v/{file}") };
            create(&world, path);
            let (partition, request) =
                (partition_of(VOLUME), codec::encode(&Op::Stat { path }).into());
            world.samples.borrow_mut().push(Sample { partition, kind: SampleKind::Read, request });
        }
        world.load.set(0.4);
        let relieve = async {
            sleep(2 * SECOND + SECOND / 2).await;
            world.load.set(0.1);
            world.samples.borrow_mut().retain(|it| !it.request.ends_with(b"/only"));
        };
        _ = tokio::join!(timeout(60 * SECOND, run(&world)), relieve);
        assert_eq!(world.table()[0].1, ["", &name, &end]);
        world.assert_holds_the_true_tree();
    }
}

#[tokio::test(start_paused = true)]
async fn a_cut_for_load_moves_most_of_the_load_with_the_first_third_of_its_transfers() {
    let (world, home) = (World::new(3), partition_of(VOLUME));
    let path = |file: u32| format!("/v/{file:0200}");
    (0..200_000).for_each(|file| create(&world, &path(file)));
    // No file is hot enough to be cut out alone.
    let stats = (0..400).map(|it| codec::encode(&Op::Stat { path: &path(it / 20 * 9_900 + it) }));
    let samples =
        stats.map(|it| Sample { partition: home, kind: SampleKind::Read, request: it.into() });
    world.samples.replace(samples.collect());
    world.load.set(0.4);
    let left_at_home = || {
        let is_here = |it: &&Sample| {
            matches!(decode_reply(&world.query(home, &it.request)), Ok(Reply::Ok(_)))
        };
        world.samples.borrow().iter().filter(is_here).count()
    };
    let watch = async {
        let bytes = || world.partitions.borrow()[&home].size_bytes();
        let whole = bytes();
        while bytes() > whole * 3 / 4 {
            sleep(Duration::from_millis(1)).await;
        }
        left_at_home()
    };
    let left = tokio::select! { left = watch => left, () = run(&world) => unreachable!() };
    assert!(left <= 200, "{left} of 400 samples");
}
