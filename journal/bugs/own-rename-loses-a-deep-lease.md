# own-rename-loses-a-deep-lease

**Found by** an independent test of the fix of [lease-is-lost-below-a-long-path](lease-is-lost-below-a-long-path.md).

**How it showed.** A Go or Python client renamed a directory above its leased file, whose path then had 4,097 bytes. The lease was reported lost, and could not be released.

**Cause.** A renewal first tries the likely path with an ordinary write, which is `invalid` for so long a path.

**Fix.** The clients skip that attempt for such a path, and follow the token.

**Test.** The fault case of this name.
