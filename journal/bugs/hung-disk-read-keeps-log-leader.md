# An idle leader whose disk hung kept its shards

A tester, which is a model, suspected it from the code. It was reproduced in the simulation, and not on real processes.

**Cause.** Only a stalled write marked a disk as failing. Without appends, reads of uncached entries failed for as long as the disk hung.

**Fix.** A disk also counts as failing while reads are pending and none has ended for 30 s, so leadership moves and `/health` fails. The 10 s of writes were tried first,
and moved leadership on the single slow read of `LogScenarioTest.keepsPositionsWhenATrimOvertakesAFollower`.

**Test.** `PartialFaultTest.readsFromAnotherNodeWhileTheDiskOfAnIdleLeaderHangs`.

## Other suspected hangs of the log

| Lead | Result |
| --- | --- |
| An `Error` while a reply is decoded | [Reproduced and fixed](reply-decode-error-hangs-call.md) |
| Two restarted nodes wait for the third | [Necessary](two-restarted-log-nodes-wait.md) |
| A disk's writes hang for minutes | Leadership moves after 10 s, and [a seal needs no write on it](full-disk-and-stopped-node-stop-reads.md). |
| A stalled upload holds the offloader's lock, and stops `sonmar.backup()` | From the code: [the upload's timeout](stalled-upload-stops-tiering.md) ends it. |
| A shard that cannot be trimmed stops the periodic backup | From the code: `Expiry` now backs up before it trims. |
| `FollowerLink` has no memory budget | Not tested. Each link has at most four requests in flight, and each connection limits its unsent bytes. Nothing limits the sum of the links' disk reads. |
