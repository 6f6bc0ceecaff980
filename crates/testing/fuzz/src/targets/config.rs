//! A cluster's configuration file.

use gridlog_cluster::{Config, Tolerance};

pub fn fuzz(input: &[u8]) {
    let Ok(text) = str::from_utf8(input) else { return };
    if let Ok(config) = Config::from_toml(text) {
        let _ = (config.settings(), config.seeds(), Tolerance::of(&config.membership()));
        assert_eq!(Config::from_toml(&config.to_toml()).unwrap().membership(), config.membership());
    }
}
