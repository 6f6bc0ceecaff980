# more-replicas-drop-copies

**Who found it.** An independent test of the operator's tools.

**How it showed.** A cluster with `--replicas 4 --copies 3` was restored with `--replicas 5`, and then trimmed on two copies.

**Cause.** Any change of the number of replicas dropped `copies`.

**Fix.** A number above the write quorum stays while the shard has that many replicas.

**Test.** The case of this name.
