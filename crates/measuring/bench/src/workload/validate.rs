//! The limits on a workload's settings.

use std::fmt::Display;
use std::ops::RangeInclusive;

use gridlog_metadata::api::{MAX_NAME_BYTES, MAX_PAGE_ENTRIES, MAX_PATH_BYTES};

use super::{Shape, Workload};
use crate::namespace::{MAX_FILES, MIN_NAME_BYTES, PARTS_BESIDE_ANCESTORS};
use crate::traffic::MIN_VALUE_BYTES;

const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const SKEW: RangeInclusive<f64> = 0.0..=3.0;
pub(super) const HOUR_MS: u64 = 3_600_000;

/// A setting that cannot work, and what to do about it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Invalid(String);

pub(super) fn within<T: PartialOrd + Display>(
    setting: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), Invalid> {
    let (least, most) = (range.start(), range.end());
    require(range.contains(&value), format!("{setting} is {value}; set it from {least} to {most}"))
}

pub(super) fn require(holds: bool, otherwise: impl Into<String>) -> Result<(), Invalid> {
    if holds { Ok(()) } else { Err(Invalid(otherwise.into())) }
}

impl Workload {
    pub fn validate(&self) -> Result<(), Invalid> {
        self.validate_clients()?;
        if let Some(keys) = &self.keys {
            within("keys.count", keys.count, 1..=MAX_FILES)?;
            within("keys.skew", keys.skew, SKEW)?;
            within("keys.value_bytes", keys.value_bytes, MIN_VALUE_BYTES..=128 << 10)?;
            return within("keys.reads", keys.reads, SHARE);
        }
        self.namespace.validate()?;
        self.validate_mix()?;
        self.validate_scenarios()?;
        self.validate_operations()
    }

    fn validate_clients(&self) -> Result<(), Invalid> {
        let clients = &self.clients;
        within("clients.connections", clients.connections, 1..=1_000_000)?;
        within("clients.sessions", clients.sessions, 0..=1_000_000)?;
        within("clients.in_flight", clients.in_flight, 1..=1024)?;
        within("clients.requests_per_packet", clients.requests_per_packet, 1..=1024)?;
        within("clients.timeout_ms", clients.timeout_ms, 100..=60_000)?;
        if let Some(bursts) = self.bursts {
            within("bursts.every_ms", bursts.every_ms, 2..=HOUR_MS)?;
            within("bursts.lasts_ms", bursts.lasts_ms, 1..=bursts.every_ms - 1)?;
            within("bursts.factor", bursts.factor, 1.0..=1000.0)?;
        }
        Ok(())
    }

    fn validate_mix(&self) -> Result<(), Invalid> {
        let mix = &self.mix;
        mix.shares()
            .iter()
            .try_for_each(|&share| within("a share in [mix]", share, 0.0..=100.0))?;
        let total: f64 = mix.shares().iter().sum();
        require(
            (total - 100.0).abs() < 0.01,
            format!("the shares in [mix] add up to {total:.2}; make them add up to 100"),
        )?;
        require(
            mix.delete <= mix.create,
            "mix.delete is above mix.create, but a run deletes only what it made; lower it",
        )
    }

    fn validate_operations(&self) -> Result<(), Invalid> {
        let Workload { popularity, reads, renames, leases, .. } = self;
        within("popularity.volumes", popularity.volumes, SKEW)?;
        within("popularity.directories", popularity.directories, SKEW)?;
        within("popularity.files", popularity.files, SKEW)?;
        within("reads.missing", reads.missing, SHARE)?;
        within("reads.own", reads.own, 0.0..=1.0 - reads.missing)?;
        within("reads.page_entries", reads.page_entries, 1..=MAX_PAGE_ENTRIES)?;
        within("renames.across_directories", renames.across_directories, SHARE)?;
        let rest = 1.0 - renames.across_directories;
        within("renames.across_volumes", renames.across_volumes, 0.0..=rest)?;
        within("renames.of_directories", renames.of_directories, SHARE)?;
        within("leases.ttl_ms", leases.ttl_ms, 1..=HOUR_MS)?;
        within("leases.step_ms", leases.step_ms, 0..=leases.ttl_ms)?;
        within("leases.contended", leases.contended, SHARE)
    }
}

impl Shape {
    fn validate(&self) -> Result<(), Invalid> {
        within("namespace.volumes", self.volumes, 1..=1_000_000)?;
        within("namespace.files (or --files)", self.files, self.volumes.into()..=MAX_FILES)?;
        within(
            "namespace.layout_bytes",
            self.layout_bytes as usize,
            0..=gridlog_metadata::api::MAX_DATA_BYTES,
        )?;
        within("namespace.volume_skew", self.volume_skew, SKEW)?;
        within("namespace.directory_skew", self.directory_skew, SKEW)?;
        within("namespace.mean_directory_files", self.mean_directory_files, 1..=MAX_FILES)?;

        let [shallowest, deepest] = self.depth;
        within("the first of namespace.depth", shallowest, PARTS_BESIDE_ANCESTORS..=64)?;
        within("the second of namespace.depth", deepest, shallowest..=64)?;
        let levels = shallowest - PARTS_BESIDE_ANCESTORS;
        within("at this depth, namespace.nested_quotas", self.nested_quotas, 0..=levels)?;

        let [shortest, longest] = self.name_bytes;
        let limit = MAX_NAME_BYTES as u32;
        within("the first of namespace.name_bytes", shortest, MIN_NAME_BYTES..=limit)?;
        within("the second of namespace.name_bytes", longest, shortest..=limit)?;
        within("namespace.shared_prefix_bytes", self.shared_prefix_bytes, 0..=limit - longest)?;

        // A run may put one more directory above a file.
        let path = (deepest + 1) * (1 + longest + self.shared_prefix_bytes);
        require(
            path as usize <= MAX_PATH_BYTES,
            format!(
                "paths could reach {path} bytes, and the limit is {MAX_PATH_BYTES}; \
                 lower namespace.depth or namespace.name_bytes"
            ),
        )
    }
}
