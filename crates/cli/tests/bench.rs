//! `gridlog bench` against real processes. Nothing here depends on how fast they are.

use std::process::{Child, Command, Stdio};
use std::time::SystemTime;

use gridlog_cluster::{Layout, LocalCluster};
use serde_json::Value;

const GRIDLOG: &str = env!("CARGO_BIN_EXE_gridlog");
const WORKLOADS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");

/// With so few open files allowed, 100 connections take several processes.
fn bench(cluster: &LocalCluster, flags: &str) -> Child {
    bench_with_files(cluster, 128, flags)
}

fn bench_with_files(cluster: &LocalCluster, open_files: u32, flags: &str) -> Child {
    Command::new("sh")
        .args(["-c", &format!(r#"ulimit -n {open_files} && exec "$@""#), "sh", GRIDLOG, "bench"])
        .args(flags.split_whitespace())
        .env("GRIDLOG_CONFIG", cluster.config_path())
        .current_dir(WORKLOADS)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

/// Its standard output and standard error.
fn finish(bench: Child) -> (String, String) {
    let output = bench.wait_with_output().unwrap();
    let [out, err] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(output.status.success(), "{out}{err}");
    (out, err)
}

fn checked(json: &str) -> Value {
    let report: Value = serde_json::from_str(json).unwrap();
    assert_eq!(report["wrong"], 0);
    assert_eq!(report["digests"]["outcome"], "agree", "{}", report["digests"]);
    assert!(report["raw"]["linearized"].as_u64().unwrap() > 0);
    report
}

#[test]
fn parts_load_one_namespace_and_merge_and_later_runs_reuse_it() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::launch(GRIDLOG, dir.path().join("c"), &Layout::default()).unwrap();
    let namespace = "--workload larchmont.toml --files 20000";
    let load = |part| bench(&cluster, &format!("{namespace} --part {part}/2 --load-only"));
    for loading in [0, 1].map(load) {
        assert!(finish(loading).1.contains("loaded in"));
    }

    let run = format!("{namespace} --rate 2000 --seconds 2 --warmup 1 --threads 1 --seed 1 --json");
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 10;
    let flags = format!("{run} --connections 8 --start-at {start}");
    let parts = [0, 1].map(|part| (part, bench(&cluster, &format!("{flags} --part {part}/2"))));
    let [first, second] = parts.map(|(part, running)| {
        let file = dir.path().join(format!("{part}.json"));
        std::fs::write(&file, finish(running).0).unwrap();
        file.display().to_string()
    });
    let merged = checked(&finish(bench(&cluster, &format!("merge {first} {second} --json"))).0);
    assert_eq!(merged["offered"], 2000.0);
    assert_eq!(merged["files"], 20_000);

    let plot = dir.path().join("compared.svg");
    let compare = format!("compare {first} {second} --out {}", plot.display());
    assert_eq!(finish(bench(&cluster, &compare)).0.lines().count(), 3);
    assert!(std::fs::read_to_string(plot).unwrap().contains("p99 against rate"));

    let (again, progress) = finish(bench(&cluster, &format!("{run} --connections 100")));
    assert!(!progress.contains("loading"), "{progress}");
    assert_eq!(checked(&again)["generators"][0]["processes"], 3);
}

#[test]
fn two_generators_run_every_scenario_in_one_volume_after_a_run_was_killed() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::launch(GRIDLOG, dir.path().join("c"), &Layout::default()).unwrap();
    let run = "--workload unkind.toml --files 20000 --volumes 1 --rate 3000 --warmup 0 \
               --threads 1 --connections 8 --json";
    let start = |flags: &str| bench_with_files(&cluster, 1024, &format!("{run} {flags}"));
    finish(start("--load-only"));

    // The second generator is killed in mid-run, once the first has run beside it.
    let (first, mut killed) = (start("--seconds 3"), start("--seconds 3600"));
    let output = first.wait_with_output();
    killed.kill().unwrap();
    killed.wait().unwrap();
    let output = output.unwrap();
    assert!(output.status.success(), "{output:?}");

    let report = checked(&finish(start("--seconds 5")).0);
    assert_eq!(report["workload"], "unkind (volumes = 1)");
    for name in [
        "rename of 20,000 files",
        "publish",
        "short-lived client",
        "quota filled",
        "abandoned lease expired",
    ] {
        assert!(report["scenarios"][name]["finished"].as_u64() > Some(0), "{name}: {report}");
    }
}

#[test]
fn the_writes_of_a_few_connections_can_go_under_many_sessions() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::launch(GRIDLOG, dir.path().join("c"), &Layout::default()).unwrap();
    let run = "--workload many-sessions.toml --files 20000 --rate 3000 --seconds 2 --warmup 0 \
               --threads 2 --connections 4 --json";
    let report = checked(&finish(bench(&cluster, run)).0);
    assert!(report["writes"]["rate"].as_f64() > Some(0.0), "{report}");
}
