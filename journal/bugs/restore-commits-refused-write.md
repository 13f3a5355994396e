# A restore committed a write that had been refused

A review by a model suspected it, and a tester, which is a model, showed it. A write reached only the leader, which died. The followers sealed without it, could not store the shard record, and refused the retry
with `53100`. After the loss of the metadata, the restore found the entry in what looked like the open epoch.

**Cause.** The client took a later epoch's refusal as proof that the earlier attempt was discarded. That proof was only in the metadata.

**Fix.** If the earlier attempt's leader is no replica of the refusing epoch, a refusal for a full disk or for overload is reported as an unknown outcome, `40003`.

| Rejected option | Reason |
| --- | --- |
| Drop entries that only one disk has | An acknowledged entry looks the same if its second copy is corrupt or absent. |
| Store the record, or an entry, before an epoch serves | A full disk would then stop reads. |

**Limit.** A conflict or a newer barrier still gives a definite refusal, and the gateway then evaluates the statement again. If that attempt is refused for a full disk, no disk has recorded the seal,
and the metadata is then lost, a restore can commit the first attempt.

**Test.** `RefusalAfterFailoverTest`.
