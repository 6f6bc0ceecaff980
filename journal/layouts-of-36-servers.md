# Which layout of 36 servers carries the peak

## The question

This was written before the machines were borrowed. [At full size](where-the-time-goes.md) the log's six machines seemed to be full of bytes, while 30 replicas were 59% idle.
We inferred that, and did not show it. **Does the refusal of writes end when the same bytes leave through more machines?** One machine cannot say, since its nodes share no link.
The answer sets the layout of the run of the whole target, and says whether fewer bytes or a change of the protocol is needed as well.

The log's load does not depend on the number of files, so a tenth of them is enough, and loads in a tenth of the time. It does depend on the 30 sidecars and on the number of shards, so the machines stay the same.
