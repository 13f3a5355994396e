# Lagging tiering fills the log's disks

The developers, which are models, had listed it as an untested failure. **The log refuses writes, loses nothing and recovers**, so nothing was changed.

Eight clients wrote to a keyed and an append-only table until three log disks of 48 MiB were full, on real processes with `tiering.offload-interval=15s`. One run had three phases:

| Fault | From restarting the stopped nodes to 20 successful writes |
| --- | --- |
| Tiering stopped | 36 s |
| The object store stopped | 26 s |
| Tiering stopped, and all other nodes were killed while full | 38 s |

Each of 2,380 acknowledged writes was stored once, and none of 545 that failed with `53100`. Sixteen failed with `40003`, and had no duplicate rows. With tiering stopped, reads of the full log were right.

**Limit.** Idempotency keys that filled a disk by themselves kept it full until they expired. They [now have a limit](idempotency-keys-fill-log-disks.md).

**Test.** `FullDiskTest`, `SystemScenarioTest.untieredRowsOutlastManyRetentionPeriods` and `NodeLifecycleTest.fullLogDisksRefuseWritesAndServeReads`.
