# The operator gives the generation

## The problem

A restore chose the [generation](generations.md) after the latest one on record. That is right only if the records are complete, and five fixes had gone into proving so: markers for each
backup and folder, links between places, a count of the replicas that had heard of a place, and notes on each machine. Two tests still showed two clusters with one generation. In one the records were
[rolled back](bugs/rolled-back-records-repeat-tokens.md), and in the other [a place was unknown](bugs/unknown-place-repeats-tokens.md). A third found that a user without a home kept no note, and was not warned.

A first restore, and a second one after a rollback, read the same bytes. So no rule can choose rightly in both.

## Options

An independent review compared these on paper.

| Option | Outcome |
| --- | --- |
| Start at 4.2 million times the seconds since the cluster began | An earlier restore that still takes 900,000 writes a second reaches the tokens of one made an hour later in under four hours |
| A range for each minute | It takes 73 bits, and a token has 53 |
| A random start | Tokens would differ, but could fall |
| More evidence that the records are complete | Each piece can be rolled back too |
| **Always demand `--generation`** | Built. It costs one flag |

The first design had turned the last one down, because it relies on memory in an emergency. But the number can be found again: it is the highest token that any store has seen, divided by 2^48.

## What went, and what stayed

The automatic choice went, with its retry after a lost race, both kinds of marker, the count of replicas and the address that led nowhere. Release 0.3.0 finds no marker beside a new backup, so it asks for a number too.

Records, links and notes stayed, as vetoes. A note that conflicts now refuses, where it used to warn. An operator who repeats a number after all of them are gone still gets repeated tokens.

## Two things that the plan missed

- `--force` both allows `--no-tls` and takes a used generation. That was harmless while a restore without TLS could leave the number out. Once it had to give one, every such restore would have lost its veto.
  So beside `--no-tls`, only the backup's own generation is forced, which is what a rehearsal needs.
- With a given number, every failure to write the record was passed over, so that a read-only bucket could be restored. That would now have covered every restore, and `restore-is-cut-short` demands that a failed sync
  fails it. An I/O error of the disk is now fatal, and a store that refuses the write is not.
