# Shards and the size of a serving group

## Problem

16 shards give four of six workers three shards, and two of them two. Each refresh waits for the larger ones, which also reach each memory limit first. They have 3/16 of the rows instead of 1/6, so an even division takes 11% off them.

## Options

| Option | Verdict |
| --- | --- |
| 24 or 48 shards | Not built. Workers divide 16 slots, which would have to become 48, and more shards cost the log CPU time; see below. |
| More views for the smaller workers | Not built. It evens out CPU time, by our estimate 6% of the larger workers', but neither their rows nor their memory. Views would also move whenever shards do. |
| `configure` derives the number from the hosts | Not built. A node refuses a `log.shards` that differs from the cluster's, and a restore needs that of its backup. A later run with other hosts would break both. |
| Divide any number of up to 16 shards evenly, and advise a multiple of the group's size | Chosen. Only the first 2, 4, 8 and 16 shards were divided evenly. Clusters with those numbers keep their division. |

With 12 shards, groups of 1, 2, 3, 4, 6 and 12 are even. A group of 8 is not, so a cluster that will grow to that size should keep 16.

## What shards cost the log

`bench ingest --rate 600000 --request-rows 5000 --warm-up 18s --duration 10s --set log.shards=N` ran twice for each number, in turn, on 9 shared Xeon cores.

| Shards | Log, ns an event | Gateway, ns an event | Log's writes, MiB/s |
| --- | --- | --- | --- |
| 12 | 1,421, 1,577 | 808, 882 | 108, 107 |
| 16 | 1,368, 1,497 | 818, 848 | 109, 107 |
| 24 | 1,666, 1,820 | 854, 939 | 117, 116 |

We had expected 12 to be cheaper than 16, and it is not. The effect on a refresh needs groups of six on separate hosts, and was not measured by itself.
