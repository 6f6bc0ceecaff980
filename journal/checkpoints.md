# Checkpoints: a journal, and images that may be ahead of it

## The problem

Acceptors may trim only what is durable on replicas, and at the peak their disks fill in about 95
seconds. So a replica must make slots durable every second or so, without pausing, on an 8 GiB disk
that may already hold several gigabytes of state: there is no room for two copies.

## What was chosen

The applied slots go to a journal, synced every 100 ms. Now and then the changed partitions are
written out, one file at a time, and the old journal goes. Writing changed partitions *instead of* a
journal was ruled out on paper: under Zipf traffic nearly every volume changes every second.

The files rest on one rule: the newest image of each partition has every change up to the base, and
may be of any later slot. Three things came from it without further machinery.

- **A compaction needs no single moment.** It clones one partition at a time, and does not wait for
  the journal. A replica that restarts with images ahead of its journal just does not serve until
  the log has reached them.
- **A rebuild replaces files in place.** A peer's files are only later versions, so the disk is a
  valid checkpoint after each rename. It needs room for one file more, and resumes after a crash.
- **A slow or full disk never stops apply.** Slots that do not fit are left out of the journal, the
  durable slot stays before the gap, and the next compaction covers it. Trimming waits meanwhile if
  it needs this replica, which is the right place for the pressure to go.

The journal is not copied as files. A peer reads slots out of it on request, which also spares a
replica that was away briefly from copying anything else.

Partitions under 1 MiB share 128 packs, so 20 million files in 1,000 volumes make about 340 files.

## Figures

20 million files of the mix, 4 lanes, warm page cache. The machine (32 cores) had a load average of
50 to 120 from other work throughout, so these are rough.

| | |
| --- | --- |
| Images | 1.07 GB, 53 bytes a file, with what the runs had added |
| Restart on 4 cores, images alone | 1.3 to 1.6 s |
| with 110 MB of journal | 1.7 and 1.9 s in all |
| with 479 MB | 3.2 and 3.6 s |
| with 1,395 MB (a peer had held off compaction; load average 110) | 7.0 and 7.6 s |
| An empty replica, until it serves, at 500,000 operations/s offered | 13 s: about 3 to copy, 2 to load, 8 for the peer's journal |

A restart therefore makes 5 million records a second only while the journal is under about 60% of the
images, and a compaction starts at 100%. Starting at 50% would meet that always, and would double
what compaction writes. That was not tried; [later work](large-replicas.md) changed the rule.

## What went wrong

- **The first real rebuild copied twice.** A peer that is being copied did not *start* a compaction,
  but finished one that was under way, and so dropped the journal that the copier needed next. It
  showed in `status` during a run with real processes. A compaction now stands still while a peer
  copies, unless the disk is filling up.
- **That cure made restarts long.** A slow replica read a peer's journal for three minutes, and all that time
  the peer did not compact. We happened to kill that peer, which then had 129 million files to replay and took
  83 s. Only a copy of the images now stops compaction. A reader of the journal only keeps its segments from being reused.
- **A peer's journal came too slowly,** at about 40 MB/s on the loaded machine, because the next page
  was asked for only when the last had been handed to the lanes. Fetching now overlaps applying.
  There is still only one page in flight.
- **Replay had a barrier after each page.** Without it 1,395 MB took 5.1 and 5.3 s; with it, 7.9 s.
- **A test that could not fail.** Two replicas may disagree on whether a partition is large, so after
  a copy a replica can hold a stale file of its own for a partition that is current only in the
  peer's pack. Its next rewrite of that pack would lose the partition. The defence was there from
  the start, but its test passed with the defence taken out. Four other removals (two syncs of the
  folder, the order of copying, and waiting for images that are ahead) were caught at once.

## Rounds

The role hands the lanes *rounds*: whatever slots and reads are ready, at most three at a time. Few
rounds in flight make each grow with the load, with no timer. The last lane to finish merges the
replies, so messages do not multiply with lanes; the price is that a reply waits for the slowest lane
of its round. A round under 2 KiB runs on the calling thread when the lanes are idle, and wakes nobody.
The three and the 2 KiB are first guesses, not measured against others.
