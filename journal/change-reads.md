# Overlapping reads of the changes

## Problem

One read of a table's changes ran at a time. A refresh whose cut lay beyond it waited for its end, and then for the next read. In traces at 50,000 events/s on a busy
machine, that wait was two thirds of the time of refreshes over 15 ms. Without requests, changes were read every 2 s, so at peak a lone refresh could find 2M unread rows.

## Options

| Option | Verdict |
| --- | --- |
| Read whenever a shard's poll returns | A commit's shards arrive in one message for each log node, so each commit would take three reads that end at no cut. At 480 dashboards a second, a request starts the read within 2 ms anyway. Not built. |
| Start a read while the previous one runs, and append them in order | Chosen, for up to three. There is at most one read for each distinct cut. |
| Read between requests, as often as 8,000 rows arrive | Chosen, from every 25 ms to every 2 s. It does nothing while requests read that often. |

A read that follows a failed one cannot be appended. It is dropped, and its request starts again from the end of the chain.

## Not measured

Tests show the overlap and the recovery. The gain in latency was not measured, because the machine was never quiet. More and smaller reads repeat a keyed table's fixed cost
for each file; that was not measured either.
