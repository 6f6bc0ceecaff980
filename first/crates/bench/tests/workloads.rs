use std::path::Path;

use gridlog_bench::workload::Workload;

fn complaint(text: &str) -> String {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    Workload::load(file.path()).unwrap_err().to_string()
}

#[test]
fn the_main_workload_file_states_the_defaults() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/larchmont.toml");
    assert_eq!(Workload::load(&file).unwrap(), Workload::larchmont());
}

#[test]
fn a_bad_workload_is_refused_with_the_fault_and_the_remedy() {
    for (text, fault, remedy) in [
        ("[mix]\nstats = 100", "unknown field `stats`", "expected one of"),
        ("[mix]\nstat = 90", "add up to 90.00", "make them add up to 100"),
        ("[mix]\nstat = 90\ndelete = 10", "mix.delete is above mix.create", "lower it"),
        ("[reads]\npage_entries = 0", "reads.page_entries is 0", "from 1 to 1000"),
        ("[popularity]\nfiles = nan", "popularity.files is NaN", "from 0 to 3"),
        ("[namespace]\nfiles = 5", "namespace.files (or --files) is 5", "from 1000"),
        ("[namespace]\ndepth = [7, 5]", "namespace.depth is 5", "from 7"),
        ("[namespace]\ndepth = [40, 60]\nname_bytes = [12, 99]", "could reach 6100", "lower"),
    ] {
        let complaint = complaint(text);
        assert!(complaint.contains(fault) && complaint.contains(remedy), "{complaint}");
    }
}
