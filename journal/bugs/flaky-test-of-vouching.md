# The test of `gridlog vouch` failed by chance

**How it showed.** `vouching_lets_a_column_go_on_without_its_third_acceptor` failed in one of six runs on an overloaded machine. The cluster still waited after the word had been given.

**Cause.** The first acceptor had taken the third as its partner, probably because the leader heard the second late at the start. The test killed it before it had given that partner up.
[A plain word then rightly does not count](vouched-machine-is-restored.md) without the third. So the set-up had not made the state that the test is about.

**Fix.** An acceptor's status says whether its disk may name partners, and the set-up waits until none does. The assertions are unchanged.

**It came back,** once in the tests and in 2 of 60 runs of the same steps on two crowded cores. The first acceptor again had the third as its partner. The likely cause is that the three kills are not at one moment,
so the leader can see the second die before the third. The set-up now stops the leaders while it kills the acceptors, and 160 such runs passed.
