# last-grant-is-taken-for-an-older-file

**Found by** an independent test of the fixes for keys.

**How it showed.** A volume had been lent by a second line. The operator's file lost both lines, and the command that took the volume wrote the first again. It took nothing.

**Cause.** The file looked like an older one, and was ignored although it was narrower.

**Fix.** [The same](second-desk-undoes-a-grant.md): a node never applies more than its present file's last line. So an older file that is copied by mistake takes a lent volume away until it is granted again.

**Test.** The fault case of this name.
