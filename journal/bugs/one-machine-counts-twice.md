# one-machine-counts-twice

**Found by** an independent test that began from reading the code.

**How it showed.** `member replace` named a machine in another way than the hosts file had. It needed no `--force`, and `health` found nothing, though
that machine then had two acceptors of three. An acknowledged write was lost with its disk.

**Cause.** Hosts were told apart by the text of their names.

**Fix.** From format 5, each server but a batcher or unbatcher tells the leader nodes a hash of its boot ID and network namespace, and on loopback of
its address too. The leader logs the names that share one as aliases, in a change of its own, and gives up any change that was judged without them.
The fault sets then count those names once, with no lookup and while the nodes are down. An alias ends when the names report different machines. A
cluster that is all on one machine records none, so that it can stand for one on many. Clients of format 4 read a membership of any later format, and
would fail on a new field, so on the wire the aliases are entries of `former_names`. `localhost` and 127.0.0.1 count as one in any format.

**Test.** `copies_under_two_names_of_one_machine_count_once`, the other tests in `scripts/places.rs`,
`format_5_keeps_the_aliases_in_the_layout_of_format_4`, and the fault case of this name.

**Cost.** Two small messages a second from each such server to each leader node. A `member replace` that is refused for this reason leaves its new
node behind as a spare, since that must run before it can be recognized.
