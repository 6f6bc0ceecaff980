# A new replica waited for each dead peer in turn

**How it showed.** In the simulator's `--healing --outages`, a zone and then a replica were lost. The successor asked its peers for help in turn, and gave each dead one 4.5 s, doubled
after each. Meanwhile the shard had one copy, and the log was not trimmed.

**Fix.** Peers already report to each other several times a second. A replica gives up on a source that has not begun, if that source is silent while another peer is heard. A source that is heard keeps
the long wait, since its disk may be slow. `a_cluster_gets_through_outages_unaided_and_with_few_changes` failed in 4 of 64 seeds before.
