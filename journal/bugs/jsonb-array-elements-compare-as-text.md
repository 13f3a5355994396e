# Array functions compared `jsonb` elements as text

- **Found by:** an independent tester, which is a model.
- **How it showed:** `10.0` differed from `10` in `@>`, `<@`, `&&`, `array_position`, `array_positions`, `array_remove` and `array_replace`.
- **Cause:** They compared the bytes, where `=` compares sort keys.
- **Fix:** They, and `width_bucket`, use the typed comparison of `=`.
- **Cost:** None.
- **Test:** The `array_position` line of `scalar-functions.sql`, in `PostgresComparisonTest`.
