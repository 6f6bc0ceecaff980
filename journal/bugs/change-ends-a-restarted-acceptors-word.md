# change-ends-a-restarted-acceptors-word

**Who found it.** An independent test of healing.

**How it showed.** On a grid of two columns, one acceptor was dead and a second of its column was restarted. A change of membership that was waiting went ahead before that acceptor had caught up.
The new epoch could elect no leader, and all service stopped until an operator vouched.

**Cause.** A leader holds a change back until the next epoch could win an election. It counted an acceptor that was believed on its machine's word, but that word ends with the epoch.

**Fix.** For that question, an acceptor with a word counts as merely restarted. The change then waits the few syncs until the acceptor votes. No rule of voting changes.

**Test.** The fault case of this name.

**Cost.** None.
