# replaced-machines-do-not-start-again

**Who found it.** An independent test of the operator's tools.

**How it showed.** Three bugs had this cause.

- Once every first machine had been replaced, `gridlog host` started nothing after a power cut.
- With `--interface`, the old machine went on running a node that had been moved, and the two processes took each other's links.
- A first machine that was drained and added again started its removed nodes, and exited with status 0 before it had asked for the new ones.

**Cause.** `host` began from the first membership, and its supervisor only ever added names.

**Fix.** `Residents` takes the latest membership among the machine's folders and the cluster's answer. It asks the servers that those name, as well as the seeds. The supervisor starts a node only if that membership, or a later one in the node's own
folder, puts it on this host. It exits only when the membership has no node there. It never stops a node, since one peer's answer may be old.

**Options.** Starting every folder in `--data` would revive moved nodes and replaced acceptors.

**Test.** `a_host_runs_a_moved_node_only_at_its_new_address_even_if_no_server_answers`.

**Cost.** `host` asks the cluster for up to a second before it starts any node. After `member move` to another name of the same machine, the service needs the new `--host`. On a drained machine, `host` now fails at its start.
