# A log node that started during a restore restarted its shards at position 0

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a restore from the bucket, 20 of 40 acknowledged inserts lacked rows, with all nodes healthy.
- **Cause:** The node kept the constants of the empty ensemble, since its session outlived the restore. Positions that the archive already covered were used again, and no reader reads those.
- **Fix:** `RestoreLock` makes a restore and the nodes that have adopted the constants exclude each other in ZooKeeper: a starting node waits for a running restore, and a restore
  refuses if a node has joined. A watch of the constants was rejected, because the node could act before the event arrives.
  Three checks make the same loss loud, whatever its cause. Tiering records its positions in `min-positions` before it commits, and no shard opens below them. A log node stops at a
  shard record that is older than its disk, or that starts below what it has acknowledged. The cache, like a scan, refuses a cut below its snapshot's coverage.
- **Cost:** Two reads and at most one write in ZooKeeper for each tiering round. If every copy of an archived entry is lost, the shard stays closed until a restore.
- **Test:** `RestoreExclusionTest`, `LogRollbackTest`, `TieringNodeTest.roundRaisesTheMinimumPositionsToItsCoverage`.
