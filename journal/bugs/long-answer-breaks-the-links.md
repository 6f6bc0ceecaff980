# long-answer-breaks-the-links

**Who found it.** An independent test of a user's state machine.

**How it showed.** Four reads with answers of over 17 MiB broke the links from replicas to unbatchers about 75 times.

**Cause.** A lane put an answer of any length into a message, and the receiver hung up on the frame.

**Fix.** The limit has a name, `MAX_ANSWER_BYTES`, and the test kit checks it. A longer answer to a read becomes `invalid`. A longer result is not sent, so its write ends as unknown. Every refusal that clients
know says that a write has not run, or makes them send it again, and a client of 0.2.0 could not decode a new one.

**Test.** `an_answer_that_no_link_could_carry_is_not_sent`, and `a_machine_that_breaks_a_rule_of_its_own_is_caught`.

**Cost.** Answers of 15 to about 16 MiB used to arrive, and are now refused.
