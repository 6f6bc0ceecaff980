# queue-is-left-without-a-collector

**Found by** the simulator, in one of 2,000 new seeds: `gridlog-sim --tree --seed 91300618`. It has not been tried on real processes.

**How it showed.** A partition that held no part of a volume still had a queue of dead files for it. The volume's home did not collect, and listed no source.
No collector would find that queue, so the contents of any files in it would never be erased.

**Open.** We have not traced the cause, or whether a recent fix brought it. `every_queue_of_dead_files_is_known_to_its_home` replays the seed.
A change to the simulator can hide it, so a fix needs a test without a seed.
