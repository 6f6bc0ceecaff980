# Nothing bounded the sum of a gateway's names

**How it showed.** By reading, in a search for limits that hold for each tenant and not for their sum. A gateway gave every certificate name
512 MiB, as its page said. So twelve tenants could make it hold 6 GiB, and the memory that it needed depended on how many certificates existed.

**Cause.** Each name had a semaphore of its own, and there was no other.

**Fix.** All names draw on one pool of 2 GiB. A name may hold no more than is still free there, as in the cluster's other shared buffers,
and at most its 512 MiB. Past that a call gets `overloaded`. Busy watchers get their larger rounds only while half of the pool is free.

**Test.** `greedy_names_together_stay_within_the_pool_and_leave_room_for_a_newcomer`, and the planted bug `gateway-names-add-up`. No test with real
processes fills 2 GiB.

**Cost.** A gateway holds about 40,000 calls and watches in all. From the fourth busy name on, each gets less than 512 MiB. Every reservation takes one lock.
