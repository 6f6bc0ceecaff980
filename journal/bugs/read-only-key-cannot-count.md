# read-only-key-cannot-count

**Found by** an independent test of the clients.

**How it showed.** A read-only key got `denied` for the usage of a directory with over 16 holders, and once after each new split of a smaller one.

**Cause.** The Rust client asks the home partition to count, which is a write. It fell back on a read of all the holders only if the count was `unavailable`.

**Fix.** It also falls back whenever a count is denied. Only a denied read ends the operation.

**Test.** The fault case of this name.
