# One malformed number stopped a Debezium source

- **Found by:** an independent tester, which is a model.
- **How it showed:** An event with `1e9999999999` failed its batch every 2 s. A `-0.0` was also stored as 0.
- **Cause:** Jackson throws an unchecked `NumberFormatException` for a `BigDecimal` with such an exponent. `BigDecimal` has no negative zero either.
- **Fix:** `ConnectJsonReader` rejects the number with `22003`, and reads a negative zero as a double.
- **Cost:** None.
- **Test:** `DebeziumEventsTest.malformedEventsAreRejected` and `aNegativeZeroKeepsItsSign`.
