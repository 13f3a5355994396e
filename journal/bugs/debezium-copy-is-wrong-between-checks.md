# A checked Debezium source could stay wrong without an error

- **Found by:** a review of release 0.4.0 by a model.
- **How it showed:** While Connect or the database did not answer, the source was `checked` with no `error` for any time. A key that was copied as `bytea` or as a number was never looked up.
- **Cause:** A failed check was only logged. The lookup skipped each key whose text differs from the source type's.
- **Fix:** The third failed check in a row is the task's `error`, and so an alert, until one succeeds. The lookup converts the bytes of an unknown type to its text. The check refuses the other keys that it cannot look up:
  bit strings, and a `time` or `bytea` that is copied as another type.
- **Cost:** `lag` is NULL while that `error` lasts.
- **Test:** `UpstreamCheckTest.aConnectorThatDoesNotAnswerOrRunIsAnErrorUntilItDoes`, `aKeyOfAnUnknownTypeIsLookedUp` and `aTableThatLosesChangesIsNamed`.

## What remains

DDL has no event, so the copy is wrong from its commit until the next check, and a change that is undone between two checks may never show. A check before each batch would not close that: the DDL needs no later event.
Only a check before each query would, and then every query would depend on the database. `DebeziumCheckTest.ddlThatChangesRowsIsReportedBeforeTheNextCheck` is expected to fail.
