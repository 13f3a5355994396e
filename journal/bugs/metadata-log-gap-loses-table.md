# A metadata node without one of its log files served a catalog that lacked a table

- **Found by:** an independent tester, which is a model.
- **How it showed:** The node was healthy, and a gateway that connected to it answered that the table did not exist.
- **Cause:** Each file was verified, but not that the files continued each other. ZooKeeper noticed the wrong digest, and only logged it. It was the third trigger of a diverged server, so the fix detects the divergence itself.
- **Fix:** At the start, `ReplayCheck` requires consecutive zxids within an epoch, and the digest that the leader put into the last transaction. While the peer runs, `VerifiedDatabase` compares the digest after each transaction;
  at a mismatch the peer stops applying and acknowledging, and is repaired like a damaged disk. ZooKeeper's own digest watcher was rejected: a leader's snapshot may already hold transactions that follow it, so
  digests differ for a moment after such a copy. They count from the first match on, or after 15 s.
- **Cost:** If the leader is the one that has diverged, as after an upgrade of a cluster that already had this damage, both others stop, and the cluster needs a restore. Neither database is discarded.
- **Test:** `EnsembleDivergenceTest.missingLogFileIsRepaired`, `serverWithADivergedSnapshotStopsAndRepairsItself`.
