//! The commands that people type.

use crate::harness::Shell;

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
    assert_eq!(shell.run("set-attr /acme/d/f --size 9 --if-version 1"), "2");
    shell.fail("rm /acme/d/f --if-version 1", "[version_mismatch]");
    shell.run("mv /acme/d/f /other/g");
    assert_eq!(
        shell.run("ls -l /other").split_whitespace().collect::<Vec<_>>(),
        ["0600", "0", "9", "v2", "g"]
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
