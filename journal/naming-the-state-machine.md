# Naming the state machine

## The problem

An independent review ran a state machine of its own, as docs/state-machines.md invites. `machine` in
`cluster.toml` could only be `metadata` or `kv`, so it wrote `kv`. `gridlog restore` then replayed its
backup through the key-value store, which answers `Invalid` to commands that it cannot decode, and
reported success. `gridlog node` opened such a replica's folder and diverged.

It was missed because no test ran a third machine as real processes, and because a machine must
accept any bytes without failing. That rule hides exactly this mistake.

## Options

**Compare digests after a restore.** It finds a wrong replay, but only afterwards, and does nothing
for folders or connections.

**Derive an ID from the Rust type's name.** Nobody can forget to set it, but moving a module would
strand a cluster's data, and a change of behaviour would go unnoticed.

**A required name and version in the trait.** Chosen. The pair is a 32-byte `Copy` value, so that the
handshake's types and errors stay `Copy`. Nodes compare it once for each connection.

A checkpoint carries it in a small file of its own. The other places were the header of each
partition's snapshot and the file of common state. But a young replica has only a journal, so
neither of those need exist.

A backup needed no new field. It already holds the `cluster.toml`, and the nodes now refuse a backup's
connections unless that file names their machine.

An exact match of versions everywhere would leave no way to move data to a new version. So a restore,
and only a restore, asks the machine whether it accepts an earlier one.

## What cannot be mended

A backup of release 0.1.0 says `kv` or `metadata` whatever made it. The stock program has to believe
that. A custom program can relabel such a backup, and no later one.
