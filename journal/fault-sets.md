# One definition of what fails together

## The problem

Four pieces of code each had their own idea of it. The healer took a node's zone, or else its host. Trimming took the zone's label alone. The
operator's guards took both, and counted the nodes without a label as one more zone. `health` counted replicas. Independent tests found ten ways to
lose data or give a wrong answer between those, such as [healer-seats-two-on-one-host](bugs/healer-seats-two-on-one-host.md) and
[two-copies-on-one-host](bugs/two-copies-on-one-host.md). The simulator saw none, since it gave every node its own host.

## The design

`Membership::fault_sets` gives each host, and each zone with every node on its hosts. A host without a zone is in every zone. Three rules use the sets.

| Rule | Says | Used by |
| --- | --- | --- |
| `CopyRule` | A trimmed slot has so many copies, and not all in one set | Trimming, the leader's vetting, moves, the healer, `health` |
| `FaultSets::may_replace` | No set gains a member of a column or shard, unless it has none | The healer, `member drain` |
| `Risks::harms` | All that goes wrong without some nodes | `init`, the guards, `health --may-stop` |

The leader computes the copy rules once for each membership.

## The exceptions, and why

- **A set may hold every copy if it is one of a shard's two places and has a write quorum.** Its loss can lose writes in any case. Without the
  exception, a cluster on two hosts would stop trimming whichever it lost.
- **A cluster on one machine goes by its nodes' labels.** Otherwise every zone would hold every node, and zones could not be tried out there.
- **A host without a zone is no excuse.** It counts in every zone when that makes a rule stricter. It does not count towards the write quorum of the first
  exception, and its death does not free a place in any zone.

## What was rejected

- **Running the operator's guard on every repair.** It forbids the shrink of a 3 × 1 grid, and keeps a grid in two zones from growing again.
- **Two zones whenever the shard is in two.** It says nothing of hosts.
- **A rule in `Membership::check` that a host has one zone.** Existing memberships must pass that check, and `member move --zone` corrects a host one
  node at a time. Only a new node is refused a second zone.
- **Refusing a new host without a zone.** `--zone` is documented as optional, and the host is safe when it counts in every zone.

## The tests

`crates/log/cluster/tests/fault_sets.rs` knows where each machine is from its name, and never asks the sets. It checks over 2,500 layouts of `init`, and
random runs of repairs and unforced orders from a third of them.
