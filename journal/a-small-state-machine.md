# A small `StateMachine`

## The problem

The trait had 40 methods, and seven were required. The other 33 had arrived one at a time, mostly for the namespace, and stood in the
order of their arrival: `read` came after two methods for release 0.1, and six methods for uneven backups stood between `size_bytes` and
`checkpoint`. A new user could not see which ones mattered. More were about to be added, for records and for streams.

The new shape had to meet three conditions:

1. A machine with only the seven required methods compiles unchanged.
2. Opting into a part takes one line.
3. Calls on the hot path stay direct. `lookups` is called for every query, and `is_stored` and `on_behalf_of` for every write.

## Options

| Option | Result |
| --- | --- |
| An associated type for each part, such as `type Feed = NoFeed` | The natural form. Stable Rust cannot give an associated type a default, so every machine would need six more lines. Fails 1 |
| Supertraits, with an empty `impl` for each unused part | Six more lines again. Fails 1 |
| The parts as type parameters of `gridlog_node::run` | They would spread through every generic type of the executor and the replica, and a restore could be given other parts than the nodes. Not built |
| `fn feed(&self) -> Option<&dyn Feed>` | Half of the methods take no `self`, since they run where no partition exists. Not built |
| **An associated constant that holds function pointers** | A constant may have a default. Chosen |

`const PARTS: Parts<Self> = Parts::NONE.with_transactions()` compiles only if the machine implements `Transactions`.

A call through a function pointer looks dynamic, so we read the assembly. A generic function that added `lookups` (three times the query's
length, in a test machine) to the absent `is_stored` compiled, with `rustc -O` 1.95, to `lea`, `inc` and `ret`. Both calls were inlined.

## What went where

`StateMachine` keeps twelve methods: the seven, `restores` and `audit`, and three hints for speed (`prefetch`, `read_all`, `into_checkpoint`).

The plan had five parts. Four methods fitted none of them: `is_stored`, `on_behalf_of`, `read_part` and `has_routes`. All four exist
because the namespace moves data between partitions and its clients must follow, so they became a sixth part, `Routing`.

## What it costs

- A machine that implements a part's trait and does not name it in `PARTS` compiles, and the part is never called. We found no way to
  make that a compile error. The guide and the changelog say so in bold.
- A call site reads `(S::PARTS.feed.topics)(&machine, …)`, which is clumsier than a method call. A blanket trait would have hidden that,
  at the price of writing every signature a third time.
- Each part states what its absence means, beside the defaults of its own methods. Those one-line bodies appear twice.
