# A refused write appeared after a restore

A model suspected it from the code. It was reproduced in the simulation, and not on real processes.

**Cause.** A leader died with the only copy of an entry. The seal omitted it, and the next leader refused its retry for a conflict. A restore learns of a seal from the disks' copies
of the shard's record, which are written in the background, or from an entry of the next epoch. With neither, it committed the entry. A node without metadata updated no copies at all.

**Fix.** A refusal rules out an attempt in an earlier epoch only once the current epoch has a committed entry. The leader appends an empty checkpoint for that. If it cannot,
the outcome is `40003`. The copies now follow the log server's records, however it learned of them.

**Cost.** One commit before the first such refusal of an epoch. The append's request and refusal each have another field.

**Test.** `RefusalAfterFailoverTest` and `PartialFaultTest.storesNewRecordsOnANodeThatReachesNoMetadataNode`.
