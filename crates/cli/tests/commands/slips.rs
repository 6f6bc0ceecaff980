//! A command reads its arguments and input as the tool that it imitates does, or refuses them.

use std::fs::File;

use serde_json::json;

use crate::harness::Shell;

fn shell_with(lines: &[&str]) -> Shell {
    let shell = Shell::with_cluster("--plain");
    lines.iter().for_each(|line| drop(shell.run(line)));
    shell
}

#[test]
fn a_path_that_ends_with_a_slash_names_only_a_directory() {
    let shell =
        shell_with(&["mkdir -p /v/d", "create /v/a", "create /v/file", "symlink /v/link d"]);
    let before = shell.run("find /v");
    for line in [
        "mv /v/a /v/missing/",
        "mv --replace /v/a /v/missing/",
        "mv --replace /v/a /v/file/",
        "mv --replace /v/a /v/link/",
        "mv --replace /v/d /v/file/",
        "mv --replace /v/a/ /v/file",
        "mv --exchange /v/a /v/d/",
        "rm /v/file/",
        "rm -r --break-leases /v/file/",
        "rm -rf /v/link/",
    ] {
        shell.fail(line, "[not_a_directory]");
    }
    assert!(!shell.command("txn").arg("mv --exchange /v/a /v/d/").status().unwrap().success());
    assert_eq!(shell.run("find /v"), before);
    for line in
        ["mv /v/a /v/d/", "mv --replace /v/d/ /v/e/", "mkdir /v/f/", "mv --exchange /v/e/ /v/f/"]
    {
        shell.run(line);
    }
    shell.run("rm /v/e/");
    shell.run("rm -f /v/e/");
    assert_eq!(shell.run("find /v"), "/v\n/v/f\n/v/f/a\n/v/file\n/v/link");
}

#[test]
fn a_transaction_has_all_its_steps_whatever_ends_its_lines() {
    let shell = shell_with(&["mkdir /v", "create /v/report"]);
    for end in ["\n", "\r\n", "\r", "\r\r\n"] {
        let steps = format!("rm /v/report  # it has been archived{end}check /v/archived{end}");
        shell.write("steps", &steps);
        let from_input =
            shell.command("txn").stdin(File::open(shell.path("steps")).unwrap()).output();
        let said = String::from_utf8(from_input.unwrap().stderr).unwrap();
        assert!(said.contains("step 1") && said.contains("[not_found]"), "{said}");
        assert!(!shell.command("txn").arg(steps).output().unwrap().status.success());
    }
    assert_eq!(shell.run("ls /v"), "report");
}

#[test]
fn find_demands_every_condition() {
    let shell =
        shell_with(&["mkdir /v", "create /v/old.tmp", "create /v/-type", "create /v/new.tmp"]);
    for (conditions, found) in [
        ("--name old* -name *.tmp", "/v/old.tmp"),
        ("-name [^o]* -name *.tmp", "/v/new.tmp"),
        ("--type d -type f", ""),
        ("-name -type", "/v/-type"),
    ] {
        assert_eq!(shell.run(&format!("find /v {conditions}")), found);
    }
    shell.fail("find /v -print0 -name old*", "put -print0 last");
}

#[test]
fn a_null_is_not_taken_for_a_default_that_destroys() {
    let shell = shell_with(&["mkdir /v", "collect on /v", "create /v/a", "create /v/b"]);
    let mut pipe = shell.pipe("");
    pipe.ok(json!({"op": "collect_list", "path": "/v"}));
    pipe.refused(json!({"op": "collect_list", "path": "/v", "min_age_s": null}), "invalid");
    let swap =
        json!({"op": "rename", "from": "/v/a", "to": "/v/b", "replace": true, "exchange": null});
    pipe.refused(swap, "invalid");
}

#[test]
fn a_guard_that_is_null_or_empty_is_refused_by_pipe() {
    let shell = shell_with(&["mkdir /v", "create /v/a", "create /v/b"]);
    let (before, mut pipe) = (shell.run("export /v"), shell.pipe(""));
    let own = ["if_id", "if_version", "token"];
    for (request, guards) in [
        (json!({"op": "delete", "path": "/v/a"}), &own[..]),
        (json!({"op": "delete", "path": "/v/a", "recursive": true}), &own),
        (json!({"op": "set_attr", "path": "/v/a", "size": 1}), &own),
        (json!({"op": "set_attr", "path": "/v/a", "token": 1}), &["id"]),
        (json!({"op": "check", "path": "/v/a"}), &own),
        (json!({"op": "rename", "from": "/v/a", "to": "/v/c"}), &own),
        (
            json!({"op": "rename", "from": "/v/a", "to": "/v/b", "replace": true}),
            &["to_if_id", "to_if_version", "to_token"],
        ),
        (json!({"op": "lease_acquire", "path": "/v/a", "ttl_ms": 1}), &["if_id"]),
        (json!({"op": "lease_renew", "path": "/v/a", "token": 1}), &["if_id", "id"]),
        (json!({"op": "lease_release", "path": "/v/a", "token": 1}), &["if_id", "id"]),
        (json!({"op": "quota_set", "path": "/v", "names": 9}), &["if_id"]),
    ] {
        for (guard, nothing) in guards.iter().flat_map(|it| [(it, json!(null)), (it, json!(""))]) {
            let mut request = request.clone();
            request[guard] = nothing;
            pipe.refused(json!({"op": "txn", "ops": [&request]}), "invalid");
            pipe.refused(request, "invalid");
        }
    }
    pipe.refused(json!({"op": "delete", "path": "/v/a", "client": null, "seq": null}), "invalid");
    assert_eq!(shell.run("export /v"), before);
    pipe.ok(json!({"op": "delete", "path": "/v/a"}));
}

#[test]
fn a_guard_that_is_null_or_empty_is_refused_by_the_commands() {
    let shell = shell_with(&["mkdir /v", "create /v/a", "create /v/b"]);
    let txn = |steps: &[&str]| shell.command("txn").args(steps).output().unwrap().status.success();
    for command in [
        "rm /v/a --if-id",
        "rm /v/a --if-version",
        "rm /v/a --token",
        "set-attr /v/a --token 1 --id",
        "mv --replace /v/a /v/b --to-if-id",
        "mv --replace /v/a /v/b --to-if-version",
        "mv --replace /v/a /v/b --to-token",
    ] {
        for nothing in ["", "=", " null"] {
            shell.fail(&format!("{command}{nothing}"), "value");
            assert!(!txn(&[&format!("{command}{nothing}")]));
        }
    }
    for command in ["stream append s --if-end=", "stream delete s --if-end="] {
        shell.fail(command, "invalid value");
    }
    assert!(!txn(&["", "rm /v/a"]) && !txn(&["rm /v/a", " \n"]));
    assert_eq!(shell.run("ls /v"), "a\nb");
}
