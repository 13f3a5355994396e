# The Debezium check accepted a connector that omits the table or truncates its values

- **Found by:** an independent tester, which is a model, with PostgreSQL 15 and Debezium 3.7.
- **How it showed:** A checked source was `streaming` with `lag` 0 and a wrong table: after an edit of `table.include.list`, with a `snapshot.include.collection.list` that lacks the table,
  with `time.precision.mode=connect`, and with `column.truncate.to.5.chars`. A copy with a narrower `numeric` rounded its values.
- **Cause:** The check listed the settings to refuse, so it accepted every other one. Nothing tested that the connector captures the table. Values were converted as for an `INSERT`, which rounds.
- **Fix:** `LosslessSettings` lists the settings to accept, from the fields that Debezium 3.7's connector declares; any other is refused by name. `ConnectorConfig` evaluates the filters and
  column mappings for the table, and computes its topic through the routers. `ExactValues` rejects a value that its column would round. The allowlist excludes `isostring`, which sends `24:00:00` as
  midnight, so the decoder now reads Debezium's default encodings of a `time`.
- **Rejected:** Comparing column types in the check. It would refuse a plain `numeric` that is copied as `numeric(18,2)` and always fits, and would not cover an unchecked source.
- **Cost:** A harmless setting that the list lacks stops a source, as does a topic that is mirrored under another name. A setting that is changed and restored between two checks is not seen.
- **Test:** `UpstreamCheckTest.aSettingThatLosesChangesIsNamed` and `settingsThatKeepTheCopiedColumnsAreAccepted`; `DebeziumEventsTest.aValueThatItsColumnWouldRoundIsRejected` and `aTimeOfDayFillsATimeColumn`.
