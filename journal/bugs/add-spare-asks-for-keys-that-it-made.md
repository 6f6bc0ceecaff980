# add-spare-asks-for-keys-that-it-made

**How it showed.** `member add-spare` made its nodes' certificates, and then advised `gridlog certs node` commands, which failed since the files existed. `shard add` made none, for names that the operator could not foresee.

**Cause.** The advice did not look at the folder, and only the commands for whole machines made certificates.

**Fix.** All three commands make them through one function, and the advice names the files that exist.

**Test.** The fault case of this name. It fails on 0.3.0.

**Cost.** None.
