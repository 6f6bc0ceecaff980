//! The commands that people type.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::harness::Shell;

/// What `stat --full` shows after `name:`.
fn field(shell: &Shell, path: &str, name: &str) -> String {
    let shown = shell.run(&format!("stat --full {path}"));
    shown.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':')).unwrap().trim().into()
}

#[test]
fn a_guard_does_not_match_the_file_that_has_replaced_its_own() {
    let shell = Shell::with_cluster("--plain");
    for line in ["mkdir /w", "create /w/a", "create /w/t --size 9", "create /w/u"] {
        shell.run(line);
    }
    let [id, version] = ["id", "version"].map(|name| field(&shell, "/w/a", name));
    shell.run(&format!("mv --replace /w/t /w/a --to-if-version {version}"));
    for line in [
        format!("rm /w/a --if-version {version}"),
        format!("rm /w/a --if-id {id}"),
        format!("set-attr /w/a --if-id {id}"),
        format!("lease acquire /w/a --if-id {id}"),
        format!("quota set /w --if-id {id}"),
        format!("mv /w/a /w/b --if-id {id}"),
        format!("mv --replace /w/u /w/a --to-if-version {version}"),
        format!("mv --replace /w/u /w/free --to-if-id {id}"),
    ] {
        shell.fail(&line, "[version_mismatch]");
    }
    assert_eq!(field(&shell, "/w/a", "size"), "9");
}

#[test]
fn data_extended_attributes_and_links_are_kept_and_shown() {
    let shell = Shell::with_cluster("--plain");
    shell.run("mkdir /w");
    shell.run("create /w/a --group 7 --mtime-ms 5 --data blob-1 --xattr x=1 --xattr y=2");
    shell.run("set-attr /w/a --remove-xattr x --mtime-ms 6");
    let shown = ["group", "mtime_ms", "data", "xattr"].map(|name| field(&shell, "/w/a", name));
    assert_eq!(shown, ["7", "6", "blob-1", "y=2"]);
    shell.run("symlink /w/l ../a");
    assert!(shell.run("ls -l /w").ends_with("l -> ../a"));
    shell.fail("set-attr /w/l --size 1", "replace the link");
    shell.fail("stat /w/l/x", "[not_a_directory]");
    shell.fail("create /w/b --data-file /dev/zero", "data may take at most 4,096 bytes");
    shell.fail(&format!("set-attr /w/a --xattr z={}", "z".repeat(4094)), "4,096 bytes in all");
}

#[test]
fn files_are_made_listed_changed_moved_and_removed() {
    let shell = Shell::with_cluster("--shards 2 --replicas 2 --unbatchers 0");
    for line in
        ["mkdir /acme", "mkdir /other", "mkdir /acme/d/", "create /acme/d/f --size 7 --mode 600"]
    {
        shell.run(line);
    }
    shell.fail("create /acme/d/f", "[exists]");
    shell.fail("create /f", "only inside volumes");
    shell.fail("rm /acme/d", "[not_empty]");
    assert_eq!(shell.run("ls"), "acme/\nother/");
    assert!(shell.run("stat /acme/d/f").contains("mode:     0600"));
    let first = field(&shell, "/acme/d/f", "version");
    let second = shell.run(&format!("set-attr /acme/d/f --size 9 --if-version {first}"));
    assert_eq!(field(&shell, "/acme/d/f", "version"), second);
    shell.fail(&format!("rm /acme/d/f --if-version {first}"), "[version_mismatch]");
    shell.fail("mv /acme/d/f /other", "/acme/d/f to /other: that name is taken");
    shell.run("mv /acme/d/f /other/g");
    assert_eq!(
        shell.run("ls -l /other").split_whitespace().collect::<Vec<_>>(),
        ["0600", "0", "9", &format!("v{second}"), "g"]
    );
    shell.run("rm /other/g");
    shell.fail("stat /other/g", "[not_found]");
    assert_eq!(shell.run("verify").matches("2 replicas agree").count(), 2);
}

#[test]
fn leases_and_quotas_are_enforced() {
    let shell = Shell::with_cluster("--plain");
    ["mkdir /v", "create /v/f --size 5", "quota set /v --bytes 8"]
        .into_iter()
        .for_each(|line| _ = shell.run(line));
    shell.fail("create /v/g --size 4", "[quota_exceeded]");
    assert_eq!(shell.run("quota get /v"), "names: 1 used, no limit\nbytes: 5 used, limit 8");
    let token = shell.run("lease acquire /v/f --ttl 600");
    shell.fail("rm /v/f", "[lease_held]");
    assert_eq!(shell.run(&format!("lease renew /v/f --token {token}")), token);
    shell.run(&format!("lease release /v/f --token {token}"));
    shell.fail(&format!("rm /v/f --token {token}"), "[lease_lost]");
}

#[test]
fn a_key_value_cluster_keeps_values() {
    let shell = Shell::with_cluster("--plain --machine kv --lanes 2");
    shell.run("kv put colour green");
    assert_eq!(shell.run("kv get colour"), "green");
    shell.run("kv delete colour");
    shell.fail("kv get colour", "no such key");
    shell.fail("ls", "is of a kv cluster");
}

#[test]
fn a_name_cannot_forge_a_line_or_a_field_of_the_output() {
    let shell = Shell::with_cluster("--plain");
    let mut pipe = shell.pipe("");
    pipe.ok(json!({"op": "mkdir", "path": "/v"}));
    let mut watch = shell.command("watch /v --count 1");
    let mut watch = watch.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(watch.stderr.take().unwrap()).lines();
    assert!(said.next().unwrap().unwrap().starts_with("watching"));
    pipe.ok(json!({"op": "mkdir", "path": "/w 0\nforged"}));
    let id = &pipe.ok(json!({"op": "create", "path": "/v/a id=1\nb\u{1b}"}))["id"];
    assert_eq!(shell.run("ls /v"), r"a id=1\nb\x1b");
    assert!(shell.run("ls -l /v").ends_with(r" a id=1\nb\x1b"));
    assert_eq!(shell.run("ls -0 /v"), "a id=1\nb\x1b\0");
    assert!(shell.run("volume list").lines().last().unwrap().starts_with(r"w\x200\nforged "));
    assert_eq!(
        String::from_utf8(watch.wait_with_output().unwrap().stdout).unwrap().trim_end(),
        format!(r"{id} create /v/a\x20id=1\nb\x1b id={id} size=0")
    );
}

#[test]
fn a_watch_that_is_interrupted_fails_if_it_is_short_of_its_count() {
    let shell = Shell::with_cluster("--plain");
    for (line, code) in [("watch /v", 0), ("watch /v --count 1", 1)] {
        let mut watch = shell.command(line).stderr(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(watch.stderr.take().unwrap()).lines();
        assert!(said.next().unwrap().unwrap().starts_with("watching"));
        kill_process(Pid::from_child(&watch), Signal::TERM).unwrap();
        assert!(said.next().unwrap().unwrap().starts_with("resume with"));
        assert_eq!(watch.wait().unwrap().code(), Some(code), "{line}");
    }
}

#[test]
fn the_shell_takes_what_people_type() {
    let shell = Shell::with_cluster("--plain");
    for line in
        ["mkdir -p /v/a/b", "mkdir -p /v/a/b", "create /v/x.log --size 10K", "mv /v/x.log /v/a/"]
    {
        shell.run(line);
    }
    shell.fail("mkdir -p /v/a/x.log", "[exists]");
    shell.fail("mkdir -p /v/a/x.log/y", "[not_a_directory]");
    shell.run("mv /v/a/b /v/c/");
    assert_eq!(shell.run("find"), "/\n/v\n/v/a\n/v/a/x.log\n/v/c");
    assert_eq!(shell.run("find /v --name *.log --type f"), "/v/a/x.log");
    assert_eq!(shell.run("du"), "10240\t3\t/v");
    assert_eq!(shell.run("du /v/a/x.log"), "10240\t0\t/v/a/x.log");
    shell.run("quota set /v --bytes 10KB");
    assert!(shell.run("quota get /v").ends_with("limit 10000"));
    shell.fail("find /v/none", "[not_found]");
    assert_eq!(shell.run("find /v -type d -name a"), "/v/a");
    shell.fail("find /v -delete", "unexpected argument");
    assert_eq!(shell.run("du -h /v"), "10.00 KiB\t3\t/v");
    for _ in 0..2 {
        shell.run("rm -rf /v/a");
    }
    shell.fail("rm -f /v", "[not_empty]");
    assert_eq!(shell.run("find /v"), "/v\n/v/c");
}

#[test]
fn a_subtree_that_was_deleted_by_mistake_comes_back() {
    let shell = Shell::with_cluster("--plain");
    for line in
        ["mkdir -p /v/d/a", "create /v/d/z", "split /v/d --at m", "trash set /v --keep 3600"]
    {
        shell.run(line);
    }
    let file = shell.run("stat /v/d/z");
    shell.fail("rm /v/d", "[not_empty]");
    shell.run("rm -r /v/d");
    assert_eq!(shell.run("du /v"), "0\t0\t/v");
    shell.run(&format!("undelete {}", shell.run("trash list /v")));
    assert_eq!(shell.run("stat /v/d/z"), file);
    shell.run("mv --exchange /v/d/a /v/d/z");
    assert_eq!(shell.run("ls /v/d"), "a\nz/");
    shell.fail("rm -r /v", "permanent");
    shell.run("rm -r --permanent /v");
    assert_eq!(shell.run("ls"), "");
}

#[test]
fn a_store_learns_of_a_permanent_delete_until_it_forgets_it() {
    let shell = Shell::with_cluster("--plain");
    for line in ["mkdir -p /v/d", "create /v/d/z --size 7 --data blob-1", "split /v/d --at m"] {
        shell.run(line);
    }
    shell.fail("collect list /v", "gridlog collect on");
    shell.run("collect on /v");
    let id = field(&shell, "/v/d/z", "id");
    shell.run("rm -r --permanent /v/d");
    shell.fail("rm /v", "turn that off first");
    let page = shell.pipe("").ok(json!({"op": "collect_list", "path": "/v"}));
    let receipt = page["receipt"].as_str().unwrap();
    assert_eq!(shell.run("collect list /v"), format!("file {id} 7 blob-1\nreceipt {receipt}"));
    assert_eq!(shell.run("collect list /v --min-age 3600"), "");
    assert_eq!(shell.run(&format!("collect forget /v {receipt}")), "forgotten");
    assert!(shell.run(&format!("collect forget /v {receipt}")).starts_with("not forgotten"));
    assert_eq!(shell.run("collect list /v"), "");
}

#[test]
fn leases_and_uncollected_files_are_given_up_only_on_request() {
    let shell = Shell::with_cluster("--plain");
    for line in ["mkdir -p /v/d", "mkdir /v/e", "create /v/d/f", "create /v/e/f", "collect on /v"] {
        shell.run(line);
    }
    let token: u64 = shell.run("lease acquire /v/d/f --ttl 600").parse().unwrap();
    shell.run("lease acquire /v/e/f --ttl 600");
    shell.fail("rm -r /v/d", "[lease_held]");
    shell
        .pipe("")
        .ok(json!({"op": "delete", "path": "/v/d", "recursive": true, "lease_tokens": [token]}));
    shell.run("rm -r --break-leases /v/e");
    shell.fail("collect off /v", "yet to be collected");
    shell.run("collect off --force /v");
    shell.run("rm /v");
}

#[test]
fn a_typed_transaction_commits_only_while_its_lock_is_held() {
    let shell = Shell::with_cluster("--plain");
    let txn = |steps: &[&str]| {
        let output = shell.command("txn").args(steps).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    };
    shell.run("mkdir /v");
    txn(&["create /v/lock", "create '/v/a b' --size 1K", "mkdir /v/out"]).unwrap();
    let tokens =
        txn(&["lease acquire /v/lock --ttl 600", "lease_acquire '/v/a b' --ttl 600"]).unwrap();
    let (lock, file) = tokens.trim().split_once('\n').unwrap();
    let job = [
        format!("rename --exchange '/v/a b' /v/out --token {file}"),
        format!("check /v/lock --token {file}"),
    ];
    let refusal = txn(&[&job[0], &job[1]]).unwrap_err();
    assert!(refusal.contains("step 1") && refusal.contains("[lease_lost]"), "{refusal}");
    txn(&[&job[0], &format!("check /v/lock --token {lock}")]).unwrap();
    assert_eq!(field(&shell, "/v/out", "size"), "1024");
    assert!(txn(&["check /v/x --absent", "rm /v/x --force"]).unwrap_err().contains("step 1"));
}
