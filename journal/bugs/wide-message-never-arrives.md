# wide-message-never-arrives

**Who found it.** An independent test of a user's state machine.

**How it showed.** A committed transaction sent 1 MiB to partitions on 8 shards, and no recipient ever got it.

**Cause.** A record is copied for each shard, and one whose copies pass 8 MiB was left out of the batch. That rule was written for votes, which time out. A message stayed in its outbox for ever.

**Fix.** From format 5 such a message is logged once, as `Broadcast::Message`. It takes one position, so all recipients still get it at the same one. A message that is stuck in format 4 arrives after `upgrade finish`.

**Options.** Sending it to a few shards at a time would give the recipients different positions.

**Test.** `a_message_that_is_too_large_to_copy_for_each_shard_arrives_from_format_5_on`.

**Cost.** Every shard receives and journals such a message, also those without a recipient.
