# SlowDown failed a query after 6 s, and a directory marker stopped backups

A review by a model suspected both, and a tester, which is a model, showed them.

**Causes.** `ObjectStore` stopped after 20 attempts, long before `object-store.request-timeout`. `BackupStore` and `RegisterBackups` parsed every key below their prefixes.

**Fix.** Only the timeout ends the retries. Keys that do not have the form of a backup are skipped.

**Cost.** While the store is down, a query that needs it fails after the documented 30 s, and not after 6 s.

**Tests.** `ObjectStoreTimeoutTest.slowDownIsRetriedWithNoLimitOnTheAttemptCount`; `StoreOwnershipTest.directoryMarkersAreIgnored`.
