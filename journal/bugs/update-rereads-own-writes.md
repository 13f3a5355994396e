# After a conflict, a subquery read its own statement's result

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** `SET share = 100 * share / (SELECT sum(share) ...)` stored wrong values in rows that nobody else had changed.
- **Cause:** A refused part ran the whole plan at a fresh cut, which had the statement's other parts.
- **Fix:** The gateway reads the refused keys at a fresh cut, and runs the plan at the statement's cut with those rows in place of the target's scan (`TargetScan`). A plan that
  only filters and projects runs locally. The cut stays pinned while the session works, and is pinned again by `COMMIT`.
- **Rejected:** Keeping the pin in an idle transaction would let a notebook stop expiry.
- **Cost:** A conflict after more than `cut.retention` of idleness fails a statement that has a subquery or `random()`.
- **Test:** `WriteReevaluationTest.rereadsOnlyTheChangedRow` and `keepsNowOfTheStatement`.
