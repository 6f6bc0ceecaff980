# Stale answers after revocations could still strand a client

**How it showed.** An independent review of [stale-answer-strands-a-client](stale-answer-strands-a-client.md) found two ways round that fix, by reading. Both need a client whose seeds have all been replaced.

1. Two names were revoked, and after each the client's first answer came from a node that was further behind. It never reached the cluster again.
2. One such answer was enough for a gateway. It reported `NOT_SERVING` for good, so the Go and Python clients sent it nothing.

**Cause.** The client kept only the last membership that it had given up, so the first stale one pushed the true one out. And only sessions asked that
membership's servers. `admin::membership`, on which a gateway's health rests, did not.

**Fix.** It keeps every membership that it has given up, until it learns one that is as late. Each revocation adds at most one. `admin::membership` asks their servers too.

A session also took a membership that it had not asked for. A thief who sent those without pause could have had one read just before its key was revoked, and learned just after,
as the first since. A session now takes one answer to each question. A single answer could still fall into that moment by chance, and the client would then need a restart or another revocation.

**Tests.** `a_membership_that_nobody_asked_for_does_not_pass_for_the_first_since_a_revocation`,
`a_second_revocation_does_not_make_a_client_forget_the_membership_that_the_first_put_in_doubt` and
`a_question_for_the_membership_goes_also_to_the_servers_that_a_revocation_put_in_doubt`.

**Cost.** If its first question is not answered within 50 ms, `admin::membership` also dials [some addresses](forged-servers-crowd-out-the-true-ones.md) of a membership that may have been forged.
