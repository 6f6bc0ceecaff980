# `stream append` held back a first line of one byte

**How it showed.** In an independent test of streams, a producer wrote one byte and a newline, and waited. Nothing was appended.

**Cause.** The decoder for typed files waited for a third byte, to look for a byte-order mark.

**Fix, test and cost.** Those of [`append-recodes-its-input`](append-recodes-its-input.md), which took the decoder away.
