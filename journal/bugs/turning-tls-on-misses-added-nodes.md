# turning-tls-on-misses-added-nodes

**Who found it.** The manual was tried as a new user would.

**How it showed.** After one machine had been replaced, the steps for turning TLS on left its nodes without certificates, and the cluster did not serve.

**Cause.** `gridlog certs` read only the first membership.

**Fix.** While there is no administrator's certificate, it asks the running cluster, and says so if no node answers. The error of `host` now mentions certificates.
Once `health` had learned to name removed nodes whose keys are not revoked, the case failed again: it named the replaced machine's nodes, which never had keys. `gridlog certs` now revokes those names, as a removal under TLS would have.

**Tests.** `turning_tls_on_gives_a_certificate_to_a_node_that_was_added` and `turning_tls_on_revokes_a_node_that_was_removed`.

**Cost.** None.
