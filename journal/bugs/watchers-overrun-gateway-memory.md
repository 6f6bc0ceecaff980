# Watchers took a gateway far beyond its bound on memory

**How it showed.** 2,000 watchers of `/` that resumed together took a gateway past 1,500 MiB. 4,000 idle ones that had
caught up kept it at 1,325 MiB. Its stated bound for one name is 640 MiB.

**Cause.** A round held a page of every lane, and was charged only afterwards, at a flat rate. A watch also kept the
capacity of its largest round, and its stream that of its largest message.

**Fix.** A `Feed` adds each page to its round as it arrives, and can be given a limit: it then ends the round just before
the first change that does not fit. That is safe, since a round may end at any position that all its pages have reached.
The gateway allows each watch 16 KiB, within what it charges for every call, and reserves 2 MiB beforehand for a busy one
while over half of the name's budget is free. So no watcher waits for memory, and those of a dead shard cannot hold up
the others. Read changes are freed, and a response ends at 8 KiB.

Pages that have arrived and have yet to be added are not charged. They are few, because each watch has a task of its own that
does not wait for its caller during a round.

**Tests.** `watchers_that_resume_together_stay_within_their_names_memory`. Some of the simulator's watchers now have room
for only a change or two, and its oracle checks that they miss and repeat nothing.

**Cost.** While a name has used half of its memory, its watchers catch up in smaller steps, and the rest of a page that they
fetched is fetched again. Responses are smaller.
