# Every panel fails once the tail is 15 minutes old

**Found by** the first [full-size run](../recovery-at-full-size.md) after the fixes to spill files. Release 0.4.0 had collapsed at the same age of its tail, and we had blamed only its memory.

**How it showed.** At 3M changes a second, the p99 began to rise 15 minutes after the last snapshot's cut, before any large query. 45 s later panels were refused, and three minutes later all failed, also after tiering had been resumed.
Workers were 88% busy, mostly in steps over thousands of tiny segments, and in writing segments from spilled chunks.

**Cause.** A view that starts from a summary needs the late rows of all changes since the snapshot. Three rules then combined:

1. `ChangeLog` freed sets that the snapshot lacked: each after 15 minutes, and the oldest once the late rows exceeded their quarter of the table's limit. A worker with three of 16 shards reaches that after about 10 minutes.
2. The next such view read the missing window from the tail again, with all its rows, up to 40% of the segments' budget. The result was discarded or trimmed, so the next view repeated that.
3. A repair and the merges of new sets excluded each other. Each commit thus stayed a set of its own, which every step and fold had to visit.

**Fix.** Age frees only changes that the snapshot has. Merges continue behind a repair. An append-only window that will not fit, by the size of its first batch, is read for its late rows alone, which is what a trim would leave of it.
That did not suffice in a second run, since the trim for memory started the same loop with windows that did fit. So changes beyond the snapshot may now take twice the limit, and a window before a trimmed set is also read for its late rows alone.
Trimmed sets are repaired apart from complete ones, and their late rows are merged, so the chain stays short.

**Cost.** A long tail's late rows can take another 12% of the segments' budget. Beyond that, new views read the oldest of them again. A worker that starts during a long tail still reads that tail's time column once, for the first view that starts from a summary.

**Test.** `LongTailChangesTest`.
