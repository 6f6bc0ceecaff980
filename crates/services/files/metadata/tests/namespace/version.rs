//! The limits that decide results are part of the state machine's version.

use gridlog_machine::StateMachine;
use gridlog_metadata::Namespace;
use gridlog_metadata::api::*;

#[test]
fn no_limit_changes_without_a_new_version() {
    let limits = (MAX_NAME_BYTES, MAX_PATH_BYTES, MAX_NUMBER, ROOT_PARTITION.0);
    assert_eq!(
        (Namespace::VERSION, limits, DEFAULT_FILE_MODE, DEFAULT_DIRECTORY_MODE),
        (1, (255, 4096, (1 << 53) - 1, 0), 0o644, 0o755),
        "a replay of an existing log would give other results, so raise Namespace::VERSION"
    );
}
