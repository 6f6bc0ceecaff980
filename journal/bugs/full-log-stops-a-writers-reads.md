# full-log-stops-a-writers-reads

**Found by** an independent test under heavy load.

**How it showed.** Five seconds after the log filled, only 12% of a busy Rust session's reads were answered. With the same load on 64 sessions, all were.

**Cause.** By the code, refused writes count as overtakers of one that is in doubt. After 8,192 of them `keep_session_alive` gives up the session, and a full log opens no new one. Writes are then parked until their deadlines, and fill the window.

**Open.** No fix has been tried. The next step is to fail parked writes when the opening is refused, and keep a session until its successor is open.

**Test.** The fault case of this name is expected to fail.
