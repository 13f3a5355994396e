# Panels that had views failed while the object store was down

The developer, which is a model, had recorded the first trigger [from the code](../outages.md), and found the second in a cluster test. No answer was wrong.

| Trigger | Cause | Fix | Test in `StoreOutageTest` |
| --- | --- | --- | --- |
| During the outage, a panel reads another column of a keyed table | The segment store adopted the column at once. Each later change then needed it from the archive, for every view of the table. | The store adopts a column only if the object store answers a probe. Otherwise that panel alone scans. | `panelWithAnotherColumnDoesNotStopTheExistingViews` |
| A small joined table is tiered before the outage, and changes during it | A change makes the worker copy the table again, from files or a key index that nothing had loaded. | Every 2 s, a worker preloads the newest files of each table that it has copied. | `joinedTableChangesAfterItWasTiered` |

- **Rejected:** Adopting a column only after its files are loaded, which makes a new panel wait for the whole table. Reading changes without the column
  until then, which makes each refresh of the new panel read the whole tail again.
- **Cost:** A request that adds a column waits for one round trip to each endpoint. The columns and key indexes of small tables stay cached. Neither was measured.
- **Limits:** These need an uncached file, for which the manual promises `58030`: a key lookup, which is a scan; a change of a key beyond `cache.max-keyed-rows`; and
  a column or a small table's snapshot whose preload the outage interrupts.
- **Open:** A window whose bound jumps by more than 90 s may reach rows that no worker holds. With literal bounds, nothing announces the jump.
  `windowJumpsToOtherFiles` is expected to fail.
  Those rows exist only in the object store, so only a worker that held the whole table could answer.
- **Open:** A worker that starts during the outage stays unhealthy until it ends, if its peers hold rows; they serve its shards meanwhile. To copy their rows it would need the table's snapshot,
  and for a keyed table the index of the archived keys, which peers do not send. That was read from the code, and not built. Passing `/health` without the rows was rejected: a rolling restart would
  then stop their last holder. `restartedWorkerWarmsUpFromItsPeer` is expected to fail.
