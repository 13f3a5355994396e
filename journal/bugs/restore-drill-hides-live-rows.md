# A restore rehearsal made the live cluster lose rows silently

A tester, which is a model, found it. After a trial `restore` on spare metadata nodes, the running cluster returned 1,000 of 2,000 rows.

**Cause.** The restore wrote empty segments for the positions that it took for lost, under the live cluster's prefix. The offloader saw no gap there, copied nothing and trimmed.

**Fix.** A restore writes only under [its own prefix](restore-drill-deletes-live-archive.md). The offloader also no longer trusts a segment that it finds: before a trim
or a backup it compares the index with the log's entries, deletes an index that lacks one, and rewrites a segment whose objects are missing. That also repairs a
bucket in which an earlier version has rehearsed, if the log is not trimmed yet. A log ID in each index was rejected, because stored segments have none.

**Cost.** Entries that `sonmar.backup()` has stored are read from the log once more by each later backup, and before their trim.

**Tests.** `RestoreRehearsalTest`; `StoreOwnershipTest.emptySegmentOfAnotherLogIsReplacedBeforeTheTrim`.
