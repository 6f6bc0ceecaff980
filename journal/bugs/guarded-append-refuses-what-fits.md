# guarded-append-refuses-what-fits

**Found by** an independent test of the clients.

**How it showed.** `stream append --if-end` failed with `too_large` for just under 255 KiB in lines of 200 bytes, though twice as much input worked.

**Cause.** It promised that 255 KiB of input go in one append. But the length of a line of 128 bytes or more takes a byte more than its ending did, so that can be 257 KiB, and a command has 256.

**Fix.** None yet. A first try lowered the promise to 253 KiB, and sent the rest in two appends. It was undone: it traded a clean refusal for half an append, where the manual had promised all or nothing.
A true fix needs a denser encoding of a batch's lengths, and so a new format.

**Test.** The fault case of this name, which is expected to fail.
