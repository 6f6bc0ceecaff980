//! The settings of a volume that collects its dead files.

use crate::harness::Shell;

#[test]
fn a_setting_that_is_not_given_stays_as_it_is() {
    let shell = Shell::with_cluster("--plain");
    shell.run("mkdir /v");
    let on = |flags: &str| shell.run(&format!("collect on /v {flags}"));
    let both = |floor| format!("/v reports dead files and overwrites, with a floor of {floor}");
    assert_eq!(on("--overwrites"), both("0s"));
    assert_eq!(on(""), both("0s"));
    assert_eq!(on("--floor 3h"), both("3h"));
    assert_eq!(on(""), both("3h"));
    assert_eq!(on("--floor 1h"), both("1h"));
    assert!(shell.run("remains").split_whitespace().rev().take(2).eq(["1", "3600"]));

    shell.fail("collect on /v --no-overwrites", "give --floor too");
    assert_eq!(on(""), both("1h"));
    let without = "/v reports dead files but no overwrites, with a floor of 2h";
    assert_eq!(on("--no-overwrites --floor 2h"), without);
    assert_eq!(on(""), without);
    shell.fail("collect on /absent", "/absent");
    shell.fail("collect on /v/below", "volume");
}
