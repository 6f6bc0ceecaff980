# A second reading of the tests that were changed

A test that is changed so that it passes may stop finding faults. So an independent review read each such change at `72091f72`, and
said what the test would now miss. It read the diffs and the code, and ran none of these tests.

## Changes for format 5

| Change | Verdict | What it would miss |
| --- | --- | --- |
| `6bc4d5d9`, which expects format 5 | The samples' tests are stricter. **The simulator's oracle was laxer,** and has been mended | It excused any raise by one format without an order, so a leader could have ended the way back unasked. Now only 3 to 4 is excused. The simulator's rolling world still goes only from 3 to 4 |
| `07ac939f`, which takes 5 for the own format | As strict, but for one boundary | The "later format" was 9 and not 6. The fault cases with `NEXT=1` do try 6 |
| `46489a4d`, which makes four weakened tests strict again | Stricter, but for one point | A limit on watches that leaves almost no streams free. One quota case still bounds its slowest write only by 50, and the ratio of 2.0 is back at a rate of 1,200 in place of 1,000. The restore case no longer counts its reference listing |
| `44090881`, which upgrades from the real 0.2.0 | Stricter | A changed rule that the load does not reach. [`fix-forgets-its-format`](format-5.md) is there for that |

## Changes before 0.2.0

| Test | Verdict | What it would miss |
| --- | --- | --- |
| The judge of upgrades | Narrowly laxer, and rightly | A wrong stored version of an old write that shows only in stats with a rename's position |
| The judge of streams | Laxer for an attempt in doubt that is followed by a refusal, and otherwise stricter | A refused attempt that ran, in that sequence |
| The upgrade world that ends early | As strict until the guarantees end | A fault that makes many seeds end early, since nothing bounds their number |
| The census below the thresholds | The same assertions, on less | A jump in load where relays switch on, which is what had failed |
| A plain vouch | As strict for voters | An acceptor that is killed while it catches up. Three deleted tests were not read |
| Damaged votes | The same verdicts | A fault in reading a damaged vote that the same process wrote |
| The wire version | As strict for the new design | A changed meaning with no new format |
| Four set-ups | The same verdicts | A refusal that lasts until just before its deadline (`b8f6a54a`), a pool that needs three slow rounds (`ccdf26c5`), commands that come one at a time (`3c758578`), and a bad link that a plain leader notices late |

The tests that the bug fixes since 0.2.0 changed have had no second reading yet.
