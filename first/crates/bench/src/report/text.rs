//! A report as people read it.

use std::fmt::{self, Display, Formatter};

use indicatif::{HumanBytes, HumanCount};

use super::{Digests, Figures, LATENCY_LIMIT_MS, Point, Report};

/// The least share of writes that must change something, for a run to count.
const CHANGED_AT_LEAST: f64 = 0.9;

fn count(value: f64) -> String {
    HumanCount(value.round() as u64).to_string()
}

fn ms(latency: Option<f64>) -> String {
    latency.map_or_else(|| "never".into(), |ms| format!("{ms:.2}"))
}

impl Display for Point {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{:>10}/s offered, {:>10}/s achieved, p99 {} ms for writes and {} ms for reads: {}",
            count(self.offered),
            count(self.achieved),
            ms(self.writes.p99_ms),
            ms(self.reads.p99_ms),
            if self.holds { "holds" } else { "does not hold" },
        )
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_conditions(f)?;
        self.write_latencies(f)?;
        self.write_costs(f)?;
        self.write_checks(f)?;
        let offered = count(self.run.offered);
        if self.holds {
            write!(f, "\n{offered} operations/s holds, with p99 within {LATENCY_LIMIT_MS} ms.")
        } else {
            write!(f, "\n{offered} operations/s does not hold: {}.", self.faults.join("; "))
        }
    }
}

impl Report {
    fn write_conditions(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let run = &self.run;
        write!(f, "workload  {} for {} s", run.workload, self.seconds)?;
        if run.files > 0 {
            write!(f, " on {} files", HumanCount(run.files))?;
        }
        let connections: u32 = run.generators.iter().map(|info| info.connections).sum();
        writeln!(f, "\nclients   {}, {} connections", run.client_shape, count(connections.into()))?;
        match &run.generators[..] {
            [only] if run.parts == 1 => writeln!(
                f,
                "generator {} threads on a machine with {} cores, seed {}",
                only.threads, only.cores, only.seed
            )?,
            several => writeln!(f, "generator {} of {} parts", several.len(), run.parts)?,
        }
        let Some(cluster) = &run.cluster else { return Ok(()) };
        writeln!(f, "cluster   {}", cluster.layout)?;
        writeln!(f, "machines  {}, round trip {:.2} ms", cluster.machines, cluster.round_trip_ms)
    }

    fn write_latencies(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut row = |cells: [&str; 8]| {
            let [side, rate, p50, p99, p999, max, gap, refused] = cells;
            writeln!(
                f,
                "{side:<7}{rate:>11}{p50:>9}{p99:>9}{p999:>10}{max:>9}{gap:>8}{refused:>11}"
            )
        };
        row([
            "\n       ",
            "a second",
            "p50 ms",
            "p99 ms",
            "p99.9 ms",
            "max ms",
            "gap ms",
            "refused",
        ])?;
        for (name, side) in [("writes", self.writes), ("reads", self.reads)] {
            let Figures { rate, p50_ms, p99_ms, p999_ms, max_ms, longest_gap_ms, refused } = side;
            let [p50, p99, p999, max] = [p50_ms, p99_ms, p999_ms, max_ms].map(ms);
            let [rate, gap, refused] = [rate, longest_gap_ms as f64, refused as f64].map(count);
            row([name, &rate, &p50, &p99, &p999, &max, &gap, &refused])?;
        }
        Ok(())
    }

    fn write_costs(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let width = self.cpu.keys().map(String::len).max().unwrap_or_default();
        writeln!(f, "\n{:width$}  nodes   cores  µs an op  busiest thread", "CPU")?;
        for (name, role) in &self.cpu {
            write!(f, "{name:width$}{:>7}{:>8.2}{:>10.2}", role.nodes, role.cores, role.us_per_op)?;
            if role.busy > 0.0 {
                write!(f, "{:>15.0}%", role.busy * 100.0)?;
            }
            writeln!(f)?;
        }
        if let Some(cluster) = self.run.cluster.as_ref().filter(|it| !it.unmeasured.is_empty()) {
            writeln!(f, "without {}: down, restarted or slow", cluster.unmeasured.join(", "))?;
        }
        let nodes = self.run.cluster.iter().flat_map(|cluster| &cluster.nodes);
        let replicas = nodes.filter(|node| node.state_bytes.is_some());
        match replicas.map(|node| node.resident_bytes).max() {
            Some(bytes) => writeln!(f, "\nmemory    {} in the largest replica", HumanBytes(bytes)),
            None => writeln!(f),
        }
    }

    fn write_checks(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let tally = &self.run.raw;
        let too_few =
            if self.writes_changed < CHANGED_AT_LEAST { " (too few to count)" } else { "" };
        writeln!(
            f,
            "traffic   {:.1}% of writes changed something{too_few}; pages had {:.0} entries",
            self.writes_changed * 100.0,
            self.mean_page_entries,
        )?;
        writeln!(
            f,
            "answers   {} checked, {} of them for linearizability; {} wrong",
            HumanCount(tally.verbs.iter().sum()),
            HumanCount(tally.linearized),
            HumanCount(self.wrong),
        )?;
        tally.wrong_examples.iter().try_for_each(|example| writeln!(f, "  WRONG   {example}"))?;
        match &self.run.digests {
            Digests::Agree(detail) => writeln!(f, "digests   agree: {detail}"),
            Digests::Differ(detail) => writeln!(f, "digests   DIFFER: {detail}"),
            Digests::NotCompared(why) => writeln!(f, "digests   not compared: {why}"),
        }
    }
}
