//! A layout for a wanted rate and size, from what small virtual machines were measured to do.
//!
//! `docs/sizing.md` has the measurements.

use crate::zones::LEAST_ZONES;
use crate::{Layout, Shape};

pub(crate) const WRITE_SHARE: f64 = 0.23;
/// Frontends send each request in a packet of its own, and packets run out before CPU does.
const REQUESTS_PER_BATCHER: f64 = 50_000.0;
/// The batchers have room for the clients of this many hosts whose sidecars are down.
const SIDECARS_DOWN: f64 = 2.0;
const WRITES_PER_PROXY: f64 = 150_000.0;
/// The leader uses the proxies that stall least, so spares shorten the tail as well as stand by.
const PROXIES_PER_SPARE: u16 = 4;
/// Every read asks every column, so more columns than the writes need only add packets.
const WRITES_PER_COLUMN: f64 = 450_000.0;
const WRITES_PER_SHARD: f64 = 100_000.0;
/// What fits a replica with 32 GiB of memory. Each flush of a batcher costs packets for every shard,
/// so a few large shards are quicker than many small ones.
const FILES_PER_SHARD: f64 = 200e6;

impl Layout {
    /// As [`size_for`](Self::size_for), but any two zones of three have enough batchers and proxy
    /// leaders. Every acceptor of a column, and every replica of a shard, takes all its writes in any case.
    pub fn size_for_zones(&mut self, operations_per_second: u64, files: u64) -> Vec<String> {
        let mut two_zones = self.clone();
        two_zones.size_for(operations_per_second, files);
        let mut reasons = Vec::new();
        for (count, enough, role) in [
            (&mut self.batchers, two_zones.batchers, "batchers"),
            (&mut self.proxies, two_zones.proxies, "proxy leaders"),
        ] {
            if let (None, Some(enough)) = (*count, enough) {
                let all = count.insert(enough.div_ceil(LEAST_ZONES - 1) * LEAST_ZONES);
                reasons.push(format!(
                    "{all} {role}: any two zones have the {enough} that the rate needs"
                ));
            }
        }
        if self.grid.is_none() && two_zones.grid.is_some_and(|grid| grid.columns == 1) {
            self.grid = Some(Shape { rows: 3, columns: 2 });
            reasons.push("2 columns of 3 acceptors: to survive a zone and then an acceptor".into());
        }
        reasons.extend(self.size_for(operations_per_second, files));
        reasons
    }

    /// Fills in the counts that were left open, and returns the reason for each.
    pub fn size_for(&mut self, operations_per_second: u64, files: u64) -> Vec<String> {
        let (rate, files) = (operations_per_second as f64, files as f64);
        let writes = rate * WRITE_SHARE;
        let mut reasons = Vec::new();
        let mut settle = |count: &mut Option<u16>, wanted: u16, reason: String| {
            if count.is_none() {
                *count = Some(wanted);
                reasons.push(format!("{wanted} {reason}"));
            }
        };
        let for_each = |load: f64, each: f64| (load / each).ceil().clamp(1.0, 10_000.0) as u16;

        if let Some(sidecars) = self.sidecars.filter(|&count| count > 0) {
            let orphaned = rate * (SIDECARS_DOWN / f64::from(sidecars)).min(1.0);
            let why = format!("batchers: enough to stand in for {SIDECARS_DOWN} sidecars");
            settle(&mut self.batchers, for_each(orphaned, REQUESTS_PER_BATCHER).max(2), why);
        }
        let batchers = for_each(rate, REQUESTS_PER_BATCHER);
        let why = format!("batchers: {REQUESTS_PER_BATCHER} requests a second each, and spares");
        settle(&mut self.batchers, batchers + batchers.div_ceil(20), why);
        let why = "unbatchers of their own: each batcher answers its clients, which saves packets";
        settle(&mut self.unbatchers, 0, why.into());
        let why = format!("proxy leaders: {WRITES_PER_PROXY} writes a second each, and spares");
        let proxies = for_each(writes, WRITES_PER_PROXY);
        settle(&mut self.proxies, proxies + proxies.div_ceil(PROXIES_PER_SPARE), why);
        let shards = for_each(files, FILES_PER_SHARD).max(for_each(writes, WRITES_PER_SHARD));
        let why = format!(
            "shards: up to {FILES_PER_SHARD} files and {WRITES_PER_SHARD} writes a second each"
        );
        settle(&mut self.shards, shards, why);
        let mut columns = self.grid.map(|grid| grid.columns);
        let why = format!("columns of 3 acceptors: {WRITES_PER_COLUMN} writes a second each");
        settle(&mut columns, for_each(writes, WRITES_PER_COLUMN), why);
        self.grid = self.grid.or(columns.map(|columns| Shape { rows: 3, columns }));
        reasons
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizing_follows_rate_and_files_and_keeps_what_was_asked_for() {
        let mut layout = Layout { proxies: Some(3), ..Layout::default() };
        let reasons = layout.size_for(3_900_000, 2_000_000_000);
        assert_eq!((layout.shards, layout.proxies), (Some(10), Some(3)));
        assert_eq!(layout.grid, Some(Shape { rows: 3, columns: 2 }));
        assert!(reasons.iter().all(|reason| !reason.contains("proxy")));
        layout.membership().expect("the layout is sound");
    }

    #[test]
    fn with_sidecars_four_million_operations_need_about_fifty_servers() {
        let mut layout = Layout { sidecars: Some(24), ..Layout::default() };
        layout.size_for(3_900_000, 2_000_000_000);
        assert_eq!((layout.batchers, layout.proxies), (Some(7), Some(8)));
        assert_eq!(layout.membership().unwrap().nodes.len(), 24 + 53);
    }
}
