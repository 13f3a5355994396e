# A write committed under DDL whose barrier was not in the log

- **Found by:** an independent tester, which is a model.
- **How it showed:** A client sent uploads to two gateways in turn, beside `TRUNCATE`. In about 1 of 90 tries an upload stayed and the next one was gone. After other DDL, the second
  gateway missed an acknowledged upload, or set its value to NULL.
- **Cause:** A gateway adopts a catalog version from its watch, and commits without a cut round. The commit shard refused only versions below the last barrier. So one gateway
  committed under the new version while another still read and committed under the old one.
- **Fix:** A commit is accepted only under the version of the last barrier. That covers uploads, SQL and Kafka batches, since all use `CommitRunner`. After the refusal, its fresh cut completes the barrier.
- **Why the simulation missed it:** The log's workload could send such commits, but its checker required only that no version is too old. The system's workload commits right after a cut round.
- **Stored records:** A running cluster completes the barrier at its first cut. A restore of a 0.4.0 cluster that died before that took the rows without their DDL, and reported no loss.
  `CommitReplay` now stops before the first record whose version no replayed barrier provides, and `restore` reports the loss. Keeping those rows was rejected: their table or column may not exist, and a
  later column would reuse its ID. A backup of 0.4.0 whose own cut is inside that window keeps such rows; only the log disks have their DDL.
- **Cost:** A write inside the window takes a refusal, a cut round and the barrier more. Others are unchanged.
- **Tests:** `SystemScenarioTest.writeUnderATruncateWithoutABarrierPrecedesLaterWrites`, the checker "no write precedes its barrier" of `LogSimulation`, a mutation of the rule for each in `SafetyRuleTest` and
  `CommitRuleTest`, and `CommitReplayTest.keepsAPartThatPrecedesItsBarrierOnlyWithThatBarrier`.
