# A slow `UPDATE` with a conflict blocked writes to other keys

- **Found by:** an independent tester, which is a model, at 8af69c95.
- **How it showed:** An `UPDATE` of 1,000 keys had a source that took seconds, and another gateway kept changing one of them. Single-row writes of other keys waited 60 to 70 s.
- **Cause:** The gateway held its `KeyLocks` through all replays of a commit. They had no timeout, and were 4,096 stripes, so 1,000 keys locked 22% of all keys.
- **Fix:** A lock is for a key's hash, and expires after 250 ms, like a reservation, whatever its holder waits for. The longest write of another key then took 0.33 s on an overloaded host, and that of the contended key 0.29 s.
- **Rejected:** The expiry alone: commits of one key whose replays all outlast it would invalidate each other, where they used to take turns. So a commit that loses after such a replay joins a second queue, which no other commit waits for.
  It stays first there for four times its replay.
- **Cost:** Slow commits of one key each spend one replay before they queue. The slow `UPDATE` of the case still ends with `40001`, since each replay runs its source for longer than a reservation lasts.
- **Test:** `ConflictReplayTest.aStalledCommitBlocksNoOtherWriteOfItsGateway`.
