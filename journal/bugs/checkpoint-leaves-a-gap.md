# checkpoint-leaves-a-gap

**Found by** an independent test of the archive.

**How it showed.** With no fault, at 1,500 writes a second, up to 9 of 29 seconds could not be restored.

**Cause.** The journal takes no slot that the manifest covers. A small checkpoint ended before the next save, so the slots between were never journaled. All replicas checkpoint at about the same slot, so all had the hole.

**Fix.** A checkpoint writes its manifest only once the journal has written, or left out, every slot up to it. Slots that are left out count, so a lapse cannot block the checkpoint that ends it.

**Test.** The replica's `a_checkpoint_that_is_quicker_than_a_save_leaves_no_hole_in_the_journal`. The planted bug `manifest-overtakes-the-journal` takes the fix out.

**Cost.** A manifest waits for one save, and looks every 20 ms.
