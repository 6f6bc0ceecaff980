# full-disk-blocks-a-start

**Who found it.** An independent review of the upgrade.

**How it showed.** A node whose disk another program had filled exited at `gridlog upgrade finish`, and could not start again.

**Cause.** A node marks its folder with the new format by replacing its two identity files, and the drafts needed two blocks.

**Fix.** If there is no room, it writes over the two files, one after the other and with a sync each. A power cut can ruin only one, and the other then stands in. So it does this only if both are sound.
A reserve for the purpose would not have helped a folder that 0.2.0 had left on a full disk.

**Test.** The fault case of this name.

**What remains** is listed as `full-disk-can-keep-a-node-out`. On a disk that copies on write, the overwrite needs room too. And an acceptor whose [newest head is damaged](full-log-recycles-its-last-head.md), and
that has used up its reserve, has no file that it may write to. Both go on once there is room, and lose nothing.
