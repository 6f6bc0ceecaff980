# Clients went on with a cluster that had been formatted again

**How it showed.** An independent review of `seeded-client-changes-clusters` found it. Every node was wiped, and formatted again from
the same `cluster.toml`. A client that only read then got `not_found` for its files, and an idle one opened a session and wrote to the
empty cluster. Neither got an error.

**Cause.** Clients knew their cluster only by its ID, which is in `cluster.toml`. What had changed was the ID of the log.

**Fix.** A node's welcome names its log. A node that joins another log sends a new welcome before any result from it, on the same
connection. A `Cluster` keeps the log of its first result, and drops any connection whose welcome names another. Its requests then fail as
`OtherCluster`. A welcome alone settles nothing, since it may come from a node that was left behind in an earlier log.

A gateway may be restarted along with the cluster, so it names its log in the header `gridlog-log`. The Go and Python clients send the first
that they are given with every call, and the gateway refuses another as `other_cluster`. A node's own clients follow the node's log.

A write that is in flight when a node changes logs cannot run in the new one, which does not know its session.

**Tests.** `no_answer_is_taken_from_a_log_that_has_begun_again`, `a_node_tells_its_clients_when_it_joins_a_log`,
`a_client_that_only_reads_is_told_when_its_cluster_has_been_formatted_again`, and one test each in Go and Python.

**Cost.** Nine more bytes in a welcome. After a log has begun again, gateways must be restarted and programs need new clients.
