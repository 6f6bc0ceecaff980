# guarded-append-refuses-what-fits

**Found by** an independent test of the clients.

**How it showed.** `stream append --if-end` failed with `too_large` for just under 255 KiB in lines of 200 bytes, though twice as much input worked.

**Cause.** It promised that 255 KiB of input go in one append. But the length of a line of 128 bytes or more takes a byte more than its ending did, so that can be 257 KiB, and a command has 256.

**Fix.** The promise is for 253 KiB, which always fits. Larger input that fits still goes in one append, and the rest in several, as all input of over 255 KiB did.

**Test.** The fault case of this name.
