//! A file as people save or type it gives the same result as a clean one, or a message with its line.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use gridlog_cluster::Config;
use gridlog_transport::tls::revoked_in;

use crate::harness::Shell;

/// The text with CRLF, with a byte-order mark too, and in both kinds of UTF-16.
fn as_windows_saves(text: &str) -> [Vec<u8>; 4] {
    let crlf = text.replace('\n', "\r\n");
    let marked = format!("\u{feff}{crlf}");
    let utf16 = |order: fn(u16) -> [u8; 2]| marked.encode_utf16().flat_map(order).collect();
    [utf16(u16::to_le_bytes), utf16(u16::to_be_bytes), crlf.into(), marked.into()]
}

#[test]
fn hosts_volumes_configurations_and_workloads_are_read_however_they_were_saved() {
    let shell = Shell::new();
    let init = |hosts: &[u8], volumes: &[u8]| {
        shell.write("hosts", hosts);
        shell.write("volumes", volumes);
        _ = fs::remove_file(shell.path("cluster.toml"));
        shell.run("init --hosts hosts --shards 7 --volumes volumes");
        Config::load(shell.path("cluster.toml")).unwrap().first
    };
    let (hosts, volumes) = ("# machines\ndb1 east\ndb2 west\ndb3 north\n", "9 1 acme\n5 1 shop\n");
    let clean = init(hosts.as_bytes(), volumes.as_bytes());
    for (hosts, volumes) in as_windows_saves(hosts).iter().zip(as_windows_saves(volumes)) {
        assert_eq!(init(hosts, &volumes), clean);
    }
    for saved in as_windows_saves(&shell.read("cluster.toml")) {
        shell.write("cluster.toml", saved);
        assert_eq!(Config::load(shell.path("cluster.toml")).unwrap().first, clean);
    }
    for saved in as_windows_saves("[namespace]\nvolumes = 2\n") {
        shell.write("workload.toml", saved);
        assert_eq!(shell.run("bench volumes workload.toml").lines().count(), 2);
    }
    shell.write("hosts", b"db1\ndb2 z\xfcrich\n");
    shell.fail("init --hosts hosts -o other.toml", "line 2 is not UTF-8");
}

#[test]
fn revocations_are_read_as_the_go_and_python_clients_read_them() {
    let shell = Shell::new();
    let table = include_str!("../../../../clients/cases/revocations.json");
    for (text, case) in serde_json::from_str::<BTreeMap<String, serde_json::Value>>(table).unwrap()
    {
        let names = case["names"].as_array().into_iter().flatten();
        let names = BTreeSet::from_iter(names.map(|it| it.as_str().unwrap().to_owned()));
        let refusal = case["refusal"].as_str().and_then(|it| it.split_once(": "));
        let plain = [text.replace('\n', "\r").into_bytes(), text.clone().into_bytes()];
        for saved in as_windows_saves(&text).into_iter().chain(plain) {
            shell.write("ca.pem", saved);
            match (revoked_in(&shell.path("")).map_err(|it| it.to_string()), refusal) {
                (Ok(found), None) => assert_eq!(found, names, "{text:?}"),
                (Err(said), Some((line, words))) => {
                    assert!(said.contains(&format!("{line} ")) && said.contains(words), "{said}")
                }
                (outcome, _) => panic!("{text:?} gave {outcome:?}"),
            }
        }
    }
}

#[test]
fn a_listing_and_a_request_are_read_however_they_were_saved() {
    let shell = Shell::with_cluster("--plain");
    let listing = "d 0 750 7 1 docs\nf 5 640 7 1 docs/café\n \n/docs/more/\n";
    for (number, saved) in as_windows_saves(listing).iter().enumerate() {
        shell.write("list", saved);
        shell.run(&format!("import list --newlines --into /v{number}"));
        assert_eq!(shell.run(&format!("ls /v{number}")), "docs/");
        assert_eq!(shell.run(&format!("ls /v{number}/docs")), "café\nmore/");
    }
    let mut pipe = shell.pipe("");
    assert_eq!(pipe.ask_raw(b"")["error"], "invalid");
    let request = "\u{feff}{\"op\":\"stat\",\"path\":\"/v0\"}\r";
    assert_eq!(pipe.ask_raw(request.as_bytes())["ok"], true);
}

#[test]
fn a_name_with_half_a_surrogate_pair_is_dropped_and_named() {
    let shell = Shell::with_cluster("--plain");
    let lines = [0xd800, 0xd801].map(|last| [b'/'.into(), last, b'\n'.into()]);
    let units = [0xfeff].into_iter().chain(lines.into_iter().flatten());
    shell.write("list", Vec::from_iter(units.flat_map(u16::to_le_bytes)));
    shell.fail("import list --newlines --into /v", "2 of the entries were dropped");
    shell.write("list", "f 0 644 0:0 5 \u{fffd}//\0");
    shell.run("import list --into /v");
    assert_eq!(shell.run("ls /v --zero"), "\u{fffd}\0");
}

#[test]
fn a_listing_whose_columns_are_out_of_step_is_refused_and_a_name_with_numbers_is_kept() {
    let shell = Shell::with_cluster("--plain");
    std::fs::create_dir_all(shell.path("tree/docs")).unwrap();
    let list = |options: &[&str], form: &str| {
        let mut find = std::process::Command::new("find");
        find.arg(shell.path("tree")).args(options).args(["-printf", form]);
        shell.write("list", find.output().unwrap().stdout);
    };
    let (whole, below) = (&[][..], &["-mindepth", "1"][..]);
    for (options, columns) in [
        (whole, "%U %G %T@ %P//%l"),
        (below, "%U %G %T@ %P//%l"),
        (below, "%U %G %Ts %P"),
        (below, "%U %G %T@ %p"),
        (below, "%n %U %G %T@ %P"),
        (below, "%U:%G %A@ %T@ %P//%l"),
        (below, "%U:%G %n %Ts %P//%l"),
        (whole, "%U:%G %T@ %u %P//%l"),
        (whole, "%U:%G %T@ %P %n"),
        (whole, "%U:%G %T@ %P\t%n"),
    ] {
        for (end, flag) in [(r"\0", ""), (r"\n", "--newlines")] {
            list(options, &format!("%y %s %m {columns}{end}"));
            shell.fail(&format!("import list {flag} --into /v"), "1 seems to have more columns");
        }
    }
    for top in ["755 60 0:0 1700000000.5", "4096 0 755 1700000000.5", "1700000000 755 0:0 4096"] {
        shell.write("list", format!("d {top} \0f 0 644 0 5 file\0"));
        shell.fail("import list --into /v", "1 seems to have its columns in another order");
    }
    assert_eq!(shell.run("ls"), "");

    let names = ["1700000000 dump", "1700000000.5 dump", "2024 01 report", "1700000000.1234567890"];
    for (index, name) in names.iter().enumerate() {
        for owner_and_time in ["0:0 1700000001.0000000000", "0:0 1700000001", "0:0 0.000"] {
            shell.write("list", format!("f 0 644 {owner_and_time} {name}//\0"));
            shell.run(&format!("import list --into /v{index}"));
            assert_eq!(shell.run(&format!("ls /v{index} --zero")), format!("{name}\0"));
            shell.run(&format!("rm -r /v{index}"));
        }
    }
    shell.write("list", "/\0f 0 644 0 5 1700000000.1234567890 a\0");
    shell.run("import list --into /v");
    assert_eq!(shell.run("ls /v --zero"), "1700000000.1234567890 a\0");
}

#[test]
fn a_listing_in_another_format_is_refused_and_an_odd_name_is_kept() {
    let shell = Shell::with_cluster("--plain");
    for (listing, complaint) in [
        ("/logs\t0\tdrwxr-xr-x\n", "line 1 seems to have columns"),
        ("\n/logs/day1,500,hdfs\n", "line 2 seems to have columns"),
        ("/logs/day1;500\n", "line 1 seems to have columns"),
        ("/logs/day1    500\n", "line 1 seems to have columns"),
        ("/logs/day1 500 644\n", "line 1 seems to have columns"),
        ("/logs/day1.txt 4.0K hdfs\n", "line 1 seems to have columns"),
        ("/logs/day1 01/02/2027\n", "line 1 seems to have columns"),
        ("/logs/day1 \n", "line 1 has a space"),
        ("f 5 640 7 1   day1\n", "line 1 has a space"),
        ("/a\r/b\r", "line 1: it ends with a carriage return"),
        ("/a\r\r\n", "line 1: it holds a carriage return"),
        ("\n/a\r\n", "line 2: it holds a carriage return"),
    ] {
        shell.write("list", listing);
        shell.fail("import list --newlines --allow-dropped --into /v", complaint);
    }
    shell.write("list", "/logs\t0\0");
    shell.fail("import list --into /v", "record 1 seems to have columns");
    for joined in ["/a\n/b\0", "d 0 755 0 5 \r\nf 1 644 0 5 b\0"] {
        shell.write("list", joined);
        shell.fail("import list --into /v", "record 1 seems to be several records");
    }
    assert_eq!(shell.run("ls"), "");

    for listing in ["/Track 01 intro.mp3\n", "/Season 1/\n", "/Season 1/notes\n"] {
        shell.write("list", listing);
        shell.run("import list --newlines --into /spaced");
    }
    shell.write("list", "/two\nlines\0\n");
    shell.run("import list --into /edited");
    assert_eq!(shell.run("ls /edited --zero"), "two\nlines\0");

    shell.write("list", "/\n/a\t1\n/b \n");
    let output = shell.command("import list --newlines --into /v").output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && said.contains("warning: line 2 "), "{said}");
    for (index, name) in ["report,2024", "a,", "tab\tname", "two  2"].iter().enumerate() {
        shell.write("list", format!("/{name}\0"));
        shell.run(&format!("import list --into /exact{index}"));
    }
    shell.write("list", "/Icon\r\0/c\t1\0");
    shell.run("import list --into /v");
    assert_eq!(shell.run("ls /v --zero"), "Icon\r\0a\t1\0b \0c\t1\0");
}

#[test]
fn a_placeholder_is_not_taken_for_a_zone() {
    let shell = Shell::new();
    for word in ["null", "None", "NULL", "nil", "-", "--", "N/A", "NaN", "undefined", "unknown"] {
        shell.write("hosts", format!("db1 east\ndb2 {word}\ndb3 west\n"));
        shell.fail("init --hosts hosts", &format!("line 2: {word:?} stands for a missing value"));
    }
    shell.write("hosts", "db1 na-1\ndb2 nullarbor\ndb3 0\n");
    shell.run("init --hosts hosts");
}

#[test]
fn a_mistyped_address_or_zone_changes_no_member() {
    let shell = Shell::with_cluster("--plain");
    shell.fail("member add proxy --no-wait --address root@localhost:1", "is not a host name");
    shell.fail("member move node-0 --zone east,west", "cannot name a zone");
    shell.fail("member move node-0 --zone None", "stands for a missing value");
    shell.fail("shard add --address localhost:1@null", "stands for a missing value");
    shell.fail("shard add --address localhost:1@east@west", "cannot name a zone");
    shell.run("member move node-0 --zone east --force");
    shell.fail("member move node-1 --zone East --force", "zone East is spelled east");
    assert_eq!(shell.node("node-1")["zone"], "");
}
