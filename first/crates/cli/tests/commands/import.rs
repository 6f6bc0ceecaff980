//! Loading a listing.

use std::fmt::Write;

use serde_json::json;

use crate::harness::Shell;

#[test]
fn an_import_keeps_attributes_makes_missing_directories_and_passes_over_links() {
    let shell = Shell::with_cluster("--plain");
    shell.write("list", "d 4096 755 0 1.0 \nd 4096 700 5 2.5 d\nf 7 640 6 3.25 d/a b\nl 1 777 0 4 d/link\n/x/y/z\n/e/\n");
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
fn an_import_that_is_stopped_goes_on_from_where_it_was() {
    let shell = Shell::with_cluster("--plain");
    let mut listing = String::new();
    for file in 0..200_000 {
        writeln!(
            listing,
            "/v{}/d{}/a-name-of-the-usual-length-{file}",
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
    let said = shell.run("import list");
    let reread: u64 = said.split_whitespace().nth(1).unwrap().parse().unwrap();
    assert!(reread <= 50_000, "{said}");
    assert!(!shell.path("list.progress").exists());
    assert!(shell.run("quota get /v0").starts_with("names: 150060 used"));
    assert!(shell.run("quota get /v1").starts_with("names: 50020 used"));
    assert_eq!(shell.run("ls /v1/d79").lines().count(), 2_500);
}

#[test]
fn the_deepest_path_is_imported_though_its_directories_overflow_a_command() {
    let shell = Shell::with_cluster("--plain");
    shell.write("list", "/a".repeat(2048));
    assert!(shell.run("import list").contains("created 2048 entries"));
}

#[test]
fn a_bad_line_is_named_and_what_came_before_is_kept() {
    let shell = Shell::with_cluster("--plain");
    for (bad, complaint) in
        [("/v/../x", "is not a path"), ("what", "write `/PATH`"), ("/top", "--into")]
    {
        shell.write("list", format!("/v/good\n{bad}\n"));
        shell.fail("import list", "line 2");
        shell.fail("import list", complaint);
    }
    assert_eq!(shell.run("ls /v"), "good");
    shell.fail("import nowhere", "cannot read nowhere");
}
