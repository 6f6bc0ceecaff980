# Proving it at scale

## The questions

These were written before any machine was borrowed. One machine of 32 cores carries a third of the peak with production settings, and cannot hold three copies of 2 billion files.
Its 1,000 processes share one kernel, and wait for its cores.

1. **Does the peak hold between machines, through failures?** That is 3.9 million operations a second from 30,000 connections through sidecars, on 2 billion files in one volume, with three replicas in three zones, TLS, and ranges moving.
   What do a lost zone, a dead proxy leader and a frozen leader cost at that load, and how long does a full replica take to rebuild?
2. **Does it work on 1,000 small machines,** with delay and loss, and when the leader and 2% of the machines die? How close is the simulator's prediction?

[The rehearsal](three-zones-rehearsal.md) left two smaller questions. They come first, while there is time to mend what they find.

3. **Do writes keep up on about 150 small machines,** now that pings are bounded and proxy leaders and acceptors have 4 cores? That is the fewest with over 64 sidecars and over 64 replicas.
4. **Does the log carry the whole rate over three zones while ranges move?** The rehearsal had full shards but a sixth of the rate. This needs all the machines of question 1, but only a tenth of the files, so it takes a third of the time.
