# A day's panel scanned the current hour

**Found by** the seventh [full-size run](../recovery-at-full-size.md), whose ingest filled 50 minutes of one clock hour.

**How it showed.** 0.2% of the panels failed in the last ten minutes of the run, long after the last fault. Nearly all were new views of one store's last day by hour, with a literal upper bound. Each scanned about 8 billion rows.

**Cause.** A view started from the one summary that covers the most time. That had hours, so the bound left it the rows of the whole current hour, which do not fit in memory. A summary of minutes with the same columns had those times, but not the rest of the day.

**Fix.** If its first summary leaves history uncovered, a new view also reads the best summary of the remaining times.

**Cost.** Such a view plans a second read. Without a summary of minutes, the partial hour is still read as rows.

**Test.** `SummaryTest.viewReadsThePartialHourFromASummaryOfMinutes`.
