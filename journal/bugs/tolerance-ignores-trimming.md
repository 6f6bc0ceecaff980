# tolerance-ignores-trimming

**How it showed.** `gridlog init --grid 5x1 --write-quorum 3 --replicas 3` said "It keeps serving when any one node is lost". An independent review killed one replica on a small disk. The log filled, and all writes stopped.
Until it was full, `health` named only the node that was down.

**Cause.** The log is trimmed below what `Q` replicas of every shard have saved, or all of them if a shard has fewer. The guarantees said so, but `Loss::of` counted a shard as fine while it had one replica. The same promise was false for
two replicas with `Q` = 2, and for the default four replicas of five rows when a zone with two of them is lost.

**Fix.** `Loss::Trimming` lies between no loss and an outage. `init` and every change print it for a node, a host and a zone. A change after which one node's loss would stop trimming needs `--force`. `health` and `status` say that the log
is not trimmed, and that writes will stop, as soon as too few replicas are saving.

**What is not fixed.** Such a layout still stops. The cure is to count the copies for trimming apart from `Q`. `health` calls it well while all its replicas are up, as it does a layout with one leader.

**Tests.** `a_layout_whose_log_would_fill_without_a_node_or_a_zone_says_so`, `only_a_risk_that_is_new_counts_as_weakening` and `a_shard_with_fewer_replicas_up_than_the_write_quorum_is_said_to_stop_trimming`.

**Cost.** Going from three replicas to two, or raising `Q` to the number of replicas, now needs `--force`. `raised-quorum-ignores-replicas` gives that flag, since the command's own refusal would otherwise pass for the leader's.
