# A self-join through a column of another type lost an increment

- **Found by:** a tester, which is a model, as a regression.
- **How it showed:** An upsert that joined a `text` column with its table's `varchar(20)` key stored 11 instead of 111.
- **Cause:** `PlanEqualities` did not follow the coercion, so the scan stayed at the cut.
- **Fix:** It follows implicit and assignment casts to a key column's type, and those from an integer to `numeric`. An explicit cast can merge keys, and still ends the proof.
- **Cost:** None.
- **Test:** `ReevaluatedScanTest.followsACoercionToTheKeyType`.
