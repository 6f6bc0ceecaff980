# checkpoint-leaves-a-gap

**Found by** an independent test of the archive.

**How it showed.** With no fault, at 1,500 writes a second, up to 9 of 29 seconds could not be restored.

**Cause.** The journal takes no slot that the manifest covers. A small checkpoint ended before the next save, so the slots between were never journaled. All replicas checkpoint at about the same slot, so all had the hole.

**Fix.** A checkpoint writes its manifest only once the journal has written, or left out, every slot up to it. Slots that are left out count, so a lapse cannot block the checkpoint that ends it.

**Test.** The replica's `a_checkpoint_that_is_quicker_than_a_save_leaves_no_hole_in_the_journal`. The planted bug `manifest-overtakes-the-journal` takes the fix out.

`replicas_keep_a_bounded_journal_for_an_absent_archiver_and_then_it_leaves_a_gap` then failed in two runs of four, since there was no gap. Its twelve rounds of writes can end about when the first base's hold does, so we
infer that this bug had given it its gap. It now writes until every replica says that it has dropped the slot, for at most a minute.

**Cost.** A manifest waits for one save, and looks every 20 ms.
