# revoked-nodes-keep-a-spares-ports

**Who found it.** An independent test of the operator's tools.

**How it showed.** A machine was drained and revoked while it was down. When it came back as a spare, its old nodes held the ports of the new ones.

**Cause.** No peer talks to a revoked node, so it never learned of its removal. It looked for its own name among the revoked only when it started.

**Fix.** It looks whenever the list grows, and exits.

**Test.** The case of this name.
