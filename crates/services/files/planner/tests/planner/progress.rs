//! States that the planner must get out of, with its usual limits.

use gridlog_metadata::api::{
    MAX_HOLDERS, MAX_RANGES_PER_DIRECTORY, MAX_REHOMED_DIRECTORIES, MAX_SPLIT_DIRECTORIES,
};
use gridlog_planner::{Boundaries, Limits, Outline, run, split_at};
use gridlog_protocol::ShardId;
use tokio::time::{sleep, timeout};

use crate::SECOND;
use crate::layouts::long_name;
use crate::world::World;

/// Whether `is_done` holds within a minute, while the planner runs and `busy` volumes keep it at work.
async fn gets_there(world: &World, busy: &[String], is_done: impl Fn() -> bool) -> bool {
    let digest = world.checked_digest();
    let wait = async {
        while !is_done() {
            sleep(SECOND).await;
        }
    };
    let got_there = tokio::select! {
        biased;
        waited = timeout(60 * SECOND, wait) => waited.is_ok(),
        () = world.keep_busy(busy) => unreachable!(),
        () = run(world) => unreachable!(),
    };
    assert_eq!(world.checked_digest(), digest);
    got_there
}

async fn assert_is_relieved(world: &World, busy: &[String]) {
    let is_full = || world.shards.borrow().values().any(|it| it.stopped != Default::default());
    assert!(is_full(), "nothing is stopped to begin with");
    assert!(gets_there(world, busy, || !is_full()).await, "{:?}", world.shards);
}

/// Leaves `/v` with this many more split directories, a hundred for each rename.
fn publish_deep(world: &World, rows: usize, files: usize) {
    for job in 0..rows.div_ceil(100) {
        let target = format!("/v/jobs/{job}{}", "/d".repeat(98));
        world.mkdirs(&target);
        world.fill(&format!("/staging/{job}"), files);
        world.publish(&format!("/staging/{job}"), &format!("{target}/out"));
    }
}

/// Gives `/v` this many partitions on shard 0, which hold nothing.
fn add_empty_holders(world: &World, count: usize) {
    world.mkdirs("/v/queue");
    for (number, to) in world.unused_on(0).take(count).enumerate() {
        assert!(world.transfer("/v/queue", &format!("{number:04}"), None, to));
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_volume_with_hundreds_of_split_directories_spreads() {
    let world = World::with_shards(0, 3);
    world.fill("/v/data/files", 20_000);
    publish_deep(&world, 300, 10);
    world.pin("/v", 0);
    world.limit_to(0, 0.96);
    assert_is_relieved(&world, &[]).await;
}

#[tokio::test(start_paused = true)]
async fn a_destination_that_dies_during_a_relief_does_not_hold_up_the_next() {
    let world = World::with_shards(0, 3);
    world.fill("/v/data", 40_000);
    world.pin("/v", 0);
    world.limit_to(0, 0.96);
    let kill_the_destination = async {
        // The holder appears with the first transfer, and this sees it before the next.
        let destination = loop {
            let mut shards = world.holders("/v").into_iter().map(|it| world.shard_of(it));
            match shards.find(|&it| it != ShardId(0)) {
                Some(shard) => break shard,
                None => sleep(SECOND / 1000).await,
            }
        };
        world.dead.set(Some(destination));
    };
    tokio::join!(biased; kill_the_destination, assert_is_relieved(&world, &[]));
    assert!(world.shards.borrow().values().all(|it| it.state_bytes > 0), "{:?}", world.shards);
}

#[tokio::test(start_paused = true)]
async fn a_volume_spreads_beside_a_shard_that_has_only_a_pinned_volume() {
    let world = World::with_shards(0, 3);
    world.close_last_shard();
    world.fill("/v/data", 20_000);
    world.fill("/other", 1000);
    world.mkdirs("/small");
    [("/v", 0), ("/other", 1), ("/small", 2)].into_iter().for_each(|(it, to)| world.pin(it, to));
    world.limit_to(0, 0.96);
    assert_is_relieved(&world, &[]).await;
    assert!(world.holders("/v").iter().all(|&it| world.shard_of(it) != ShardId(2)));
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_has_only_a_pinned_volume_takes_what_no_other_has_room_for() {
    for holders in [1, MAX_HOLDERS] {
        let world = World::with_shards(0, 2);
        world.close_last_shard();
        world.fill("/v/data", 20_000);
        add_empty_holders(&world, holders - 1);
        world.fill("/small", 10);
        world.pin("/small", 1);
        world.limit_to(0, 0.96);
        assert_is_relieved(&world, &[]).await;
        assert!(world.holders("/small").iter().all(|&it| world.shard_of(it) == ShardId(1)));
    }
}

#[tokio::test(start_paused = true)]
async fn imports_and_operators_place_nothing_on_a_shard_that_has_only_a_pinned_volume() {
    let world = World::with_shards(0, 3);
    world.close_last_shard();
    ["/v/d", "/small"].into_iter().for_each(|path| world.mkdirs(path));
    world.fill("/other", 100);
    [("/v", 0), ("/other", 1), ("/small", 2)].into_iter().for_each(|(it, to)| world.pin(it, to));
    let sample = (0..1000).map(|number| long_name("/v/d", number)).collect();
    let outline = Outline { directory: "/v/d".into(), entries: 20_000_000, sample };
    Boundaries::plan(&world, [outline]).await.unwrap()[0].declare(&world).await.unwrap();
    split_at(&world, "/v", "z").await.unwrap();
    let holders = world.holders("/v");
    assert!(holders.len() > 5 && holders.iter().all(|&it| world.shard_of(it) != ShardId(2)));
}

#[tokio::test(start_paused = true)]
async fn an_import_gets_pieces_for_every_lane_once_its_size_needs_over_sixteen() {
    for (entries, is_few) in [(20_000_000, true), (100_000_000, false)] {
        let world = World::with_shards(0, 12);
        world.mkdirs("/v/d");
        let sample = (0..1000).map(|number| long_name("/v/d", number)).collect();
        let outline = Outline { directory: "/v/d".into(), entries, sample };
        Boundaries::plan(&world, [outline]).await.unwrap()[0].declare(&world).await.unwrap();
        assert_eq!(world.holders("/v").len(), if is_few { 16 } else { 12 * 2 * 3 });
    }
}

#[tokio::test(start_paused = true)]
async fn what_renames_have_split_is_merged_on_a_crowded_shard_and_even_on_a_full_one() {
    for (shards, fill) in [(1, 0.7), (2, 0.7), (1, 0.97)] {
        let world = World::with_shards(0, shards);
        world.fill("/v/data", 5000);
        (0..20).for_each(|other| world.fill(&format!("/other{other}"), 1000));
        (0..20).for_each(|other| world.pin(&format!("/other{other}"), 0));
        world.mkdirs("/staging");
        [("/v", 0), ("/staging", shards - 1)].into_iter().for_each(|(it, to)| world.pin(it, to));
        publish_deep(&world, 300, 20);
        world.limit_to(0, fill);
        assert!(gets_there(&world, &[], || world.routes("/v").is_empty()).await, "at {fill}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_directory_with_thousands_of_split_directories_can_leave_a_crowded_shard() {
    for fill in [0.76, 0.79, 0.82] {
        let world = World::with_shards(0, 2);
        (0..40).for_each(|other| world.fill(&format!("/other{other}"), 1000));
        (0..40).for_each(|other| world.pin(&format!("/other{other}"), 0));
        ["/staging", "/w"].into_iter().for_each(|path| world.mkdirs(path));
        [("/v", 0), ("/staging", 1), ("/w", 1)].into_iter().for_each(|(it, to)| world.pin(it, to));
        publish_deep(&world, MAX_REHOMED_DIRECTORIES as usize + 100, 20);
        world.limit_to(0, fill);
        assert!(!world.publish("/v/jobs", "/w/jobs"));
        let has_few = || world.routes("/v").len() <= MAX_REHOMED_DIRECTORIES as usize;
        assert!(gets_there(&world, &[], has_few).await, "at {fill}");
        assert!(world.publish("/v/jobs", "/w/jobs"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_volume_with_a_full_table_and_too_large_a_partition_is_both_cut_and_merged() {
    let world = World::with_shards(0, 3);
    world.fill("/v/old/archive", 100_000);
    publish_deep(&world, MAX_SPLIT_DIRECTORIES as usize, 1);
    assert_eq!(world.routes("/v").len(), MAX_SPLIT_DIRECTORIES as usize);
    world.pin("/v", 0);
    world.limit_to(0, 0.55);
    let is_mended = || world.routes("/v").len() < 10 && world.holders("/v").len() > 1;
    assert!(gets_there(&world, &[], is_mended).await);
}

#[tokio::test(start_paused = true)]
async fn a_cut_that_is_always_refused_holds_up_no_merge_and_stays_reported() {
    let world = World::with_shards(0, 2);
    let broken = world.unused_on(0).next().unwrap();
    world.mkdirs("/v/old");
    assert!(world.transfer("/v/old", "", None, broken));
    world.fill("/v/old", 5000);
    publish_deep(&world, 100, 1);
    world.broken.borrow_mut().insert(broken);
    world.limit_to(0, 0.5);
    let failures = || world.status.borrow().failing.first().map_or(0, |it| it.failures);
    let is_mended = || !world.routes("/v").contains_key("/v/jobs") && failures() > 3;
    assert!(gets_there(&world, &[], is_mended).await);
}

#[tokio::test(start_paused = true)]
async fn a_volume_with_all_the_holders_that_it_may_have_still_spreads() {
    for holders in [Limits::USUAL.most_holders, MAX_HOLDERS] {
        let world = World::with_shards(0, 3);
        world.pin("/v", 0);
        world.fill("/v/new", 30_000);
        add_empty_holders(&world, holders - 1);
        world.limit_to(0, 0.96);
        assert_is_relieved(&world, &[]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_directory_that_nears_its_limit_on_ranges_loses_the_empty_ones() {
    let world = World::with_shards(0, 2);
    world.mkdirs("/v/queue");
    let holders = Vec::from_iter(world.unused_on(0).take(2));
    for number in 1..MAX_RANGES_PER_DIRECTORY {
        assert!(world.transfer("/v/queue", &format!("{number:04}"), None, holders[number % 2]));
    }
    world.fill("/v/queue/1000", 1000);
    assert!(gets_there(&world, &[], || world.routes("/v")["/v/queue"].len() <= 3).await);
}

#[tokio::test(start_paused = true)]
async fn shards_are_evened_out_while_other_volumes_keep_needing_merges() {
    let world = World::with_shards(0, 2);
    world.pin("/v", 0);
    for (part, to) in world.unused_on(0).take(10).enumerate() {
        assert!(world.transfer("/v", &part.to_string(), None, to));
        world.fill(&format!("/v/{part}"), 2000);
    }
    let busy = world.busy_volumes(8);
    busy.iter().for_each(|volume| world.pin(volume, 1));
    let grow = async {
        sleep(15 * SECOND).await;
        world.limit_to(0, 0.78);
        std::future::pending().await
    };
    let is_even = || (0.01..=0.6).contains(&world.shards.borrow()[&ShardId(0)].fill());
    let evened =
        tokio::select! { biased; it = grow => it, it = gets_there(&world, &busy, is_even) => it };
    assert!(evened, "{:?}", world.shards);
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_is_full_of_small_volumes_is_relieved() {
    let world = World::with_shards(0, 2);
    for volume in (0..40).map(|number| format!("/small{number}")) {
        world.fill(&volume, 500);
        world.pin(&volume, 0);
    }
    world.limit_to(0, 2.8);
    world.shards.borrow_mut().get_mut(&ShardId(1)).unwrap().limit_bytes *= 4;
    assert_is_relieved(&world, &[]).await;
}

#[tokio::test(start_paused = true)]
async fn a_volume_is_merged_however_many_with_earlier_names_are_busy() {
    let world = World::with_shards(0, 2);
    let busy = world.busy_volumes(24);
    world.mkdirs("/zoo/job");
    let has_split = std::cell::Cell::new(false);
    let split_later = async {
        sleep(25 * SECOND).await;
        has_split.set(world.split_path("/zoo/job"));
        std::future::pending().await
    };
    let merged = gets_there(&world, &busy, || has_split.get() && world.routes("/zoo").is_empty());
    assert!(tokio::select! { biased; it = split_later => it, it = merged => it });
}

#[tokio::test(start_paused = true)]
async fn entries_that_no_path_reaches_keep_no_other_volume_on_a_full_shard() {
    let world = World::with_shards(0, 2);
    let deep = |top: &str| top.to_owned() + &format!("/{}", "n".repeat(255)).repeat(10);
    world.fill(&deep("/v/a"), 4000);
    world.mkdirs(&deep("/v/b"));
    assert!(world.split_path(&deep("/v/a")) && world.publish("/v/a", &(deep("/v/b") + "/a")));
    world.pin("/v", 0);
    for volume in (0..20).map(|number| format!("/small{number}")) {
        world.fill(&volume, 750);
        world.pin(&volume, 0);
    }
    world.limit_to(0, 0.96);
    assert!(gets_there(&world, &[], || world.shards.borrow()[&ShardId(0)].fill() <= 0.8).await);
}
