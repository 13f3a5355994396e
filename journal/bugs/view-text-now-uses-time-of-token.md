# A token showed a row that a view hides by a text 'now' beside a column

- **Found by:** an independent tester, which is a model.
- **How it showed:** With `valid_until > coalesce(closed_at, 'now')::timestamptz` in the view, a rerun at an earlier token showed an expired row.
- **Cause:** `ViewTimeRewriter` replaced only values that read no column.
- **Fix:** A cast or call that reads both a column and the cut's timestamp is evaluated at the current time. That covers a stored 'today' too. A refusal, as under a policy, would have broken every view that casts a text column to a time.
- **Cost:** At a chosen cut, such a cast has another constant at each execution, so no cached result serves it. Not measured.
- **Test:** `AccessControlTest.hidesTheRowsOfAViewByTheCurrentTime`.
