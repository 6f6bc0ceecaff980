//! Settings that differ from node to node, and from one start to the next.
//!
//! None of these may change a result, and the oracles compare every replica and every replay with
//! all the others. The structs are written out in full on purpose: a new setting does not compile
//! until it is varied here too.

use std::time::Duration;

use gridlog_protocol::{ClusterSettings, Cost, Setting, Settings};
use gridlog_replica::{ReadLimits, Tuning};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use strum::VariantArray;

use crate::env::{Env, PATIENCE};
use crate::scenario::pick;

/// So little that a shard is soon out of memory.
pub const TINY_STATE_LIMIT_BYTES: u64 = 2_000;
/// A lane answers one read a round, defers a few more and refuses the rest.
const TINY_READ_LIMITS: ReadLimits = ReadLimits { answer_bytes: 1, queue_bytes: 32 << 10 };

/// What a node or a client reads from its configuration at this start.
pub fn draw_settings(env: &mut Env) -> Settings {
    let (usual, rng) = (env.scenario.settings.clone(), &mut env.rng);
    if !env.scenario.mixes_settings {
        return usual;
    }
    let other_limit = pick(rng, [TINY_STATE_LIMIT_BYTES, 20_000, u64::MAX]);
    Settings {
        cores: f32::INFINITY,
        tempo: usual.tempo,
        patience: draw_patience(rng),
        messages_per_second: pick(rng, [500, 2_000, 20_000]),
        short_path: rng.random_bool(0.8) && usual.short_path,
        // Only the worlds that play a large cluster have too many nodes for any value.
        fan_out: if usual.fan_out == 0 { pick(rng, [0, 0, 0, usize::MAX]) } else { usual.fan_out },
        // With the smallest, grants are so low that a simulated client's few requests are held.
        quantum: Cost::from_nanos(pick(rng, [1_000, 100_000, 1_000_000])),
        trim_slack: pick(rng, [usual.trim_slack, usual.trim_slack, Duration::ZERO, PATIENCE * 200]),
        // No disk is rolled back in a scenario in which some node may trust its own.
        trust_disks: usual.trust_disks && rng.random_bool(0.8),
        state_limit_bytes: if rng.random_bool(0.1) { other_limit } else { usual.state_limit_bytes },
        answer_window_bytes: pick(rng, [16, 512 << 10]),
        is_disk_trusted: false,
        is_only_copy: false,
        is_folder_copied: false,
    }
}

/// Mostly near the default, and now and then so far from it that two nodes differ 25 times.
fn draw_patience(rng: &mut SmallRng) -> Duration {
    match rng.random_bool(0.2) {
        true => pick(rng, [PATIENCE / 5, PATIENCE * 5]),
        false => pick(rng, [PATIENCE / 2, PATIENCE, PATIENCE, PATIENCE * 2]),
    }
}

/// The sizes that a replica runs with until it next stops.
pub fn draw_tuning(env: &mut Env) -> Tuning {
    let (scenario, rng) = (&env.scenario, &mut env.rng);
    let (tiny, large) = (Tuning { reads: TINY_READ_LIMITS, ..Tuning::tiny() }, Tuning::default());
    let mut usual = if rng.random_bool(scenario.tiny_share) { tiny } else { large };
    // A run is too short for a rest between two searches for damage.
    usual.scrub_rest_steps = 0;
    usual.busy_partition_bytes = usual.journal_floor_bytes / 8;
    usual.backlog_bytes = scenario.backlog_bytes.unwrap_or(usual.backlog_bytes);
    if let Some(most) = scenario.feed_bytes {
        usual.feed_bytes = rng.random_range(most / 2..=most);
    }
    if !scenario.mixes_settings {
        return usual;
    }
    let mut any = || pick(rng, [usual, usual, usual, tiny, large]);
    Tuning {
        journal_floor_bytes: any().journal_floor_bytes,
        outlasts_archiver_outages: usual.outlasts_archiver_outages,
        quick_replay_bytes: large.quick_replay_bytes,
        busy_partition_bytes: usual.busy_partition_bytes,
        segment_bytes: any().segment_bytes,
        backlog_bytes: any().backlog_bytes,
        reserve_bytes: any().reserve_bytes,
        large_partition_bytes: any().large_partition_bytes,
        page_bytes: any().page_bytes,
        load_threads: any().load_threads,
        load_cores: 0,
        give_way: || {},
        chunk_bytes: any().chunk_bytes,
        migration_chunk_bytes: any().migration_chunk_bytes,
        pending_backlog_bytes: any().pending_backlog_bytes,
        feed_page_cost: any().feed_page_cost,
        reads: any().reads,
        resident_bytes: || 0,
        feed_bytes: usual.feed_bytes,
        scrub_bytes: usual.scrub_bytes,
        scrub_rest_steps: usual.scrub_rest_steps,
        state_limit_bytes: pick(rng, [TINY_STATE_LIMIT_BYTES, u64::MAX]),
        // Only the threaded executor has a clock, and so a use for these two.
        checkpoint_bytes_per_second: usual.checkpoint_bytes_per_second,
        reply_wait: usual.reply_wait,
    }
}

/// Changes one of the settings in the log, most often to a value so low that it matters.
pub fn change_logged(settings: &mut ClusterSettings, rng: &mut SmallRng) {
    let setting = *Setting::VARIANTS.choose(rng).expect("there are settings");
    let (least, most) = setting.describe().allowed.into_inner();
    let initial = ClusterSettings::INITIAL.get(setting);
    settings.set(setting, pick(rng, [least, least, most.min(least * 3), initial, most]));
}
