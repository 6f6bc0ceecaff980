# Regrouping the crates

**The problem.** Twenty crates lay side by side, so the folders did not show what was the log, what was built on it and what only tested it.
`gridlog-node` and `gridlog-backup` depended on `gridlog-client`, which depended on all of `gridlog-metadata`. So a program with its own state machine linked the file service.

**What was done.** The crates moved into `crates/log`, `crates/services`, `crates/testing` and `crates/measuring`. The client became two crates.
`gridlog-client` keeps its name, path and public items, because users' programs name them. The log's half is `gridlog-log-client`.

Three things tied the log's half to the namespace. `Pipeline` drove a `Router`, and now drives a `Layer`. The feed took its error from the namespace's watch, and now owns it.
The third was the cache of routes in `Cluster`, whose methods `routes` and `with_routes` are documented. Three designs were tried for it:

| Design | Outcome |
| --- | --- |
| An opaque value in `Cluster`, and a trait in the namespace's crate that adds the two methods | Not kept. A program that calls `cluster.routes()` would have to import the trait |
| A second `Cluster` in the namespace's crate, which dereferences to the log's | Built, and not kept. `Client::new(&Cluster::load(path)?, options)` did not compile, since `?` prevents the coercion. One of our own examples is written that way. It also repeated seven constructors |
| One type, `ClusterWith<R>`, and an alias in each crate | Kept. Every caller in the workspace compiled unchanged. The cost is a type parameter on the functions of `admin` |

`scripts/` and `peers/` stayed where they were, so that one command can measure an old commit and a new one. `tools/store-comparison`, the trial of RocksDB, was deleted. It is in `766c1b1c`.
