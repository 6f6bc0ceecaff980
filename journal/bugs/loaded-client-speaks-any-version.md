# loaded-client-speaks-any-version

**Who found it.** An independent test of a user's state machine.

**How it showed.** A client that was built for version 1 loaded the `cluster.toml` of version 2, as the manual's client did, and its write ran.

**Cause.** `Cluster::load` takes the machine from the file, so the handshake compared the cluster with itself.

**Fix.** `Cluster::load_of` takes the caller's machine and refuses any other. The manual and the ledger use it. `load` cannot know what its caller's bytes mean. It stays for tools that serve any machine, and for the clients of files and streams, which check it themselves.

**What remains.** A client must be changed to `load_of` to be protected. So the first script, which follows the manual of 0.2.0, still shows the bug: nothing in such a client says which version it was built for. `NamespacePipeline` does not check the machine, whose version has never changed.

**Test.** `a_custom_machine_is_backed_up_and_restored_only_as_itself`.

**Cost.** One more constructor.
