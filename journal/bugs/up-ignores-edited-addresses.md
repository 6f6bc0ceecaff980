# `gridlog up` could not resume a cluster whose addresses had been edited

**How it showed.** An independent review of [the procedure for new addresses](readdressed-cluster-cannot-start.md) tried it on a local cluster whose membership had changed.
`gridlog up` refused to start because an *old* port was taken. By reading, with the old ports free it waited a minute for the nodes to listen there, and then stopped them. Nothing was lost.
With no loopback address left in the file, it started no node and waited for ever.

**Cause.** The launcher keeps the latest membership in `members.json`. The nodes corrected their copies by the edits, and the launcher did not.

**Fix.** The launcher corrects its copy by the same `Readdressing`. For that, `members.json` also has the first membership as the configuration last had it.
An edit that would give two members one address is refused before anything is started or written, and so is a cluster with no node on this machine.

**Tests.** `a_cluster_resumes_after_each_edit_of_its_addresses` and `a_cluster_with_no_node_on_this_machine_is_not_launched` in `cli/tests/commands/membership.rs`.

**Cost.** One more key in `members.json`.
