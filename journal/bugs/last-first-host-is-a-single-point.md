# last-first-host-is-a-single-point

**Found by** an independent test of the operator's tools.

**How it showed.** Two machines of three had been replaced, and all was said to be well. The loss of the third then locked out every new client and the operator's commands, while running clients were served.

**Cause.** `cluster.toml` names only the first machines. Only `health --may-stop` asks whether one of those would be left.

**Open.** No fix has been tried. The next step is to report a trouble when the file's live addresses are all on one host or in one zone, and have `member` write `seeds` into the caller's file.

**Test.** The fault case of this name is expected to fail.
