//! A benchmark's workload file.

#![no_main]

use gridlog_bench::workload::Workload;

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Ok(workload) = toml::from_str::<Workload>(text) {
        let _ = workload.validate();
    }
});
