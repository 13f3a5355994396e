# A `DELETE` of rows in many files never committed beside ingest

- **Found by:** an independent tester, which is a model, at 8af69c95.
- **How it showed:** A customer had a row in each of 500 files, the store answered after 100 ms, and the table was tiered every 2 s. The `DELETE` failed with `40001` after more than a minute.
- **Cause:** The commit needs an unchanged pointer. After each round it uploaded all deletion vectors again, which took longer than the gap between two rounds.
- **Fix:** [Archive conflicts](../archive-conflicts.md): `DeletionVectorWriter` uploads each vector once, and the loser takes the `CommitPriority`. The `DELETE` took 24 s on an overloaded host, and 21 s without ingest in the tester's run.
- **Cost:** One ZooKeeper read for each archive commit, and one more pin for each erasure. A round can wait for an erasure's manifests, for at most 20 s at a time.
- **Test:** `ErasureRebaseTest.erasureUploadsEachDeletionVectorOnceBesideRounds`.
