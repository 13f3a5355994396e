# A tiering node that accepts no connections keeps its tables

- **Found by:** an independent tester, which is a model.
- **State:** open. No fix has been tried.
- **Cause:** Its lease depends only on its ZooKeeper session, and a procedure waits for the lease's holder.
- **Test:** `inbound-cut-keeps-tiering-lease.sh` in `OpenBugTest`, expected to fail.
