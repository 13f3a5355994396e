# Large views that started concurrently ended the workers

- **Found by:** a tester, which is a model.
- **How it showed:** On a cluster with `--heap 5GiB`, 50 concurrent panels with 30,000 groups and 30 sums each ended both workers with `OutOfMemoryError`.
- **Cause:** Heap dumps of the two workers, with 1,188 MiB each, showed three kinds of memory outside every budget.

  | Holder | MiB |
  | --- | --- |
  | Replies that waited for their next page, as a batch and also as its slices | 123 and 248 |
  | Copies of whole aggregation tables, for deltas and for the scans that replaced failed starts. Boxed decimals made a copy three times its table. | Over 300 each |
  | States, which counted only at the next eviction, every 2 s | 205 and 89 |

  A delta's budget was closed before the delta was applied or sent. Outputs, checkpoints, seeds and a standby's decoding had none.
- **Fix:**
  - Each of those is reserved in the cache's pool until it has been applied or sent. Small requests have that pool's reserve.
  - A start that finds no room is a scan, and its next execution tries again. A refresh keeps its state, and retries for 5 s while it holds nothing, so it cannot deadlock. A checkpoint is skipped.
  - A state counts as it grows, and triggers eviction. Eviction orders by size times idle time, so large views go before small ones.
  - An aggregation copies its states one batch at a time (`StateSlices`).
- **Tried:** A limit on concurrent deltas alone still lost a worker. With the reservations but without `StateSlices`, the workers survived with up to 965 MiB in use after a full collection; with both, 762 MiB. Each is one run.
- **Checked,** once each: With four workers and `--heap 8GiB`, a cold start of 1,500 ordinary panels on 300 connections gave 1,498 new views, and no scan after the first round.
  With 40 to 50 large panels that return all groups, beside writes, no worker exited, but up to 1,024 MiB stayed in use after a full collection. A dump at 935 MiB had 741 MiB of objects, mostly states,
  replies and scans' tables, which the budgets count. The difference is probably the unused part of G1's regions for large arrays.
- **Cost:** The deltas of one start must together fit in 22.5% of `cache.heap-fraction`, which is 2.25 times the largest state. In a large serving group whose workers each have all groups, the largest view is therefore smaller.
- **Test:** `ViewHeapTest`, `ViewMemoryTest`.
