# moved-acceptor-keeps-its-folder-locked

**Found by** an independent test of the log's core.

**How it showed.** A server's acceptor was moved to another IP address of the same machine. It could not start there, since its former process kept the folder locked.

**Cause.** `EventLoop::run` lets go of the folder only when its member is removed. After a move or a revocation, `Process::settle` keeps it until the process ends.

**Open.** No fix has been tried. The next step is to clear the resume record and drop the folder whenever a member leaves its process.

**Test.** The fault case of this name is expected to fail.
