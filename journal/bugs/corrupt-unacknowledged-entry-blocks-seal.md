# One corrupt unacknowledged entry stopped all reads

A tester, which is a model, found it. An entry reached only its leader, and was then corrupted. The seal waited forever for a second copy.

**Cause.** A replica answered a fence with the end of all that it had ever stored. That is the right bound on what it has acknowledged, but nobody may be able to supply it.

**Fix.** It answers with the end of its intact entries.

- The leader alone acknowledges, so it adds its committed end as a lower bound, and its answer stays sufficient.
- A follower cannot know whether the entry was acknowledged. It reports the loss, and counts as the one damaged disk: the seal needs both other replicas, one of which has every acknowledged entry.
- Without a restart nothing claimed the epoch, and the leader tried to send the entry forever. It now claims when an uncommitted entry or key block has been missing for a failure timeout.

**Where waiting is the only safe behavior.** A follower's copy is corrupt, the other follower never had the entry, and the leader is down. The leader may have acknowledged it, and then has the only copy.

**Test.** `PartialFaultTest`, which also has the case that must wait, and random faults of this kind.
