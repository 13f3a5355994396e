# A metadata node with a diverged snapshot became the leader

- **Found by:** a model that reviewed the fix of [a missing log file](metadata-log-gap-loses-table.md). It was not reproduced on separate processes.
- **How it showed:** An intact follower took itself for the diverged node, and no quorum was left.
- **Cause:** The start compared digests only for transactions after the snapshot. A snapshot of the last zxid passed with any tree.
- **Fix:** `ReplayCheck` then compares the tree with the digest that the node's own log has for the snapshot's zxid. The node is damaged before it votes, and copies the others' database.
- **Cost:** A node that crashes with a snapshot ahead of its log is also repaired in that way. The other two have logged those transactions.
- **Test:** `EnsembleDivergenceTest.leaderWithADivergedSnapshotRepairsItself`.

## Open: the diverged node has already led

Then its log agrees with its tree, and both other logs have its digests. The check also misses a snapshot that the log does not reach.

A prototype exchanged the digests of the three disks at equal zxids, and let two that agree outvote the third. It passed `leaderThatHasCommittedWithADivergedTreeRepairsItself` in 6 s.
It was rejected, because it failed `twoCopiesOfADivergedTreeDoNotOutvoteTheIntactOne`: the two served a catalog without a table, and the only intact database was discarded.
Two equal trees are not independent, since a leader sends its snapshot to each lagging follower. So one fault under an earlier release can leave either of these:

1. The last leader has diverged, and both followers are intact.
2. An earlier leader had diverged and sent its snapshot to one follower, and the last leader is intact.

In both, two digests agree, and each log has the third. Once the older logs are purged, the trees do not tell the cases apart either: a znode that only the two have is a creation that the third missed, or a deletion that they missed.
Even in the first case the followers may lack an acknowledged write, since ZooKeeper validates on the leader, and a follower ignores a transaction that fails on its tree. So the ensemble stops, and keeps all three databases.
