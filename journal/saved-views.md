# Saved views

## Problem

A view passed from worker to worker, so it was lost when all of them stopped. Every panel was then a first execution, and waited for its whole window. At 1M events/s that failed over 100,000 panels.

## What is saved

| Option | Verdict |
| --- | --- |
| Each worker's disk | Lost with the disk, and a view's owner changes with the membership. |
| One object for each view | 400 requests a second for 6,000 views. |
| One object for each worker, every 15 s | Chosen. Every starting worker reads all of them, and keeps the views that it owns in its group, so both groups start with every view. |
| All states | Not built. A top-N over products has 100,000 groups, and is copied under its lock. Only states of up to 64 KiB are saved, or 4 MiB if they cover history. |
| CBOR, as other stored records have | Not built. It writes every name and the table's definition for each view. The encoding between nodes also has a hash of its structure, which discards the objects of another build. The price is that views may not survive an upgrade. |

## The changes since a state

A restored state needs the changes since its positions. Tiering has often passed those by then, and a new segment store reads only the tails of the newest snapshot.

Reading the log below that snapshot would serve append-only tables. A keyed table also needs each key's previous version, which the newest snapshot has deleted. So the store
opens at the snapshot of the oldest state, and then adopts newer ones as usual. That snapshot is readable for `cut.retention`, which limits the age of a state. The first request would open the store at the
newest snapshot, so requests wait for the restore, for up to 25 s, or 10 s if the object store does not list the saved views.

An idle view over history used to keep the snapshot of its last request while it was stepped in the background. It now takes the newest, or its saved snapshot would have expired.

## Not measured

`ViewServingTest.viewsOutliveTheLossOfAllWorkers` shows that the first refresh after a restart uses the saved state, also after a tiering round. The time to recover under load,
the size of the objects and the cost of saving them have not been measured.
