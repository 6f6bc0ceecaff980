# repeated-import-gives-data-twice

**Found by** an independent test of rollback, export and import, as a lead, and then shown on the real program.

**How it showed.** An import stopped at a quota. The tenant renamed one file and deleted another, and the import was run again, as the manual says. Both files were made again with the same `data`, so a collector would have erased live files' contents.

**Cause.** `import` made whatever was missing. The tree cannot tell a file that was never made from one that has left, and a forgotten dead file leaves no trace at all.

**Fix.** Each run keeps a write-ahead log of the files with data that it sends, as hashes of path and data, and notes how far each command got. A later run does not send those. It compares them with the tree, and names any that is missing.

- A command without an answer is settled by the change feed: if nothing has left the file's path since, the file is there or was never made. Without the feed, the file is withheld.
- If a listed file is there with its data and no note covers it, the earlier run was elsewhere or of release 0.4.0. Every missing file with data is then withheld.
- `--remake` is the operator's word that nothing has left. The last two cases cannot be finished without some such word.

**Designs that lost,** all on paper:

| Design | Why not |
| --- | --- |
| A record number from which to go on | An edited or repeated export shifts the numbers, and eight commands are in flight at once |
| Progress in an extended attribute of the top directory | An export of the copy would differ from the original |
| Search the volume and its dead rows for the data | It misses forgotten rows, and files that were renamed into other volumes |
| Make the files without data, and then set it | One write for each file, and files that briefly have no contents |

**Test.** The tests in `crates/cli/tests/commands/import_again.rs` stop an import by a quota, kill one, and take its notes away.

**Cost.** One sync of a local file for each command that has files with data. A million such files took 1.01 to 1.25 s against 1.01 to 1.11 s, and their repeat 8.8 to 11.0 s against 7.4 to 8.4 s.
Ten files took 0.05 to 0.12 s with both. That is three alternating runs on eight busy cores, of a build without link-time optimization against release 0.4.0. A listing without data keeps no notes.

**Where it stops.** Without notes, an earlier run goes unseen if each of the first 4,096 files with data has left. Two runs at the same time do not see each other's later notes.
