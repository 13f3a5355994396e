# Refreshes of one view

## Problem

A refresh held its view's lock while it called the shard owners and computed its output. A model tester sent 300 refreshes a second of one `approx_count_distinct` panel. About 27 a second were
answered, and the rest timed out beside idle cores.

## Options

Each refresh has its own `now()` and usually its own cut, so no two have the same answer.

| Option | Verdict |
| --- | --- |
| The gateway runs waiting statements once, at a later cut | Not built. It changes sessions' cuts and times, and helps only within one gateway. |
| Copies of the view | Multiplies the state and the rows read. |
| Compute the delta without the lock, and retry after a conflict | All but one of the concurrent refreshes would retry. |
| One request for all waiting refreshes | Needs a leader, whose cancellation the others must survive, and a call with many fragments. |
| A pipeline: each step starts from the previous one's target | Chosen. The calls overlap, no row is read twice, and a refresh with the same target makes no call. |

A delta is applied only if the view has exactly the version from which it was computed, so the order affects speed alone. After a failed or canceled step, later ones compute their deltas again.
A new step must then not follow a running one, or each retry would follow a step that is about to fail. At most 16 steps run, which bounds that cost.

## Figures

One run each, on 32 shared cores with a load average of about 150, except for the tester's.

| Version | Answered of about 4,500 | Median | p99 |
| --- | --- | --- | --- |
| 0.3.0, at a load average of 183 | 147 | Timeout | Timeout |
| The pipeline | 2,846; the others were refused | 596 ms | Refused |
| That, and a cheaper estimate of the output's size | 4,500 | 10 ms | 31 ms |

After the pipeline, the first guess was the hand-off between threads on busy cores. The cause was the memory reservation: it estimated the output by encoding a sample of the retractable states,
which for 8 groups is the whole view, at every refresh. It now samples the output's own states. That change was not measured without the pipeline. An exact percentile and a top 10 then also
answered all 4,500, with medians of 11 and 6 ms.
