# name-constraint-locks-go-out

**Who found it.** An independent test of assumptions about libraries.

**How it showed.** Under an authority with a name constraint, Rust and Python were served, and Go never connected. An unknown critical extension did the same.

**Cause.** Go refuses a URI without a host as soon as the chain has any constraint.

**Fix.** The Go client verifies the chain itself, without gridlog's URIs, and passes over unknown extensions of the authorities in `ca.pem`. Refusing such authorities in `gridlog certs` would have kept working clusters from renewing.

**Test.** The case of this name, which no longer accepts a refusal.
