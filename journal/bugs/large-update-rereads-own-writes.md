# A large `UPDATE` read its own writes

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** Adding the maximum to 1.5 million rows of 10 stored 20 to 60, with no other session.
- **Cause:** The statement's first parts filled the leader's conflict window, so it refused the rest, which were [evaluated at a fresh cut](update-rereads-own-writes.md).
- **Fix:** Beside that fix, a statement with a subquery or `random()` compares each refused key's row with the one at its own cut, and keeps its result for an equal row. A larger window only moves the threshold.
- **Cost:** Two reads of each refused key, in place of one run of the plan.
- **Test:** `WriteReevaluationTest.keepsTheResultsOfUnchangedRowsInARefusedPart` and `rereadsOnlyTheChangedRow`. They cause the refusal with a conflict on another key, not with a full window.
