# altered-stream-is-answered

**Who found it.** An independent test of the known issues.

**How it showed.** One bit of a record was changed in the memory of one replica of three. About 39 of 240 reads gave the wrong record, until the next audit. The key-value store did the same.

**Cause.** Only the file service [checked what it used](altered-entry-is-answered.md).

**Fix.** Both now report a mismatch, and the replica then sends nothing and loads its disk. The checksums are for memory only, so no digest, size or stored byte changes.

- Each chunk of a stream has a checksum, which is checked before the chunk is searched or copied. It is a sum over blocks of 1 KiB, so an append hashes only the last block again.
  The chunk's digest could not serve: it hashes each record alone, which would make a page of tiny records cost a million hashes.
- A stream's name, ends and retention are checked when it is looked up or listed. A lookup that finds nothing checks its two neighbours, since a search that an altered name misleads ends beside that name.
- Each entry of the key-value store has a checksum of its key and one of its value. A search checks every key that it passes over. Reads, writes, votes and checkpoints check the value.

**Tests.** `no_page_is_read_from_an_altered_chunk_without_a_report_even_after_an_append`, `no_answer_relies_on_a_streams_altered_name_or_retention` and `whatever_uses_an_altered_entry_reports_it`.

**Cost.** A read hashes the chunks of its page, and the first and last twice. An append hashes its bytes once more. An entry of the key-value store takes 8 more bytes. The time was not measured.

**What remains** is what [remains for the file service](altered-memory-passes-verify.md#what-remains): pointers and lengths inside maps, and a bit that changes after its check.
