# `lag_seconds` rose during a catch-up

- **Found by:** the run at 3M changes a second; a tester, which is a model, then reproduced it on one machine.
- **How it showed:** The lag rose by one each second while nine tenths of the tail were archived.
- **Cause:** Only the last round of a catch-up had a time.
- **Fix:** The task remembers the time of each cut that it requests, also while paused and between steps. A round takes the latest time that its end covers.
- **What remains:** The times are in memory. After a task has moved, its lag is too high until it has passed the backlog from before the move.
- **Cost:** One cut round for each step.
- **Test:** `TieringNodeTest.coveredTimeAdvancesWithEachStepOfABacklog`.
