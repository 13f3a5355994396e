# Numbers with thousands of digits were slow, or failed an aggregate

- **Found by:** an independent tester, which is a model, and the reruns of its cases.
- **How it showed:** Sums of 120,001 groups with `1e-16383` took 26 s, and `1e-16383 ^ 1e-16383` 22 s, both on a loaded machine. `max(amount + 1)` over such values failed with `53200`.
- **Cause:** `BigDecimal` computes a new power of ten to find a long value's precision, and to add or compare values of distant scales. A power's size was estimated from a logarithm with all of the base's decimals.
  An aggregation split its batch only for arguments that are strings or arrays.
- **Fix:** `LongDecimals` reuses recent powers. The estimate uses the logarithm's leading digits, and the series check for an interrupt. A plain `numeric` counts as a value that can outgrow its input,
  unless it is arithmetic on short numbers, which keeps its faster path.
- **Result:** In one run on a loaded machine, that sum took 4.4 s, `max(amount + 1)` 2.1 s, and the power 83 ms.
- **Cost:** One small allocation for each boxed result's range check. Averages and variances of such values still pay for long divisions and products.
- **Test:** `LongDecimalsTest`, `AggregateTest.computesNoPowerOfTenForEachLongDecimal`, `ExpressionCompilerTest.estimatesAPowerFromTheLeadingDigitsOfItsBase`, `LargeQueryTest.aggregatesLongNumbersThatAreComputedFromShortOnes`.
