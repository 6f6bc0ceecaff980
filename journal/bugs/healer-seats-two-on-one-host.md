# healer-seats-two-on-one-host

**Found by** an independent test of healing.

**How it showed.** The healer gave a seat to a spare on the host of another acceptor of the column. That host then acknowledged writes alone, and they
were lost with its disk. It took a spare without a zone's label, one with a dead node's label, or a cluster in one zone.

**Cause.** The healer compared a node's zone if it had one, and otherwise its host, but never both.

**Fix.** `FaultSets::may_replace` checks every one of the spare's [fault sets](../fault-sets.md). A new node takes the zone of its host.

**Test.** `a_spare_on_the_host_of_another_seat_of_the_column_is_not_seated`, and `neither_repairs_nor_unforced_orders_let_one_host_or_zone_lose_data`.

**Cost.** A grid that has only such spares shrinks, or stays shrunk.
