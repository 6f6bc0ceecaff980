//! Loading a listing.

use std::ffi::OsStr;
use std::fmt::Write;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::process::{Command, Output};

use serde_json::json;

use crate::harness::Shell;

#[test]
fn an_import_keeps_attributes_and_makes_missing_directories() {
    let shell = Shell::with_cluster("--plain");
    shell.write(
        "list",
        "d 4096 755 0 1.0 \0d 4096 700 5 2.5 d\0f 7 640 6 3.25 d/a b\0/x/y/z\0/e/\0",
    );
    assert!(shell.run("import list --into /v/sub").contains("created 8 entries"));
    assert_eq!(shell.run("ls /v/sub"), "d/\ne/\nx/");
    let mut pipe = shell.pipe("");
    let mut attributes = |path| {
        let stat = pipe.ok(json!({"op": "stat", "path": path}));
        ["size", "mode", "owner", "mtime_ms"].map(|field| stat[field].as_u64().unwrap())
    };
    assert_eq!(attributes("/v/sub/d"), [0, 0o700, 5, 2500]);
    assert_eq!(attributes("/v/sub/d/a b"), [7, 0o640, 6, 3250]);
    assert!(shell.run("import list --into /v/sub").contains("created 0 entries"));
}

#[test]
fn what_is_exported_is_imported_as_it_was() {
    let shell = Shell::with_cluster("--plain");
    let (mut pipe, large) = (shell.pipe(""), "/".repeat(5460));
    let xattrs = json!({"\n": "AA==", "b": ""});
    for request in [
        json!({"op": "mkdir", "path": "/v", "group": 1, "xattrs": xattrs}),
        json!({"op": "mkdir", "path": "/v/d", "mode": 0o700, "data": "AQ==", "mtime_ms": 1}),
        json!({"op": "create", "path": "/v/d/{a\n", "size": 7, "owner": 2, "group": 3}),
        json!({"op": "symlink", "path": "/v/d/l", "target": "//a//b/"}),
        json!({"op": "symlink", "path": "/v/m", "target": "d", "xattrs": xattrs}),
    ] {
        pipe.ok(request);
    }
    for n in 0..100 {
        pipe.ok(json!({"op": "create", "path": format!("/v/f{n}"), "data": large}));
    }
    let exported = shell.run("export /v");
    shell.write("list", &exported);
    for created in [105, 0] {
        assert!(shell.run("import list --into /w").contains(&format!("created {created} entries")));
    }
    assert_eq!(shell.run("export /w"), exported);
    let mut full = |path| pipe.ok(json!({"op": "stat", "path": path, "full": true}));
    assert_eq!((&full("/w")["xattrs"], &full("/w/d/l")["target"]), (&xattrs, &json!("//a//b/")));
    assert_eq!((&full("/w/f99")["data"], &full("/w/d/{a\n")["group"]), (&json!(large), &json!(3)));
}

#[test]
fn an_entry_that_has_gained_a_group_data_or_an_attribute_since_its_export_is_named() {
    let shell = Shell::with_cluster("--plain");
    let mut pipe = shell.pipe("");
    let gains = [("group", json!(2)), ("data", json!("AQ==")), ("xattrs", json!({"acl": ""}))];
    for (op, (field, value)) in
        ["create", "mkdir"].iter().flat_map(|op| gains.iter().map(move |it| (op, it)))
    {
        let (volume, path) = (format!("/{op}-{field}"), format!("/{op}-{field}/it"));
        pipe.ok(json!({"op": "mkdir", "path": volume}));
        pipe.ok(json!({"op": op, "path": path, "mode": 0o750, "mtime_ms": 5000}));
        shell.write("list", shell.run(&format!("export {volume}")));
        pipe.ok(json!({"op": "set_attr", "path": path, "mtime_ms": 5000, *field: value}));
        shell.fail(&format!("import list --into {volume}"), &format!("dropped {path}:"));

        // This form says nothing of the three.
        shell.write("list", format!("{} 0 750 0 5 it\0", if *op == "mkdir" { 'd' } else { 'f' }));
        shell.run(&format!("import list --into {volume}"));
    }
    for kind in ["file", "directory", "symlink"] {
        let record = json!({"path": "it", "kind": kind, "mode": 0o777, "owner": 0, "mtime_ms": 5,
            "target": "t", "data": "AQ=="});
        shell.write("list", format!("{record}\0"));
        shell.fail("import list --into /stray", "only a link can have a target");
    }
}

#[test]
fn an_import_that_is_stopped_is_finished_by_running_it_again() {
    let shell = Shell::with_cluster("--plain");
    let mut listing = String::new();
    for file in 0..200_000 {
        write!(
            listing,
            "/v{}/d{}/a-name-of-the-usual-length-{file}\0",
            file / 150_000,
            file / 2_500
        )
        .unwrap();
    }
    shell.write("list", listing);
    shell.run("mkdir /v1");
    shell.run("quota set /v1 --names 10000");
    shell.fail("import list", "a quota would be exceeded");
    shell.run("quota set /v1");
    let names_in = |volume| {
        let said = shell.run(&format!("quota get {volume}"));
        said.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()
    };
    let missing = 200_080 - names_in("/v0") - names_in("/v1");
    assert!(missing <= 50_000, "the first run left out {missing} entries");
    let said = shell.run("import list");
    assert!(said.contains(&format!("created {missing} entries and dropped 0")), "{said}");
    assert!(!shell.path("list.progress").exists());
    assert!(shell.run("quota get /v0").starts_with("names: 150060 used"));
    assert!(shell.run("quota get /v1").starts_with("names: 50020 used"));
    assert_eq!(shell.run("ls /v1/d79").lines().count(), 2_500);
}

#[test]
fn a_second_run_makes_what_has_gone_since_the_first() {
    let shell = Shell::with_cluster("--plain");
    let listing: String =
        (0..60_000).map(|file| format!("/d{}/file-{file}\0", file / 1000)).collect();
    shell.write("list", listing);
    shell.run("mkdir /v");
    shell.run("quota set /v --names 50000");
    shell.fail("import list --into /v/data", "a quota would be exceeded");
    shell.run("quota set /v");
    shell.run("mv /v/data /v/first-attempt");
    shell.run("import list --into /v/data");
    assert!(shell.run("quota get /v/data").starts_with("names: 60060 used"));
}

#[test]
fn the_deepest_path_is_imported_though_its_directories_overflow_a_command() {
    let shell = Shell::with_cluster("--plain");
    shell.write("list", "/a".repeat(2048) + "\0");
    assert!(shell.run("import list").contains("created 2048 entries"));
}

#[test]
fn a_malformed_or_cut_off_record_is_named_and_what_came_before_is_kept() {
    let shell = Shell::with_cluster("--plain");
    for (bad, complaint) in [("what\0", "write `/PATH`"), ("/v/half-a-na", "cut off")] {
        shell.write("list", format!("/v/good\0{bad}"));
        shell.fail("import list --allow-dropped", "record 2");
        shell.fail("import list --allow-dropped", complaint);
    }
    assert_eq!(shell.run("ls /v"), "good");
    shell.fail("import nowhere", "cannot read nowhere");
}

#[test]
fn a_listing_with_newlines_is_refused_unless_that_is_asked_for() {
    let shell = Shell::with_cluster("--plain");
    for lines in [1, 10_000] {
        shell.write("list", "/v/a\n".repeat(lines));
        shell.fail("import list --allow-dropped", r"-printf '%y %s %m %U:%G %T@ %P//%l\0'");
    }
    assert_eq!(shell.run("ls"), "");
    shell.run("import list --newlines");
    shell.write("list", "/v/b\n/v/cut");
    shell.fail("import list --newlines", "cut off");
    shell.write("list", "/v/c\n/v/d\0/v/e\n");
    shell.fail("import list --newlines", "leave out --newlines");
    assert_eq!(shell.run("ls /v"), "a\nb\nc");
}

/// Runs an import that must exit with `code`, and returns the paths that it says it dropped.
#[track_caller]
fn dropped_by(shell: &Shell, line: &str, code: i32) -> Vec<String> {
    let Output { status, stderr, .. } = shell.command(line).output().unwrap();
    let said = String::from_utf8(stderr).unwrap();
    assert_eq!(status.code(), Some(code), "{said}");
    let lines = said.lines().filter_map(|line| line.strip_prefix("dropped "));
    let mut paths: Vec<String> =
        lines.map(|line| line.split_once(": ").unwrap().0.into()).collect();
    paths.sort();
    paths
}

/// Runs a shell script in the test's folder.
fn sh(shell: &Shell, script: &str) {
    let status = Command::new("bash").args(["-ec", script]).current_dir(shell.path("")).status();
    assert!(status.unwrap().success(), "{script}");
}

#[test]
fn the_documented_find_forges_nothing_and_every_dropped_entry_is_named() {
    let shell = Shell::with_cluster("--plain");
    let tree = |name: &[u8]| shell.path("tree").join(OsStr::from_bytes(name));
    let kept = [" lead", "a\nf 9 4755 0 0 forged", "f 1 644 0 0 x", "tab\t\r\x1b[2J", "z\n"];
    fs::create_dir_all(tree(b"bad\xff\n")).unwrap();
    for name in kept.map(str::as_bytes).into_iter().chain([&b"bad\xff\n/child"[..]]) {
        fs::write(tree(name), "").unwrap();
    }
    // Each level adds 251 bytes, so the last 24 are beyond the longest path.
    let deep = "n=$(printf %0250d 0); for _ in {1..40}; do mkdir $n; cd -P $n; done";
    sh(&shell, &format!("cd tree; ln -s z link; mkfifo pipe; mkdir ~deep; cd ./~deep; {deep}"));
    let help = shell.run("import --help");
    let find = help.lines().find(|line| line.trim().starts_with("find ")).unwrap();
    sh(&shell, find.replace("/srv/acme", "tree").trim_end_matches('&'));

    for (flags, code) in [("", 1), ("--allow-dropped", 0)] {
        let dropped = dropped_by(&shell, &format!("import acme.list --into /v {flags}"), code);
        assert_eq!(dropped[..3], [r"/v/bad\xff\n", r"/v/bad\xff\n/child", "/v/pipe"]);
        assert_eq!(dropped.len(), 3 + 24);
    }
    let mut kept = [&kept[..], &["link"]].concat();
    kept.sort();
    assert_eq!(shell.run("ls /v --zero"), kept.join("\0") + "\0~deep/\0");
    assert!(shell.run("stat /v/link --full").ends_with("target:   z"));
    assert!(shell.run("quota get /v").starts_with("names: 23 used"));
}

#[test]
fn entries_that_conflict_or_cannot_exist_are_dropped_and_the_rest_are_imported() {
    let shell = Shell::with_cluster("--plain");
    for line in ["mkdir /v", "create /v/file", "mkdir /v/dir", "create /v/other --size 1"] {
        shell.run(line);
    }
    let huge = |name, size: u64| format!("f {size} 644 0 0 v/{name}");
    let records = [
        "/v/file/",
        "/v/file/a",
        "/v/file/b/",
        "/v/file/b/c",
        "/v/dir",
        "f 2 644 0 0 v/other",
        "/v/../x",
        "/top",
        &huge("huge", 1 << 53),
        &huge("large", (1 << 48) - 1),
        &huge("more", 1 << 48),
        "/v/dir/last",
    ];
    shell.write("list", records.join("\0") + "\0");
    let expected =
        "/top /v/../x /v/dir /v/file /v/file/a /v/file/b /v/file/b/c /v/huge /v/more /v/other";
    assert_eq!(dropped_by(&shell, "import list", 1).join(" "), expected);
    shell.fail("import list", "/v/../x: its path has a name that is empty, `.` or `..`");
    shell.fail("import list", "/top: a file must be inside a volume; name one with --into");
    assert_eq!(shell.run("ls /v"), "dir/\nfile\nlarge\nother");
    assert_eq!(shell.run("ls /v/dir"), "last");
}

#[test]
fn a_second_run_names_what_the_first_one_dropped() {
    let shell = Shell::with_cluster("--plain");
    let files = |volume| (0..30_000).map(move |file| format!("/{volume}/d/file-{file}\0"));
    let listing: String = files("a").chain(files("b")).collect();
    shell.write("list", format!("l 1 777 0 0 a/link\0{listing}"));
    for line in ["mkdir /a", "mkdir /a/d", "mkdir /a/d/file-7", "mkdir /b"] {
        shell.run(line);
    }
    for names in [1, 2] {
        shell.run(&format!("quota set /b --names {names}"));
        shell.fail("import list --allow-dropped", "a quota would be exceeded");
        shell.run("quota set /b");
        assert_eq!(dropped_by(&shell, "import list", 1), ["/a/d/file-7", "/a/link"]);
        shell.run("rm /b/d/file-0");
    }
}

fn mode_and_owner(shell: &Shell, path: &str) -> [u64; 2] {
    let stat = shell.pipe("").ok(json!({"op": "stat", "path": path}));
    ["mode", "owner"].map(|field| stat[field].as_u64().unwrap())
}

#[test]
fn directories_get_their_mode_and_owner_wherever_the_listing_has_them() {
    let shell = Shell::with_cluster("--plain");
    let records = ["d 0 700 5 1 \0", "d 0 750 6 1 private\0", "f 0 600 6 1 private/file\0"];
    shell.write("parents-first", records.concat());
    shell.write("children-first", records.into_iter().rev().collect::<String>());
    for listing in ["parents-first", "children-first"] {
        shell.run(&format!("mkdir /made-{listing}"));
        for top in [format!("/{listing}"), format!("/v/{listing}"), format!("/made-{listing}")] {
            for _ in 0..2 {
                shell.run(&format!("import {listing} --into {top}"));
                assert_eq!(mode_and_owner(&shell, &top), [0o700, 5], "{top}");
                assert_eq!(mode_and_owner(&shell, &format!("{top}/private")), [0o750, 6], "{top}");
            }
        }
    }
}

#[test]
fn a_directory_that_was_given_another_mode_or_owner_keeps_them_and_is_named() {
    let shell = Shell::with_cluster("--plain");
    for line in ["mkdir /v --owner 9", "mkdir /v/open --mode 777", "mkdir /v/same --mode 700"] {
        shell.run(line);
    }
    shell.write("list", "d 0 755 0 1 \0d 0 700 0 1 open\0f 0 600 0 1 open/f\0d 0 700 0 1 same\0");
    assert_eq!(dropped_by(&shell, "import list --into /v", 1), ["/v", "/v/open"]);
    assert_eq!(mode_and_owner(&shell, "/v"), [0o755, 9]);
    assert_eq!(mode_and_owner(&shell, "/v/open"), [0o777, 0]);
    assert_eq!(shell.run("ls /v/open"), "f");
}

#[test]
fn sparse_files_never_cause_another_file_to_be_dropped() {
    let shell = Shell::with_cluster("--plain");
    let file = |name: &str, size: u64| format!("f {size} 644 0 1 {name}\0");
    shell.write("one", file("sparse", (1 << 53) - 1) + &file("honest", 10));
    assert_eq!(dropped_by(&shell, "import one --into /one", 1), ["/one/sparse"]);
    assert_eq!(shell.run("ls /one"), "honest");

    let many: String = (0..32).map(|n| file(&format!("sparse-{n}"), (1 << 48) - 1)).collect();
    shell.write("many", many + &file("honest", 100));
    shell.fail("import many --into /many --allow-dropped", "would total 2^53 bytes");
}

fn time_of(shell: &Shell, path: &str) -> u64 {
    shell.pipe("").ok(json!({"op": "stat", "path": path}))["mtime_ms"].as_u64().unwrap()
}

#[test]
fn volumes_and_directories_get_their_times_wherever_the_listing_has_them() {
    let shell = Shell::with_cluster("--shards 2 --replicas 1 --lanes 1");
    let records = [
        "d 0 755 0 1.001 \0",
        "d 0 750 6 2.002 private\0",
        "d 0 755 0 3.003 private/open\0",
        "f 0 600 6 4.004 private/open/file\0",
    ];
    shell.write("parents-first", records.concat());
    shell.write("children-first", records.into_iter().rev().collect::<String>());
    for listing in ["parents-first", "children-first"] {
        for top in [format!("/{listing}"), format!("/v/{listing}")] {
            for _ in 0..2 {
                shell.run(&format!("import {listing} --into {top}"));
                let paths = ["", "/private", "/private/open", "/private/open/file"];
                let times = paths.map(|path| time_of(&shell, &format!("{top}{path}")));
                assert_eq!(times, [1001, 2002, 3003, 4004], "{top}");
            }
        }
    }
    // The list of volumes has its own copy of their attributes.
    let root = shell.pipe("").ok(json!({"op": "list", "path": "/"}));
    assert_eq!(root["entries"][0]["mtime_ms"], 1001, "{root}");
}

#[test]
fn an_entry_whose_time_cannot_be_stored_is_imported_and_named() {
    let shell = Shell::with_cluster("--plain");
    shell
        .write("list", "d 0 755 0 -1 \0f 1 644 0 -0.5 old\0f 1 644 0 0 zero\0f 1 644 0 1e20 far\0");
    for (flags, code) in [("", 1), ("--allow-dropped", 0)] {
        let named = dropped_by(&shell, &format!("import list --into /v {flags}"), code);
        assert_eq!(named, ["/v", "/v/far", "/v/old"]);
    }
    let times = ["/v", "/v/old", "/v/zero", "/v/far"].map(|path| time_of(&shell, path));
    assert_eq!(times, [0, 0, 0, (1 << 53) - 1]);
}

#[test]
fn split_directories_take_their_listed_times() {
    let shell = Shell::with_cluster("--shards 2 --replicas 1 --lanes 1");
    for line in ["split --pause", "mkdir /v", "mkdir /v/x", "split /v --at m", "split /v/x --at m"]
    {
        shell.run(line);
    }
    shell.write("list", "f 0 644 0 3 x/y\0d 0 700 5 2 x\0d 0 755 0 1 \0");
    shell.run("import list --into /v");
    assert_eq!(["/v", "/v/x", "/v/x/y"].map(|path| time_of(&shell, path)), [1000, 2000, 3000]);
    assert_eq!(mode_and_owner(&shell, "/v/x"), [0o700, 5]);
    shell.run("verify");
}
