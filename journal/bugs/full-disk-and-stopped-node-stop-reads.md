# With one log disk full, stopping another log node stopped all reads

A tester, which is a model, found it. One disk was full and behind, a second node stopped, and the third had every entry.

**Cause.** A seal needed two running nodes that had fsynced its end. What safety needs is two disks.

**Fix.** If no second responder can write, one holder is enough for an end that is known to be on another disk. That disk's node stays in the record as a former replica, and keeps its copy.

- If the leader answers, the end is its committed end. Later entries were never acknowledged or read.
- If the leader is down, any entry of a follower may have been acknowledged. So each replication request carries the leader's durable end, and while one follower cannot write, the leader fsyncs an entry before it sends it.
  The other follower then knows that the leader's disk has all of its entries.

The rule is in the seal, so it covers every reason for a claim, and disks that fail or hang.

| Rejected option | Reason |
| --- | --- |
| Claim only if two nodes can write | It does not help the shards whose leader has stopped. |
| Seal with any one holder | An entry with one copy would be read, and acknowledged to a retry. |

**Cost.** While a follower's disk is full or hangs, an append waits for two fsyncs in a row.

**Where waiting is the only safe behavior.** The leader stops with an entry in flight before it has learned of the follower's disk: within a heartbeat, or within 10 s for a disk that hangs. The remaining node cannot drop
the entry, which may be acknowledged, nor expose it, since it may be the only copy. The shard waits for either of the other two.

**Test.** `PartialFaultTest.readsWhileOneDiskCannotWriteAndAnotherNodeIsDown`, which then destroys the remaining disk; and random faults of this kind.
