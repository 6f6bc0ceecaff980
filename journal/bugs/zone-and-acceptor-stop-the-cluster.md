# zone-and-acceptor-stop-the-cluster

**Found by** a reading of the manual.

**How it showed.** A grid of 3 × 2 loses a zone, and one more acceptor before the healer has shrunk it, which takes about 13 s. Nothing is then served.

**Cause.** One column is left with one acceptor of three. That is no quorum, so no leader can be elected and no membership changed.

**Open.** No fix has been tried. The next step is to lay out more rows, since no protocol can serve from such a grid without a quorum.

**Test.** The fault case of this name is expected to fail.
