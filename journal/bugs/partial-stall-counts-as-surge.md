# A gateway took the normal load for a surge after a stall

- **Found by:** an independent tester, which is a model.
- **How it showed:** After both workers were restarted, over 3,000 panels were refused with `53000`, if a few `SELECT 1` had gone on meanwhile.
- **Cause:** A second counted as normal if most of its answers were fast, however many queries were pending. So the rate of the spared queries became the normal rate.
- **Fix:** A second that ends with more pending queries than it had answers belongs to the congestion.
- **Cost:** None.
- **Test:** `LoadShedderTest.backlogOfAnOutageIsNotRefusedIfOtherQueriesContinue`.
