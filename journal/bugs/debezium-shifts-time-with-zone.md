# A Debezium source stored the `timetz` `10:00+02` in a `time` column as `08:00`

- **Found by:** an independent tester, which is a model.
- **How it showed:** A checked source had no error, and a value that PostgreSQL's cast to `time` gives as `10:00`.
- **Cause:** Debezium sends `08:00:00Z`, and a `time` column accepts the offset 0.
- **Fix:** `ExactValues` rejects a time in UTC for a `time` column, like the other values that a column would cut. The event has neither the offset nor the local time, so no conversion is right.
The first version also rejected the plain times of `time.precision.mode=isostring`, as another tester, also a model, found. Their schema's name now tells them apart.
- **Cost:** A `timetz` needs a `text` column, also if all its offsets are 0. So does a time of `isostring` in events without schemas.
- **Test:** `DebeziumEventsTest.aValueThatItsColumnWouldRoundIsRejected` and `anIsoTimeIsNoTimeWithAZone`.
