# change-counts-on-a-silent-node

**How it showed.** An independent review made changes at random beside nodes that were down, frozen or cut off. Two unbatchers of three had been cut from the other servers for 12 s, and
`gridlog health` named the links. `member remove` of the third exited 0, and no request was answered afterwards. `member move` did the same to the last proxy leader and the last leader that could work.

**Cause.** The [check of a change](change-counts-on-a-node-that-cannot-work.md) took an unbatcher's word that it was not cut off. But an unbatcher finds that out only once a client has tried it, and
clients were using the sound one. A leader or a proxy leader counted if it answered at all. The leader checks those two roles for a removal, but not for a move.

**Fix.** The command also looks at the silent links that the nodes report (`has_links` in `client/src/admin/health/outage.rs`). Without `--force` it refuses to stop the last node of a role that
has the links which that role needs. It refuses all that it refused before.

**Tests.** `a_change_may_not_count_on_a_node_whose_cut_shows_only_in_silent_links` in `client/tests/health.rs`, and the case of this name, whose three variants all failed before.

**Cost.** Such a change needs `--force`. A cut that was under 5 s old still passed, until [a later fix](fresh-cut-lets-a-harmful-change-pass.md).
