# A starting node never confirmed its clock, or adopted a slightly wrong one

- **Found by:** a model that reviewed the code. It was not reproduced on separate processes.
- **How it showed:** With one reachable metadata node the time stayed unknown. With two, a clock that was up to 30 s wrong could decide.
- **Cause:** A new process had no earlier estimate to break a tie, so it accepted a wide disagreement.
- **Fix:** Each metadata node keeps the median too, and a new process adopts that estimate. Two clocks alone must agree within 250 ms.
- **Cost:** The metadata nodes poll each other's clocks.
- **Test:** `ClockConfirmationTest.onlyReachableServerSuppliesItsEstimate`, `slightlyWrongServerDoesNotDecide`.
