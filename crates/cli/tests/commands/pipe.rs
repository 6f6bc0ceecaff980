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
        "group": 0, "mtime_ms": stat["mtime_ms"].as_u64().unwrap(), "ctime_ms": stat["mtime_ms"],
        "version": id,
    });
    assert_eq!(stat, expected);

    let token =
        &pipe.ok(json!({"op": "lease_acquire", "path": "/v/a", "ttl_ms": 600_000}))["token"];
    pipe.refused(json!({"op": "rename", "from": "/v/a", "to": "/v/b"}), "lease_held");
    pipe.ok(json!({"op": "rename", "from": "/v/a", "to": "/v/b", "token": token}));
    assert_eq!(pipe.ok(json!({"op": "stat", "path": "/v/b"}))["lease"]["token"], *token);
    pipe.ok(json!({"op": "lease_renew", "path": "/v/b", "token": token}));
    pipe.ok(json!({"op": "lease_release", "path": "/v/b", "token": token}));
    let changed = pipe.ok(json!({"op": "set_attr", "path": "/v/b", "size": 8}));
    assert!(changed["version"].as_u64() > token.as_u64());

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
    pipe.refused(json!({"op": "delete", "path": "/v/b", "if_version": id}), "version_mismatch");
    pipe.ok(json!({"op": "delete", "path": "/v/b"}));
}

#[test]
fn lines_in_flight_are_answered_in_order_and_as_if_one_ran_after_another() {
    let shell = Shell::with_cluster("--plain");
    // Each line comes with a field of its answer, and that field's value.
    let mut script = vec![(json!({"op": "mkdir", "path": "/v"}), "/ok", json!(true))];
    for number in 0..40 {
        let (old, new) = (format!("/v/old{number}"), format!("/v/new{number}"));
        script.push((json!({"op": "mkdir", "path": old}), "/ok", json!(true)));
        script.extend((0..50).map(|size| {
            let create = json!({"op": "create", "path": format!("{old}/{size:02}"), "size": size});
            (create, "/ok", json!(true))
        }));
        script.push((json!({"op": "list", "path": old}), "/entries/49/size", json!(49)));
        script.push((json!({"op": "rename", "from": old, "to": new}), "/ok", json!(true)));
        script.extend((0..50).map(|size| {
            (json!({"op": "stat", "path": format!("{new}/{size:02}")}), "/size", json!(size))
        }));
        script.push((json!({"op": "stat", "path": old}), "/error", json!("not_found")));
        script.push((json!("no request"), "/error", json!("invalid")));
    }
    shell.write("input", Vec::from_iter(script.iter().map(|it| it.0.to_string())).join("\n"));
    let input = std::fs::File::open(shell.path("input")).unwrap();
    let output = shell.command("pipe --in-flight 256").stdin(input).output().unwrap();
    let answers = String::from_utf8(output.stdout).unwrap();
    assert_eq!((output.status.success(), answers.lines().count()), (true, script.len()));
    for ((request, field, expected), answer) in script.iter().zip(answers.lines()) {
        let answer: serde_json::Value = answer.parse().unwrap();
        assert_eq!(answer.pointer(field), Some(expected), "{request} got {answer}");
    }
    // A script that waits for each answer gets it.
    shell.pipe("--in-flight 256").ok(json!({"op": "stat", "path": "/v"}));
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
fn a_repeat_gets_its_first_answer_whatever_gaps_the_numbers_leave() {
    let shell = Shell::with_cluster("--plain");
    let mut pipe = shell.pipe("");
    pipe.ok(json!({"op": "mkdir", "path": "/v"}));
    let client = &pipe.ok(json!({"op": "open_session"}))["client"];
    let creates = [1u64, 1 << 52, 5000, 3000].map(
        |seq| json!({"op": "create", "path": format!("/v/{seq}"), "client": client, "seq": seq}),
    );
    let answers = creates.clone().map(|create| pipe.ok(create));
    assert_eq!(creates.map(|create| pipe.ask(create)), answers);
}

#[test]
fn a_repeat_gets_its_first_answer_though_its_volume_has_been_deleted() {
    let shell = Shell::with_cluster("--plain");
    let mut pipe = shell.pipe("");
    let client = &pipe.ok(json!({"op": "open_session"}))["client"];
    let mkdir = json!({"op": "mkdir", "path": "/v", "client": client, "seq": 1});
    let first = pipe.ok(mkdir.clone());
    pipe.ok(json!({"op": "delete", "path": "/v"}));

    assert_eq!(pipe.ask(mkdir), first);
    pipe.refused(json!({"op": "stat", "path": "/v"}), "not_found");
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

#[test]
fn a_repeat_in_an_outage_is_not_told_that_nothing_was_done() {
    let mut shell = Shell::with_cluster("--plain");
    let mut first = shell.pipe("");
    let client = &first.ok(json!({"op": "open_session"}))["client"];
    let mkdir = json!({"op": "mkdir", "path": "/v", "client": client, "seq": 1});
    first.ok(mkdir.clone());
    shell.end_up(Signal::TERM);

    let mut second = shell.pipe("--timeout 1");
    let answer = second.ask(mkdir);
    assert_eq!(answer["error"], "unknown");
    assert!(!answer["message"].as_str().unwrap().contains("nothing was done"));
    second.refused(json!({"op": "stat", "path": "/v", "client": client, "seq": 2}), "unavailable");
}

/// With no cluster to answer, anything that was sent or retried would end as `unavailable`.
#[test]
fn a_request_that_cannot_be_sent_is_invalid_without_asking_the_cluster() {
    let shell = Shell::new();
    shell.write("hosts", "127.0.0.1");
    shell.run("init --hosts hosts --plain --output cluster.toml");
    let mut pipe = shell.pipe("--config cluster.toml");
    pipe.refused(json!({"op": "create", "path": "/a".repeat(200_000)}), "invalid");
    pipe.refused(json!({"op": "create", "path": "/a/b", "size": -1}), "invalid");
    pipe.refused(json!({"op": "create", "path": "/a/b", "mode": 1u64 << 32}), "invalid");
    assert_eq!(pipe.ask_raw(br#"{"op":"create","path":"/a/\udcff"}"#)["error"], "invalid");
}

#[test]
fn a_transaction_gives_all_its_results_or_its_first_error() {
    let shell = Shell::with_cluster("--plain");
    let mut pipe = shell.pipe("");
    let new = pipe.ok(json!({"op": "mkdir", "path": "/v/a/new", "parents": true}));
    assert_eq!(pipe.ok(json!({"op": "mkdir", "path": "/v/a/new", "parents": true})), new);
    pipe.ok(json!({"op": "mkdir", "path": "/v/z/old", "parents": true}));
    shell.run("split /v --at m");
    let txn = json!({"op": "txn", "ops": [
        {"op": "rename", "from": "/v/a", "to": "/v/z", "exchange": true},
        {"op": "check", "path": "/v/lock", "absent": true},
        {"op": "create", "path": "/v/done", "xattrs": {"by": "bWU="}},
    ]});
    let results = &pipe.ok(txn.clone())["results"];
    assert_eq!(results[2]["id"], pipe.ok(json!({"op": "stat", "path": "/v/done"}))["id"]);
    let again = pipe.ask(txn);
    assert!(again["ok"] == false && again["error"] == "exists" && again["index"] == 2, "{again}");
    assert_eq!(pipe.ok(json!({"op": "stat", "path": "/v/z/new"}))["id"], new["id"]);
    for ops in [json!([]), json!([{"op": "delete", "path": "/v/done", "if_verison": 1}]), json!(7)]
    {
        pipe.refused(json!({"op": "txn", "ops": ops}), "invalid");
    }
}

#[test]
fn a_holder_reaches_its_file_after_renames_between_partitions() {
    let shell = Shell::with_cluster("--plain");
    let mut pipe = shell.pipe("");
    shell.run("mkdir -p /v/a");
    shell.run("split /v --at m");
    let id = &pipe.ok(json!({"op": "create", "path": "/v/a/f"}))["id"];
    let token =
        &pipe.ok(json!({"op": "lease_acquire", "path": "/v/a/f", "ttl_ms": 600_000}))["token"];
    for line in ["mv /v/a /v/z", "mkdir /v/a", "create /v/a/f"] {
        shell.run(line);
    }
    let held = |op| json!({"op": op, "path": "/v/a/f", "id": id, "token": token});
    let mut numbered = held("set_attr");
    numbered["client"] = pipe.ok(json!({"op": "open_session"}))["client"].take();
    numbered["seq"] = json!(1);
    let changed = pipe.ok(numbered.clone());
    assert_eq!(pipe.ok(json!({"op": "stat", "path": "/v/z/f"}))["version"], changed["version"]);
    pipe.ok(held("lease_renew"));
    shell.run(&format!("lease release /v/gone --id {id} --token {token}"));
    pipe.refused(held("lease_renew"), "lease_lost");
    assert_eq!(pipe.ok(numbered), changed);
    pipe.refused(json!({"op": "set_attr", "path": "/v/a/f", "id": id}), "invalid");
}

#[test]
fn a_holder_reaches_its_file_after_renames_between_volumes() {
    let shell = Shell::with_cluster("--plain");
    let mut pipe = shell.pipe("");
    for line in ["mkdir -p /u/z", "split /u --at m", "mkdir /v", "mkdir -p /w/d"] {
        shell.run(line);
    }
    let id = &pipe.ok(json!({"op": "create", "path": "/u/z/f"}))["id"];
    let token =
        &pipe.ok(json!({"op": "lease_acquire", "path": "/u/z/f", "ttl_ms": 600_000}))["token"];
    for line in ["mv /u/z /v/a", "mv /v/a /u/y", "mv /u/y /v/b", "mv --exchange /w/d /v/b", "rm /u"]
    {
        shell.run(line);
    }
    let held = |op| json!({"op": op, "path": "/u/z/f", "id": id, "token": token});
    let mut numbered = held("set_attr");
    numbered["client"] = pipe.ok(json!({"op": "open_session"}))["client"].take();
    numbered["seq"] = json!(1);
    let changed = pipe.ok(numbered.clone());
    assert_eq!(pipe.ok(json!({"op": "stat", "path": "/w/d/f"}))["version"], changed["version"]);
    pipe.ok(held("lease_release"));
    pipe.refused(held("lease_renew"), "lease_lost");
    assert_eq!(pipe.ok(numbered), changed);
}
