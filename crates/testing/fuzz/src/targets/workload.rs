//! A benchmark's workload file.

use gridlog_bench::workload::Workload;

pub fn fuzz(input: &[u8]) {
    let Ok(text) = str::from_utf8(input) else { return };
    if let Ok(workload) = toml::from_str::<Workload>(text) {
        let _ = workload.validate();
    }
}
