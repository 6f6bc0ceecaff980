# Where the time goes at full size

## The question

This was written before any machine was borrowed. One machine cannot hold three copies of 2 billion files, and its nodes share one kernel, one disk and no network.

The only run at full size, in [proving it at scale](proving-it-at-scale.md), refused 8.7% and did not record what the machines were doing.
**At the peak on 2 billion files, are the machines busy, is it the tail of a few slow ones, or do they mostly wait for each other?** The answer says which speed work comes first.
The run uses the 36 servers that the target allows, where the earlier one had 64, so it also says whether those are enough.
