# demo-leaves-resume-records

**How it showed.** A machine that had run the tests for a day had 64,000 files named `gridlog-*` in `/dev/shm`, which took 250 MB of its memory. The demo, which says that it cleans up, left three each time.

**Cause.** Each acceptor keeps a resume record there, which must outlive its process. Nothing removed the records of a cluster that had been thrown away.

**Fix.** A `LocalCluster` that made its cluster removes the records when it is dropped. That covers the demo, `gridlog chaos`, the drills and most tests. `gridlog up` keeps them, since its cluster
may be started again. The harness of the tests that run `gridlog up`, and the measuring scripts, remove their own.

An acceptor could instead remove the records whose folders have gone. That was not built: a folder can be out of sight in another mount namespace, and removing its record would cost that cluster availability.

**Test.** `the_demo_survives_its_leader_and_cleans_up` in `crates/cli/tests/commands/up.rs`.

**What remains.** Deleting the folder of `gridlog up`, or killing the demo with SIGKILL, leaves 4 KiB for each acceptor until the next reboot. The test programs `commands` and `data` still leave 219 files together, since some of their clusters are made in other ways, such as by a restore.
