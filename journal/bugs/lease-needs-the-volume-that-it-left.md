# lease-needs-the-volume-that-it-left

**Found by** an independent test of the clients.

**How it showed.** A leased file was moved to another volume, and the first was then taken from the tenant. The lease was lost.

**Cause.** A renewal does not say where it found the file, so the client asks at the first path for ever.

**Open.** The fault case of this name shows it.
