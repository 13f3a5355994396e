# A failover moves one worker's work

## Problem

[At full size](recovery-at-full-size.md#faults), the loss of one worker in each group failed panels for 120 s, their return for 60 s, and a rolling restart failed over 28,911. The unit of a failover was the group:

- A group with a lost worker served nothing. With one lost in each group no group served, although the ten others held every shard between them.
- The group divided its shards evenly again. Nine of ten workers loaded other shards, and again at the return. A restart of 6 s started that too.
- Until the membership noticed, requests made a third worker load the lost shards.
- Each gain of a shard sent all views of its group to the other group for up to 20 s, where a substitute then had three times its usual load.
- `/health` passed at the start of those 20 s.

## The rule

A shard or a view goes to a worker of any group that holds it. Only what nobody holds is loaded at once.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who answers for a lost worker's shards | Their holder in another group, which then computes twice its deltas | The whole other group, as before: each of its workers then has that load, half of all views fail over, and it needs a whole group. |
| Who refreshes its views | Their owners in another group, which have the checkpoints | Its group's next worker, which would compute them again. That remains for the views that lose both owners: 1/36 in groups of six. |
| How a group remembers its division | Each worker reports it. A reported one stays until a worker joins that it lacks. | The metadata store: a failover would need a write. Keeping each shard with its holder: a returning worker would get other shards than its replica, and could not copy them. |
| When a group takes shards over | After a minute if another group holds them, after 2 s from a draining worker, and otherwise at once | Never: a second loss could then find a shard without a holder days later. The minute was not tuned. |
| A takeover that does not fit | It is given up for 90 s, with its tails, while another group holds the shards. | Keeping the tails and a part of the rows, which served nobody. |
| The ramp | A new process takes its own views and a growing part of its deltas over 20 s. With 200 views or more, `/health` waits for that. | Always waiting, which adds 20 s to each start of an idle cluster. |
| Saved views in a takeover | Not restored | The views without an owner are computed from resident rows. A restore reads every worker's object, and needs changes that a running store may have freed. |

A paused or slow worker still moves its group's views, as before. If the preferred owner is unresponsive and the other one still warms up, that one is asked first, but only for a view that it has.
It would answer other requests with a scan, so it is not simply ranked first. That has a unit test and no measurement.

## Result

Six workers in two groups held a window of 9.6M rows in 16 shards, with 52 MB of segments each, of which the window and its changes took 21 to 46. The load was 16,000 rows, 60 refreshes and 2 panels with new literals
a second, with a timeout of 5 s and an object store of 4 MB/s. Each figure is one run on 32 shared cores, under a load average of 75 to 290. These runs checked no answers.

| Fault | Failed panels, before | After | Downloaded, before | After |
| --- | --- | --- | --- | --- |
| One worker of each group is lost, for 110 s before and 160 s after | 2,429 of 6,820, until 90 s | 0 of 9,921 | 417 MB | 78 MB |
| Both return | 0 of 6,127 | 0 of 2,799 | 336 MB | 132 MB |
| A rolling restart, in 132 s before and 226 s after | 0 of 8,169 | 0 of 13,996 | 412 MB | 313 MB |
| A worker and its replica are lost | Not run | 1,061 of 3,414, until 45 s | | 221 MB |
| All restart, two of them late, with a store of 12 MB/s ([another fix](bugs/restores-open-other-workers-shards.md)) | 2,519 of 5,839, until 84 s | 2,562 of 3,987, until 54 s | 674 MB | 298 MB |

The rolling restart did not fail at this size before either, although its workers logged eight refused takeovers, and now none. The third and fourth rows precede the next change.

**The first version still failed 75 of 10,982 panels,** from 150 s after the loss. Its takeover had been admitted by the estimate of a load, outgrew the memory, and displaced rows that panels read.
A takeover is now refused unless the worker's own shards, scaled to the new number, leave a tenth of the budget. The first row has that rule, which refused three of the four takeovers.

`bench failover --workers 6 --heap 7GiB --fill import --scale 0.002 --change-rate 5000 --query-rate 80 --analysts 0 --checks 5 --warm-up 50s --set log.shards=12 --faults kill:worker-1+worker-4,restart:worker-1+worker-2 --downtime 85s --duration 50s`
failed none of 21,600 panels after its warm-up, and its 40 checked answers were right. No run above had saturated workers, so none shows whether a holder sustains twice its deltas at full size.

## Costs and limits

- A group has no copy of a lost worker's shards for a minute, plus the load.
- A group whose memory is nearly full does not take them over at all, and relies on the other group until the worker returns.
- A rolling restart takes 20 s longer for each worker, and a drain 2 s.
- A group keeps the division of a drained worker until another joins or all restart. Its shards go to the workers with the fewest, which may divide a table with few buckets less evenly than a new division.
- If a worker and its replica are both lost, their shards come from the archive, and panels wait for that.
