# moved-name-keeps-its-server-down

**Found by** an independent test of the log's core.

**How it showed.** A server's unseated acceptor was moved to another machine. At its next start with the same `--name` list, the server exited with "cannot listen", and took its replica and batchers with it.

**Cause.** `Seat::run` lets a member end alone only if it moves while it runs. At a start the error is a failure to listen, which for an acceptor ends the process.

**Open.** No fix has been tried. The next step is to let a member end alone if its host differs from its siblings'.

**Test.** The fault case of this name is expected to fail.
