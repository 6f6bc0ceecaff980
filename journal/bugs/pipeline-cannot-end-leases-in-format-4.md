# pipeline-cannot-end-leases-in-format-4

**Who found it.** An independent test of the clients.

**How it showed.** Before `upgrade finish`, `NamespacePipeline` got `invalid` for a delete that ends leases, and for a forced end of a collection.

**Cause.** Only `Namespace` sent the stand-in that format 4 understands.

**Fix.** Both ask one function whether a stand-in is needed.

**Test.** `folders_of_format_4_that_were_killed_in_a_transaction_open_and_serve`.
