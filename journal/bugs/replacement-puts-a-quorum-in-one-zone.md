# replacement-puts-a-quorum-in-one-zone

**How it showed.** Tried as a new user would on three zones, `gridlog member replace` put the northern acceptor's successor in the east. It succeeded, and only then printed "may LOSE DATA". `health` said "All is well".

**Cause.** The check for `--force` compared only the worst loss of one *node* before and after. `health` did not look at hosts or zones.

**Fix.** Every change passes through one check, which now refuses a new concentration: a write quorum, or every replica of a shard, on one host or in one zone. Each is compared by itself, so a risk that one shard already runs excuses no other.
`member replace` checks its last step before it takes its first, so a refusal leaves no new node behind. `grid reshape` used to drop a column's last rows, and now drops those of the most crowded zone, so that it is not refused needlessly.

`health` reports `copies_in_one_place`.

| When `health` warns | Why or why not |
| --- | --- |
| Only if the change was forced | Nothing records that, and the risk is the same |
| Only if there are enough zones to spread this grid | Once a lost zone's last node has been replaced in the other two, the warning would vanish |
| Whenever there is more than one host or zone (chosen) | Two are always enough for a layout that loses no data, such as 2 × 2 with a row in each |

**Tests.** `putting_every_copy_of_a_write_in_one_zone_or_on_one_host_counts_as_weakening`, `a_new_shard_must_be_spread_as_well_as_the_others`, `a_column_that_shrinks_keeps_an_acceptor_of_each_zone`,
`a_host_or_zone_with_every_copy_of_a_write_is_a_trouble_unless_it_is_the_only_one`, and on real processes `putting_a_write_quorum_in_one_zone_needs_force_and_is_a_trouble_until_it_is_undone`.

**Cost.** A cluster of three rows on two hosts or zones now has a lasting warning. A host's names are not resolved, so two names for one machine count as two hosts.
