# `right(text, -2147483648)` differed from PostgreSQL

- **Found by:** the comparison with PostgreSQL, which then left the value out.
- **How it showed:** The result was empty, where PostgreSQL returns the whole string.
- **Cause:** PostgreSQL negates the count in 32 bits, which overflows. Sonmar used 64 bits.
- **Fix:** Sonmar also negates in 32 bits.
- **Test:** `PostgresCompatibilityTest` compares both extreme integers.
