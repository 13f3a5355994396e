# A restore of four or more log nodes reported no loss

A model suspected it from the code. It was reproduced on inventories of disks, and not on real processes. **It is fixed in part.**

**Cause.** A and B are present, and their record names A, B and C. A seal had added D, which acknowledged writes together with C. One absent replica counted as no loss.

**Fix.** A seal fences two of the three replicas, so A or B has seen the claim. If a record has a claim, or a disk has a later epoch, at most one node that any record names may be absent.

**Open.** The fenced node may stop, or be full, before it has copied the record. The disks then equal those after the loss of a zone with two nodes, which loses nothing.
The loss goes unreported only if C and D share no other shard, and the bucket has none of the later entries. The same holds if no record names D.

| Rejected option | Reason |
| --- | --- |
| Report any two absent nodes | Two of each shard's three disks must suffice for a restore. |
| Answer a fence only once the copy is durable | A full or hung disk would block the seal, and so all reads. |

**Test.** `RestoreLossReportTest`, in which the open case is expected to fail.
