# zone-breaks-the-metrics

**How it showed.** A quotation mark in a zone made a node's whole `/metrics` invalid.

**Cause.** prometheus-client writes label values as they are.

**Fix.** Every label that holds free text is escaped: the node, the zone, and a trouble's subject and remedy. Refusing such zones is not enough, since existing clusters may have them.

**Test.** `cli/tests/commands/hosts.rs`.
