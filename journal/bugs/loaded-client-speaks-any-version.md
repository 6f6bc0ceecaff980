# loaded-client-speaks-any-version

**Who found it.** An independent test of a user's state machine.

**How it showed.** A client that was built for version 1 loaded the `cluster.toml` of version 2, as the manual's client did, and its write ran.

**Cause.** `Cluster::load` takes the machine from the file, so the handshake compared the cluster with itself.

**Fix.** `Cluster::load_of` takes the caller's machine and refuses any other. The manual and the ledger use it.

That first fix left a client that follows the manual of 0.2.0 unprotected, since nothing in it says which version it was built for. So `load` now takes its caller for one of version 1, and refuses any other file.
Refusing every machine that is not built in would have broken that manual's own example. A tool that serves any version can use `Cluster::new`.

**Limits.** A program must be built again with this library to be protected. `load` does not check the machine's name, and neither does `NamespacePipeline`.

**Test.** `a_custom_machine_is_backed_up_and_restored_only_as_itself` and `a_client_that_names_no_machine_does_not_pass_for_one_of_the_files_version`.

**Cost.** One more constructor, which every client of a later version must use.
