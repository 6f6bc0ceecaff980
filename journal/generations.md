# Generations: a restore that cannot repeat a token

## The problem

A restore skipped 2^42 positions. At a million positions a second the old cluster passes that in 51 days, so a restore
of an older backup would give out its fencing tokens again. Two restores of one backup always gave out the same ones, and so,
nearly, did restores of Monday's backup and then Sunday's. This was found by reading.

No promise may depend on a clock, and numbers in JSON must stay below 2^53.

## What any solution needs

A backup cannot know what happened after it. So a restore can pass all of the old cluster's positions only if that cluster had
**an upper bound that it could never cross**. And two restores that read the same bytes can differ only if
**something outside the backup remembers the first**.

## Options

These were compared on paper. Only the last was built.

| Option | Why not |
| --- | --- |
| Skip further | It only moves the day. Nothing stops the old cluster from getting there |
| Skip by the backup's age | It needs no record and no bound, which is attractive. But it trusts two machines' clocks and an assumed top rate, and a wrong clock fails silently. At 10 million a second, the whole space lasts 28 years even for an idle cluster |
| Ask the old cluster for its position | It is usually gone, and if it is not, it goes on |
| A random generation | Tokens must rise, and not merely differ |
| A wider token, with the generation in a field of its own | Every system that compares tokens would have to change |
| The operator always names the generation | It is correct, but it relies on memory during an emergency. It remains as `--generation` |
| Record restores inside the backup | It covers one backup restored twice, but not Sunday's after Monday's |
| **Fixed generations, recorded beside the backups** | Built |

A generation is the top five bits of a position, so the log and the checkpoints store nothing new. A lane skips a batch that
would cross the boundary. Every shard sees each batch's width, so all skip the same ones.

| Size | Generations | One lasts, at a million a second | At 10 million |
| --- | --- | --- | --- |
| 2^46 | 128 | 2.2 years | 81 days |
| 2^48 | 32 | 8.9 years | 326 days |
| 2^50 | 8 | 36 years | 3.6 years |

We chose 2^48. Running out of positions stops writes, while running out of generations only asks the operator to accept a risk.

## What it costs

- A cluster now has a last write. Going on takes a backup and a restore, which is an outage. A setting in the log could
  move a serving cluster to a generation that the operator has reserved. It was not built, since no cluster is within years of needing it.
- Writes at the end were dropped and timed out. They are [now refused](bugs/generation-ends-in-timeouts.md).
- A restore writes beside the backup, and needs `--generation` where it may not.
- A record that was deleted or left behind cannot be detected. Only the guarantee about other restores depends on it.

## A configuration was restored twice

An independent review ran `restore --data` a second time with the same `cluster.toml`, after stopping the first cluster. Both clusters gave
their first new file the ID 281474976710658. Only `init --restore` chose a generation, and the check for a first start needs a node that is up.
Each restored acceptor is now recorded beside the generations. Choosing the generation in `restore --data` would not do, since all hosts must
agree on it. Requiring the record would oblige every host to hold credentials that can write to the backups, so it is made only where it can be.

## A wrong guess

Refusing only clients' commands near the end looked gentler. But a token is the position of the vote that settles its
transaction, which may come any time later. That would have needed a margin, and so been unlikely to fail, but not unable to.
