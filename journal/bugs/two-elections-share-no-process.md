# Two elections win with no process in common

## How it showed

It was in the first version of [the fence against replaced acceptors](replaced-host-wakes.md), and never in a release. Seed 43 of `gridlog-sim --replacements` had a 2 × 2
grid in which one acceptor of each column had an old and a new process. Two leaders won, and the higher ballot did not find three slots that the lower one had chosen. In a script,
two replicas then disagreed.

## The cause

An election needed `Q` promises from some column, and `R - Q + 1` voters or all the acceptors of each. The `Q` could include a process that had only just started. Take the columns
`A, B` and `C, D`, where `A` and `C` have been replaced:

| Leader | First column | Second column |
| --- | --- | --- |
| One | the new `A`, and `B` | the old `C`, as a voter |
| The other | the old `A`, as a voter | the new `C`, and `D` |

Both have a quorum, and neither hears of the other's roster. The argument for the fence had assumed that a winner knows the roster of the winner before it. The same happens in one column
of four with `Q` = 3, and wherever `2Q > R + 1`. The model of the design had run these grids with one election only.

## The fix

The `Q` must be voters, or disks that an operator has vouched for. Without so many, most columns must be present in full, and the first column breaks a tie. So any two elections share a seat that is
good, or one that both count as a voter. [The argument](replaced-host-wakes.md#why-it-is-safe) goes on from there.

One of the two leaders above has to wait, since each sees only what it would see if one acceptor had restarted while another was down.

## The tests

The scripts `two_elections_do_not_both_win_with_half_of_an_old_row_and_half_of_a_new_one` and `two_elections_in_one_column_do_not_both_make_up_their_write_quorums_with_new_processes` both
failed before the fix, with replicas that disagreed. The model finds the fault without `ElectionsMeetInOneProcess`.

## The cost

None where `2Q <= R + 1`, as on 3 × `C` with `Q` = 2. Elsewhere some elections wait that did not. On 2 × 2, that is when an acceptor of the second column restarts while one of the first is down.
