# restore-locks-old-clients-out

**Found by** an independent test of the clients.

**How it showed.** A cluster of 0.2.0 was upgraded, backed up and restored. The commands and the gateway of 0.2.0 had worked with the upgraded cluster, and refused the restored one's `cluster.toml`.

**Cause.** That file has the format in which the log began, which is 4 after an upgrade and 5 after a restore. Release 0.2.0 refuses a later format as it reads the file, even in a client.

**Open.** The case of this name shows it. The check is in a released program, so only the file could change. These were considered, and neither was built:

- A restored log could begin in format 4. But its checkpoints hold state of format 5, which would run under the older rules until `upgrade finish`, and nodes of 0.2.0 would accept the file.
- Nodes could accept a client whose file differs only in its format. That weakens the handshake's comparison of first states, and an operator would still have to edit a second file.
