# The manual

**The problem.** `docs/` had grown to 82,000 words. A review drew 30 of its sentences at random, and 7 needed a second reading (model-labelled). Pages gave exceptions before rules, ten of them explained `vouch`,
and one page of 8,750 words held deployment, every change and every failure. The review drew up a table of contents for about 40,000 words, and said that half of the cut could only be moved.

## What was done

| Words | Before | After |
| --- | --: | --: |
| The manual, `docs/*.md` | 82,300 | 43,000 |
| `docs/internals/` | 1,400 | 24,900 |
| Beside their tools: the promises, the tables of tests and the guide to the load generator | | 14,000 |

So the manual is about half as long, and nearly all of that is moved text. The whole is hardly shorter, because the rule was to lose nothing that still holds, and the old pages had little padding:
they were hard to read because they were dense. Splitting a cryptic sentence usually made it longer.

- `operating.md` became five pages: deploying, memory, changing a cluster, importing, and what to do when something is wrong. All about `vouch` is in one table.
- The guarantees, security, backups, sharding, healing and the namespace were rewritten, and their exact rules went to pages of their own in `docs/internals/`.
- The limits of tenants, transactions, the log and gateways are in one page of tables.

The review's table had one page for each chapter. We kept a page for each topic, and the README groups them into those chapters. Messages, alerts and tests cite pages by name, and a page of 6,000 words is no easier to search.

## How it was checked

- A script listed each code span, and each number with a unit, that the old pages had and the new ones lack. It found eleven. Five were put back, and the rest are there in other words.
- `scripts/manual_test.py` is new in the gate. It follows every link to its heading, and every page and heading that a message or comment cites.
- The steps for three zones with TLS were followed with three loopback addresses and `gridlog host`. The steps for systemd were not run.
