# Saved views

## Problem

A view passed from worker to worker, so it was lost when all of them stopped. Every panel was then a first execution, and waited for its whole window. At 1M events/s that failed over 100,000 panels.

## What is saved

| Option | Verdict |
| --- | --- |
| Each worker's disk | Lost with the disk, and a view's owner changes with the membership. |
| One object for each view | 400 requests a second for 6,000 views. |
| One object for each worker, every 15 s | Chosen. Every starting worker reads all of them, and keeps the views that it owns in its group, so both groups start with every view. |
| All states | Built (8a67edfc) and then limited. Without the states above 64 KiB, a tenth of the panels waited for their whole window. With them, a worker wrote 22 MB each time at 150,000 changes/s and 600 queries/s, which was about its limit; at 1M changes/s that limit would put 18 MB/s on the log's disk. So it saves 24 MiB of large states, those with the most rows a step for each byte. |
| CBOR, as other stored records have | Not built. It writes every name and the table's definition for each view. The encoding between nodes also has a hash of its structure, which discards the objects of another build. The price is that views may not survive an upgrade. |

## The changes since a state

A restored state needs the changes since its positions. Tiering has often passed those by then, and a new segment store reads only the tails of the newest snapshot.

Reading the log below that snapshot would serve append-only tables. A keyed table also needs each key's previous version, which the newest snapshot has deleted. So the store
opens at the snapshot of the oldest state, and then adopts newer ones as usual. That snapshot is readable for `cut.retention`, which limits the age of a state. The first request would open the store at the
newest snapshot, so requests wait for the restore, for up to 25 s, or 10 s if the object store does not list the saved views.

An idle view over history used to keep the snapshot of its last request while it was stepped in the background. It now takes the newest, or its saved snapshot would have expired.

## What a restart of all workers waits for

`bench failover --faults kill:worker --downtime 5s --duration 50s --warm-up 80s --fill import --scale 0.02 --change-rate 150000 --query-rate 600 --analysts 0 --heap 12GiB` ran on 9 Xeon cores of a busy
machine, with the thread priorities of a large one and a profiler. Thread dumps every 7 s showed three phases: 4 to 7 s for the restore, until about 20 s for the changes since the states, and until about 40 s for the
window. We had expected the window to come first. It is a tenth of the work, and nothing is answered before the changes have been read.

| Both workers, in their first 50 s (seed 12) | Core-seconds before | After |
| --- | --- | --- |
| JIT compilers | 71 | 65 |
| Steps and first executions | 41 | 30, with some of the backlog left |
| Garbage collection | 24 | 19 |
| Loading and folding partitions | 24 | 22 |
| Decoding tails | 22 | 15 |
| Writing change sets | 17 | 11 |
| All | 273 | 253 |

The steady load takes 2.7 cores, or 135 core-seconds in that time, and the missed refreshes still have to read their rows. The workers get under 6 cores. So the limit is the compiler's work, and the slow code that awaits it.

| Cause | Change | Its own effect |
| --- | --- | --- |
| The first worker to finish its restore was warm, so it stepped all its views and sent them to the others. They waited for that until a timeout of 30 s, while it served every refresh. | A worker describes and sends nothing until its restored rows have loaded. | The later worker was warm after 35 to 43 s in all five runs without it, and after 5 to 10 s in all five with it. |
| The gateway [refused the backlog](load-shedding.md#the-backlog-of-a-restart). | Both of its rules now allow for full connection pools. | All four runs with neither change had refusals, as did two of four with only the first. The two with both had none. |
| States above 64 KiB were lost. | See above. | 256 to 267 of about 2,800 views had no state, and now none. Saving takes about 0.02 cores at this load. |
| A view that its clients had left was saved for 11 minutes. Its state set the start of the changes up to 45 s earlier. Without a state it was computed at its last window, which loads times that no panel reads. | A view is omitted after two of its intervals, or 10 s. Only views over history are computed ahead. | 2,820 restored views became 2,520. After 11 minutes of the standard workload, over half of all views would be such ones; that was not run. |
| The follower of each tail, and scans, read the log from the newest snapshot beside the older tail of the states. | They wait for that tail. | With the previous row: the tails' 22 core-seconds became 15. |
| The first request fixed the columns of the changes, and later ones read them again. | The object has the worker's times, columns and filters, as in a handover. | With the two rows above: 17 core-seconds became 11. |
| Both groups stepped every view over history at once, and sent each other the result, which has an old window. | That waits for the rows, and skips the views that have moved. | Not measured alone |

| Build | Seed | Workers' cores | Failed panels, of 33,000 |
| --- | --- | --- | --- |
| Before | 11 | 4.3 | 28,894 |
| Before | 12 | 5.8 | 19,930 |
| Without the handover's fix and the large states | 11 | 5.4 | 16,296 |
| With them | 11 | 5.7 | 8,735 |
| Those, and the trailing edges loaded apart | 11 | 4.0 | 21,528 |
| The same | 12 | 5.7 | 19,571 |
| Final | 12 | 5.5 | 15,455 |
| Final | 13 | 5.8 | 12,895 |

Each row is one run, and every checked answer was right. Other processes took a varying part of the cores, which decides more than any change. Only seed 12 has a pair on equal cores.
**The recovery is no faster.** Before, the p99 was within 500 ms after 45 s with seed 12, because the backlog had been refused. Now it is answered, and the p99 of the panels due from 45 to 50 s was still 1.9 and 4.7 s; it was 0.2 s in the best run.
No run was at 1M changes/s, had a group of several workers, or restarted the other roles.

## What did not pay

- Loading the windows' trailing edges before the other rows (6ff90c45, reverted) did not help in two runs. The edges are not needed before the changes have been read, and from then on the waiting requests rank the loads.
- The ahead-of-time cache was not tried again. [Two](jvm-warm-up.md) [trials](request-path.md) found no gain from its profiles, and the incubator module turns off its class linking.

## What stands in the way

- The compilers take a quarter of the workers' time on 9 cores, and 7% in a cold start on 32.
- Every refresh waits until the tail since the oldest state's snapshot has been decoded, by code that is not yet compiled. Much of that tail precedes every state, and an append-only table would not need that part.
- Panels with new literals need the whole window. At 2,400 queries/s they hold 1,024 connections after about 15 s, by arithmetic, and the restored panels then wait behind them.
- A takeover after the loss of a worker in each group restores no saved view while other workers are warm, [by choice](worker-failover.md).
