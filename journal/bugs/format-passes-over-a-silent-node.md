# format-passes-over-a-silent-node

**Who found it.** An independent test of the operator's commands.

**How it showed.** `gridlog format` formatted the replaced disk of an acceptor that had served, while its peers were frozen.

**Cause.** Every timeout counted as a node that is down, though a frozen one accepts the connection.

**Fix.** If the answers settle nothing, the command connects once more to each node that timed out, and refuses if one accepts. A machine that is off still counts as down, since that is usual at a first start.

**Test.** The fault case of this name.

**Cost.** A first `format` must be repeated if a peer has bound its port and then stays silent through three surveys.

A frozen sidecar does not count, since it has no disk and its word is not believed. At first it did, and one hung frontend could then keep a cluster from being formatted.
