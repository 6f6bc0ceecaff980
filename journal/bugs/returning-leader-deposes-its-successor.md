# returning-leader-deposes-its-successor

**How it showed.** On 27 machines, the leader's zone was cut off for 25 s, and the grid shrank meanwhile. When the zone came back, its old leader deposed the working one, and answers took up to 360 ms. Nothing was lost.

**Cause.** A leader that learns of a new epoch campaigns in it, since that is how each epoch begins. It did so as if invited, without heeding the acceptors' word that another node leads.

**Fix.** It gives way to a leader of the new epoch that the acceptors have lately heard.

**Test.** `a_leader_that_returns_after_a_change_does_not_depose_its_successor`.
