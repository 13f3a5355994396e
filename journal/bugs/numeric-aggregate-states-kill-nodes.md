# States of `numeric` aggregates were counted at a fixed size

- **Found by:** an independent tester, which is a model.
- **How it showed:** `sum(amount)` by 400,000 customers, each with the amounts `1e-16383` and `1000`, ended a node of 742 MiB instead of spilling.
- **Cause:** A sum counted 128 bytes, and here takes 7 kB. The variances, `min`, `max` and boxed keys had fixed sizes too.
- **Fix:** All of them count their digits. A sum also counts the digits that it gains once its parts of different scales are added. The first attempt counted only the
  stored digits, but both amounts are small until they are added, which happens when the states are read.
- **Measured:** 120,001 such groups spill and give the right count in 26 s, on an overloaded machine. 400,000 reach the case's timeout of 40 s, and no node ends.
- **Cost:** None for unboxed values. A boxed addition reads two bit lengths.
- **Test:** `AggregateTest.countsDigitsOfDecimalStates`.
