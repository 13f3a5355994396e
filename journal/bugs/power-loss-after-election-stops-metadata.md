# A crash just after an election marked intact metadata disks as damaged

- **Found by:** an independent tester, which is a model.
- **How it showed:** Two hosts lost power a second after their election. Both disks counted as damaged, and no quorum formed again.
- **Cause:** A transaction of a later epoch than `currentEpoch` counted as damage, but it has two ordinary causes. ZooKeeper renames its epoch files without an fsync of the
  directory, and a follower that catches up stores the leader's transactions before it stores the epoch.
- **Fix:** The directory is fsynced after each epoch file. At a start, the last transaction's epoch raises both files: a disk without gaps that has a leader's transaction
  has all of the history before it, like any lagging follower of that leader.
- **Cost:** Two fsyncs on each server for each election.
- **Test:** `EpochDurabilityTest`.
