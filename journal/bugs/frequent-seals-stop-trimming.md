# A shard that changed its leader every few seconds was never trimmed

- **Found by:** the rolling restart [at full size](../recovery-at-full-size.md), whose log disks filled. A developer, which is a model, found the cause in the disks' samples and the log nodes' logs.
- **How it showed:** Free space fell by 1.5 GB a minute on all six nodes for 12 minutes, with no warning. Two shards were sealed 7 to 20 times a minute throughout. Restarted nodes had so much to copy that they were healthy only after 1.5 to 5 minutes.
- **Cause:** A seal leaves staged parts that no record lists, and the floor passes those only after `log.staging-timeout`. Each epoch's leader began that minute again.
  All shards share a node's files, so one such shard kept the whole log of three nodes. The seals alternated between `LEADER_DELAYED` and `REBALANCE`: a node on a contended host was late only while it led, and got its shards back 10 s after it had lost them.
- **Fix:** `PartAges` belongs to the node, and spans epochs. A node whose delay returns within 160 s is avoided for twice as long each time, up to 160 s.
- **Wrong guesses:** We first blamed the extra copies of repairs, and then a slow backup before each trim. But the space also fell with no node down, and no backup had failed.
- **Cost:** A node that has been delayed several times leads again up to 160 s after it has recovered.
- **Test:** `CommitScenarioTest.trimsAnUnlistedPartAlthoughEachEpochIsShorterThanTheStagingTimeout`, and `DelayedNodeTest.nodeThatIsDelayedWheneverItLeadsGetsItsShardsBackLessOften`, in which the node led 28 times in three minutes without the fix.
