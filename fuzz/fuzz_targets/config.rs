//! A cluster's configuration file.

#![no_main]

use gridlog_cluster::{Config, Tolerance};

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Ok(config) = Config::from_toml(text) {
        let _ = (config.settings(), config.seeds(), Tolerance::of(&config.membership()));
        assert_eq!(Config::from_toml(&config.to_toml()).unwrap().membership(), config.membership());
    }
});
