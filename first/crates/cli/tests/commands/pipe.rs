//! The interface for scripts.

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Shell, eventually};

#[test]
fn every_operation_answers_with_the_documented_fields() {
    let shell = Shell::with_cluster("--plain");
    let mut pipe = shell.pipe("");
    pipe.ok(json!({"op": "mkdir", "path": "/v"}));
    let id = &pipe
        .ok(json!({"op": "create", "path": "/v/a", "size": 7, "mode": 0o600, "owner": 3}))["id"];
    pipe.refused(json!({"op": "create", "path": "/v/a"}), "exists");
    let stat = pipe.ok(json!({"op": "stat", "path": "/v/a"}));
    let expected = json!({
        "ok": true, "kind": "file", "id": id, "size": 7, "mode": 0o600, "owner": 3,
        "mtime_ms": stat["mtime_ms"].as_u64().unwrap(), "version": 1,
    });
    assert_eq!(stat, expected);

    let token =
        &pipe.ok(json!({"op": "lease_acquire", "path": "/v/a", "ttl_ms": 600_000}))["token"];
    pipe.refused(json!({"op": "rename", "from": "/v/a", "to": "/v/b"}), "lease_held");
    pipe.ok(json!({"op": "rename", "from": "/v/a", "to": "/v/b", "token": token}));
    assert_eq!(pipe.ok(json!({"op": "stat", "path": "/v/b"}))["lease"]["token"], *token);
    pipe.ok(json!({"op": "lease_renew", "path": "/v/b", "token": token}));
    pipe.ok(json!({"op": "lease_release", "path": "/v/b", "token": token}));
    assert_eq!(pipe.ok(json!({"op": "set_attr", "path": "/v/b", "size": 8}))["version"], 2);

    pipe.ok(json!({"op": "mkdir", "path": "/v/d"}));
    let page = pipe.ok(json!({"op": "list", "path": "/v", "limit": 1}));
    assert!(
        page["entries"][0]["name"] == "b"
            && page["entries"][0]["size"] == 8
            && page["more"] == true
    );
    let page = pipe.ok(json!({"op": "list", "path": "/v", "after": "b"}));
    assert!(page["entries"][0]["kind"] == "directory" && page["more"] == false);

    pipe.ok(json!({"op": "quota_set", "path": "/v", "names": 2}));
    pipe.refused(json!({"op": "create", "path": "/v/c"}), "quota_exceeded");
    let quota = json!({"ok": true, "names": 2, "bytes": null, "used_names": 2, "used_bytes": 8});
    assert_eq!(pipe.ok(json!({"op": "quota_get", "path": "/v"})), quota);
    pipe.refused(json!({"op": "delete", "path": "/v/b", "if_version": 1}), "version_mismatch");
    pipe.ok(json!({"op": "delete", "path": "/v/b"}));
}

#[test]
fn a_bad_line_is_invalid_and_the_next_is_served() {
    let shell = Shell::with_cluster("--plain");
    let mut pipe = shell.pipe("");
    let huge_path = json!({"op": "stat", "path": "/a".repeat(200_000)}).to_string();
    let lines: [&[u8]; 14] = [
        b"",
        b"stat /",
        b"[\"stat\", \"/\"]",
        b"\xff\xfe",
        &vec![b'x'; 3 << 20],
        huge_path.as_bytes(),
        br#"{"path": "/"}"#,
        br#"{"op": "chmod", "path": "/"}"#,
        br#"{"op": "stat"}"#,
        br#"{"op": "stat", "path": "/a/../b"}"#,
        br#"{"op": "delete", "path": "/a", "if_verison": 1}"#,
        br#"{"op": "create", "path": "/a/b", "size": -1}"#,
        br#"{"op": "mkdir", "path": "/a", "seq": 1}"#,
        br#"{"op": "mkdir", "path": "/a", "client": 1, "seq": 0}"#,
    ];
    for (index, line) in lines.into_iter().enumerate() {
        assert_eq!(pipe.ask_raw(line)["error"], "invalid", "line {index}");
        assert_eq!(pipe.ok(json!({"op": "list", "path": "/"}))["entries"], json!([]));
    }
}

#[test]
fn a_repeat_from_another_process_gets_the_first_answer_for_1024_writes_and_across_a_restart() {
    let mut shell = Shell::with_cluster("--plain");
    let mut first = shell.pipe("");
    first.ok(json!({"op": "mkdir", "path": "/v"}));
    let client = &first.ok(json!({"op": "open_session"}))["client"];
    let create = |seq: u64| json!({"op": "create", "path": format!("/v/{seq}"), "client": client, "seq": seq});
    let answers: Vec<_> = (1..=1030).map(|seq| first.ok(create(seq))).collect();
    shell.end_up(Signal::TERM);
    shell.up("");

    let mut second = shell.pipe("");
    assert_eq!(second.ask(create(1030)), answers[1029]);
    assert_eq!(second.ask(create(7)), answers[6]);
    second.refused(create(1), "session_expired");
    second.refused(
        json!({"op": "mkdir", "path": "/w", "client": 1 << 30, "seq": 1}),
        "session_expired",
    );
}

#[test]
fn a_pipe_outlives_an_outage() {
    let mut shell = Shell::with_cluster("--plain");
    let mut pipe = shell.pipe("--timeout 1");
    shell.end_up(Signal::TERM);
    pipe.refused(json!({"op": "mkdir", "path": "/never"}), "unavailable");
    shell.up("");
    eventually("it is served", || {
        pipe.ask(json!({"op": "stat", "path": "/never"}))["error"] == "not_found"
    });
}
