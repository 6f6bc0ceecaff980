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

**A second cause.** An independent review once saw 692 MiB with 8,000 watchers. That peak did not come again, but the peak proved to depend on
the number of threads, of which a gateway had one for each core. With 8,000 watchers that resumed together it was 263 to 266 MiB on one to four
threads, 325 to 462 MiB on 32, and 472 to 504 MiB on 64 or more. Without huge pages the last was about 400 MiB. The allocator keeps free memory
for each thread, and huge pages make all of that resident. A gateway now has at most eight threads for its calls, and no huge pages. Eight runs
then peaked at 261 to 283 MiB. What that costs a gateway on a larger machine in speed was not measured.

**Tests.** `watchers_that_resume_together_stay_within_their_names_memory`, and `a_gateway_on_a_large_machine_has_few_threads`. Some of the simulator's watchers now have room
for only a change or two, and its oracle checks that they miss and repeat nothing.

**Cost.** While a name has used half of its memory, its watchers catch up in smaller steps, and the rest of a page that they
fetched is fetched again. Responses are smaller.
