# gateway-tells-other-tenants-names

**Found by** an independent test of the clients.

**How it showed.** A tenant sent a gateway writes for another tenant's spread volume. Each was denied, and came with advice about anchors, whose ranges are paths. 18 denied writes gave all four secret paths.

**Cause.** `execute` reviewed every numbered write, whatever the check had said, and all tenants share one cache of routes.

**Fix.** `Caller::check` returns a `Permitted`, which is the only way to the caller's `Namespace` and the only argument that `Advice::review` takes. A write that the nodes deny gets no advice either, since the gateway may lack a `granted:` line.
A cache for each name would not have done: two certificates of one name may grant different volumes.

We read the other things that a caller is told. The headers name only the cluster and the log, an error's text is made from the caller's own operation, and the metrics have hashes and no paths. Watches and streams check before they look at anything, and their shared state is for one name.
A batcher authorizes before any role sees the request, and its refusal has only a tag and a reason.

**Test.** `a_denied_write_gets_no_advice_about_the_paths_of_another_tenant`, in the gateway's tests.

**Cost.** None.
