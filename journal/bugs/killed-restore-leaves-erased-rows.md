# A killed restore left copies of rows that were erased later

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a repeated restore, `reclaim` and an erasure with `removed_at`, the offloaded log of the first attempt still had the rows.
- **Cause:** A restore copies the log before it stores the backup by which `reclaim` finds other logs.
- **Fix:** `restore` prints its prefix before it copies, and `reclaim` refuses while the bucket has such a prefix, and names it.
- **Rejected:** `reclaim` cannot delete the prefix itself, since it may be that of a rehearsal that is running.
- **Cost:** `reclaim` lists the restored logs' objects once.
- **Test:** `StoreOwnershipTest.rehearsalDoesNotReclaimTheObjectsOfAClusterWithoutHeartbeats`.
