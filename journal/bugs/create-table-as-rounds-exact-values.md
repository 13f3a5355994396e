# CREATE TABLE AS rounded exact values to 18 decimals

- **Found by:** a review of release 0.4.0 by a model.
- **How it showed:** `CREATE TABLE AS SELECT max(x)` of a plain `numeric` stored 1e-25 as 0, and failed with `22003` from 1e20 on. `COPY TO` in Parquet derives the same types.
- **Cause:** `NumericScales` had one marker for a scale that depends on the data, and each such value got the [type of a quotient](../stored-quotients.md).
- **Fix:** Only the result of a function that rounds, such as a quotient or an average, of operands with at most 18 decimals gets that type. Every other value without a fixed scale stays a plain `numeric`.
  So does a `CASE`, `UNION` or sum of a quotient and a value with more decimals. An unknown function now counts as exact.
- **Cost:** Iceberg and Parquet readers get those columns as strings, as they get their plain `numeric` operands.
- **Test:** `DerivedNumericTest.storesEveryDigitOfAnExactValue`.
