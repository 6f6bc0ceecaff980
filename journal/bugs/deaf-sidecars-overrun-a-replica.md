# Hundreds of hostile sidecars can take a small replica past its memory (open)

**How it showed.** The keys of 240 member sidecars flooded a full replica with reads. They ignored their windows, named 1,680 tenants, and read no answer.
Under a limit of 64 MiB the replica took 208 to 215 MiB in three runs, against a stated 192. Four such sidecars took it to 154 MiB.

**Cause.** It is only partly known. The flood fills every shared buffer at once, and a link that is nearly empty takes one more message whatever the others hold.
Naming one tenant in place of 1,680 saves about 50 MiB, and where those go has not been found.

**What was tried.** [Bounding unfinished frames and counting TLS's buffers](sidecars-frames-overrun-a-node.md) saved about 20 MiB. Making idle links keep smaller buffers saved nothing, and was undone.
Closing stalled links once the budget is spent was not tried, since it would also cut off honest sidecars in an overload.

It takes the keys of many sidecars, and [any one of those](../../docs/security.md#sidecars) can already delete every file.

**Test.** The case of this name, which is expected to fail.
