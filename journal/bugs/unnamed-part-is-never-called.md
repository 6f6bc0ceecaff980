# unnamed-part-is-never-called

**Who found it.** An independent test of suspected wrong answers.

**How it showed.** A machine implemented `Transactions` and left it out of `PARTS`. Its transactions were acknowledged, with no effect.

**Cause.** The stand-ins for an absent part voted, committed and did nothing.

**Fix.** From format 5, replicas refuse such a transaction as `invalid`, where they check its participants. A batcher does not know the machine, and a sidecar need not be honest. The test kit now asks `PARTS`, and no longer takes an empty result for this flaw.
No other absent part acknowledges a write that it does not run. The feed of a machine without one is empty, as documented.

**Test.** `a_transaction_is_refused_from_format_5_on_if_the_machine_does_not_name_the_part`.

**Cost.** None.
