# growth-waits-for-a-bad-disk

An independent test of healing found that a shrunk grid did not grow onto a sound spare while the disk of the acceptor that had left it hung.
The cause, the fix and the test are those of [bad-spare-blocks-healing](bad-spare-blocks-healing.md).
