# order-trusts-an-old-membership

**How it showed.** In the independent check of the promises, `gridlog settings set session-ttl 90s` exited 0 and printed the new value, but changed nothing. All nodes had been killed 0.1 s into the command.
Sessions then expired after the 2 s that an earlier command had set.

**Cause.** A command starts from the first membership, which is in its configuration. It asks the nodes for their status, and fetches a later membership if one of them has it. If that fetch failed, the survey was returned
with the old membership and a live leader. In that membership the TTL was 90 s already, so there seemed to be nothing to do. Any order that changes nothing in an older membership could end so,
and `verify` and `health` could judge an old list of replicas.

**Fix.** `admin::status` fails with `Outdated` if a server that leads or serves is in a later epoch than the membership that it has. An operator's command asks again until its timeout, and other commands report the error.

**Test.** The fault suite's case of this name lets a command open only its first few connections. Without the fix, it exits 0 and changes nothing with one or two.

**Cost.** `gridlog status` fails in that case, where it showed the old membership.

**What this does not cover.** A command that reaches only a deposed leader is [another bug](order-trusts-a-deposed-leader.md).

**An independent attack** let one call to each node through, and reset the rest. `settings set` failed and changed nothing. By reading, every operator's command gets its membership from `Operator::survey`, which has this check.
`Outdated` needs a node of the later epoch that is at work. Without one, [the acceptors' confirmation](drain-trusts-a-deposed-leader.md) fails instead.
