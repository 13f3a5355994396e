# One row with a `numeric[]` ended the tiering node at each start, and another the gateway

- **Found by:** an independent tester, which is a model.
- **How it showed:** An upload of 550 kB with 50,000 elements `1e-16383` was acknowledged, and each round then ended with `OutOfMemoryError`. 20,000 elements `1e131071` ended the gateway.
- **Cause:** An array's size counted the digits of its numbers but not their scales, and the archive stored it without exponents, in 820 MB. The parser expanded each
  positive exponent before any check. A plain `numeric` counted as 64 bytes, whatever its digits.
- **Fix:** The archive writes a number with over 64 decimals with its exponent, so rows that are already in the log are tiered. An array's size includes its decimals, and a row's
  the digits of long numbers. The text and binary parsers refuse an array with `54000` once its exponents stand for 8M digits, and the same limit holds for the numbers of a SQL text, quoted or not, and for a statement's parameters. A stored array whose text does not fit fails with `53200` when it is formatted, also by `array_to_string` and the JSON functions.
- **What remains:** A text of up to 32 KiB that matches the template of an earlier query is not parsed, and its numbers are not counted. They can take about 150 MB.
- **Cost:** Iceberg readers may see exponents in such arrays, as they do in plain `numeric` columns.
- **Test:** `ArrayLimitTest`, `SqlParserTest.refusesExponentsThatStandForTooManyDigits`, `LargeRowArchiveTest.storesAnArrayOfNumbersWithLongFractions`, and the load "long decimals" of `HeapSearchTest`.
