# A restore from one stale disk reported no loss

A tester, which is a model, found it. The only disk's last epoch had two replicas. The other replica had continued with the third node, and `restore` said "No acknowledged write is lost".

**Cause.** `ChainBuilder` allowed one absent replica in an epoch of any size, but one replica can seal an epoch of two. A restore's own record, with one replica, had the same gap.

**Fix.** If fewer than two of the epoch's replicas are present, at most one node that any record names may be absent, and a second disk must be present. Requiring both
replicas was rejected, because two of three disks must suffice.

**Limit.** [Four or more log nodes](restore-of-four-nodes-reports-no-loss.md) have further cases.

**Test.** `RestoreLossReportTest`.
