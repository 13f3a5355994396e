# Views across imports and retention

Views, segments and cubes were keyed by the import ledger's location. A nightly import or a daily removal of expired rows was therefore a cold start
for all of a table's dashboards, which takes more than a minute at 1M events/s.

| Option | Result |
| --- | --- |
| Compare the files of two snapshots | Rejected: compaction also changes files, the older snapshot may have expired, and a refresh would wait for the object store |
| Apply the added and removed files as a delta | Rejected: an import can be larger than any view's window |
| A counter in the snapshot | Rejected: all released snapshots would have the number 0, although saved cuts among them differ in content |
| Each snapshot lists its last eight changes, with the previous ledger's hash and a time range | **Chosen** |

A view whose times miss those ranges steps as usual. A new store or cube takes over its predecessor's other partitions and slices. An unknown hash means that all times
have changed, so a released or restored snapshot is safe. On a keyed table, the inherited changes are invalid within the range, because their removals came from the old files.

A view over all time still starts over, and an import of rows without a time restarts the views of all times up to its latest. Tests show what is kept; no latency was measured.
