# A client made from seeds changed clusters

**How it showed.** A Rust client was made with `Cluster::from_seeds`. Its cluster lost a machine, and a restore was
rehearsed there on the same ports. Some of the client's later writes were acknowledged by the rehearsal, and were not in
its own cluster.

**Cause.** Such a client never learned its cluster's ID, so every connection accepted any cluster. It also took any
cluster's membership if the epoch was later.

**Fix.** The `Directory` keeps the cluster ID and genesis hash of the first node that answers, under its lock, and every
later greeting carries them. Several seeds may be greeted before the first answers, so each connection's reply is also
checked, before any frame behind it is read. Sessions and `admin` share that check. Requests go only to a pair of nodes
that have answered, so none reaches another cluster. `from_seeds_of` takes the ID beforehand.

A request that times out with no pair, while the last node to answer was of another cluster, fails as the new
`Failure::OtherCluster`. That also goes for clients made from a `cluster.toml`.

**Tests.** `crates/log/client/tests/session/clusters.rs`, and with real processes
`a_seeded_client_is_told_when_another_cluster_has_taken_its_addresses`.

**Cost.** After a restore, a program that was given seeds needs a new `Cluster`. One lock for each connection.
