//! A restore is refused if a collector may have erased the contents of the files that it brings back.

use std::time::Duration;

use crate::archive::{Archiver, catch_up};
use crate::site::{Site, sharded};

fn said_by(site: &Site, words: &str) -> (bool, String) {
    let output = site.command(words).output().unwrap();
    (output.status.success(), String::from_utf8(output.stderr).unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_plain_backup_that_is_older_than_a_floor_needs_the_operators_word() {
    let site = Site::new(&sharded(1)).await;
    for words in [
        "mkdir /v",
        "collect on /v --floor 1h",
        "backup --to young",
        "collect on /v --floor 0s",
        "backup --to old",
    ] {
        site.run(words);
    }
    let (is_done, said) = said_by(&site, "restore --from young --dir first --generation 1");
    assert!(is_done && said.contains("lacks commands that came after this moment"), "{said}");

    let restore = "restore --from old --dir second --generation 2";
    site.refuses(restore, "/v collects with a floor of 0 s");
    assert!(!site.dir.path().join("second").exists());
    site.run("restore --from old --check");
    site.run(&format!("{restore} --assume-contents"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_shows_each_volume_that_collected_too_soon_after_the_moment() {
    let mut site = Site::with_long_journals(&sharded(2)).await;
    let run_all = |lines: &[&str]| lines.iter().for_each(|it| drop(site.run(it)));
    let (exposed, safe) =
        (["bare", "begun", "lowered", "ended", "spread"], ["kept", "never", "raised"]);
    exposed.iter().chain(&safe).for_each(|it| drop(site.run(&format!("mkdir /{it}"))));
    run_all(&["collect on /bare", "collect on /lowered --floor 1h", "collect on /kept --floor 1h"]);
    run_all(&["split /spread --at m"]);
    let archiver = Archiver::start(site.command("archive run --to vault"));
    let status = || site.command("archive status vault");
    let moment = catch_up(&site, status).await.last;

    run_all(&[
        "collect on /begun",
        "collect on /spread",
        "collect on /ended",
        "collect off /ended",
    ]);
    run_all(&["collect on /lowered --floor 0s", "collect on /lowered --floor 1h"]);
    run_all(&["collect on /kept", "collect on /raised --floor 1h", "collect on /raised"]);
    catch_up(&site, status).await;
    site.nodes.kill_all();
    drop(archiver);

    for (into, is_allowed) in [("--dir new --generation 1", false), ("--check", true)] {
        let (is_done, said) =
            said_by(&site, &format!("restore --from vault --at slot:{moment} {into}"));
        let is_named = |volume: &&str| said.contains(&format!("/{volume} "));
        assert_eq!(is_done, is_allowed, "{said}");
        assert!(exposed.iter().all(is_named) && !safe.iter().any(is_named), "{said}");
        assert!(!said.contains("lacks commands"), "{said}");
    }
    let (is_done, said) =
        said_by(&site, "restore --from vault --at latest --dir new --generation 1");
    assert!(is_done && said.contains("warning: /bare collects"), "{said}");
    site.run(&format!(
        "restore --from vault --at slot:{moment} --dir old --generation 2 --assume-contents"
    ));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_moment_grows_older_after_its_archive_has_ended() {
    const FLOOR: Duration = Duration::from_secs(10);
    let mut site = Site::with_long_journals(&sharded(1)).await;
    site.run("mkdir /v");
    site.run(&format!("collect on /v --floor {}s", FLOOR.as_secs()));
    let archiver = Archiver::start(site.command("archive run --to vault"));
    let status = || site.command("archive status vault");
    let moment = catch_up(&site, status).await.last;
    site.run("mkdir /v/later");
    catch_up(&site, status).await;
    drop(archiver);
    site.nodes.kill_all();

    tokio::time::sleep(FLOOR).await;
    let restore = format!("restore --from vault --at slot:{moment} --dir new --generation 1");
    site.refuses(&restore, "/v collects with a floor of 10 s");
}
