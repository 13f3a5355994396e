# New views that have a summary scan a long tail

**Found by** the fourth [full-size run](../recovery-at-full-size.md).

**How it showed.** From a minute into the catch-up of a 15-minute tail until the lag was below about 3 minutes, 4% of the panels were refused. All were shapes with a live window whose new literals start from a summary.
Each new view was seeded by a scan of 2 billion tail rows, which took over 25 s, and together 37% of the workers' CPU time.

**Cause.** A summary's times include the present. A view that starts from its cells therefore needed *all* changes since the snapshot, but beyond a table's limit of changes only the late rows stay.
The step failed, and the gateway scanned. [The earlier fix](changes-expire-during-long-tail.md) had served only windows that end before the tail's times.
No summaries are built while tiering is paused, which is probably why these shapes were served until the catch-up.

A trim also lost the late rows of a set that was too small to have them in their own segment. One such remainder of the merges made all times of its late rows unavailable.

**Fix.** A delta that fails reports the discarded times. The view then starts again with cells only for the other times, a cube for the discarded history, and segments for the recent rows. All literals of a shape share that cube.
Trims keep small sets whole.

Two other guesses were not needed to explain it: a store's snapshot that is ahead of the cut's, and interrupted seeds that repeat.
We rejected a cube of the whole window, since a day of dense history has 100 times the rows of that tail; and loading the discarded history as segments, for which the memory has no room.

**Cost.** In a long tail, a new view reads its cells two or three times, and the first one of a shape waits for a scan of the tail's history. The gateway still scans for a keyed table, for a shape without a cube, and where the late rows are lost too.

**Test.** `LongTailSummaryTest`, on processes, where the scans for a keyed table and for a shape without a cube are expected failures; and `LongTailChangesTest.keepsTheLateRowsOfASmallSetAndReportsTheDiscardedTimes`.
