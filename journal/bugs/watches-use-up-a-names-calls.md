# Idle watches kept out all of a name's calls

**How it showed.** An independent test of the Go and Python clients opened 8,300 idle watches. Every other call of that name was then `overloaded`,
and a lease was lost.

**Cause.** A watch took one of the name's 8,192 turns for good.

**Fix.** Watches are counted apart. They still share the name's memory, which binds first on a small machine, so one begins only while 16 MiB is left.

**Test.** The fault case of this name.

**Cost.** None.
