# A barrier view had no barrier below a view whose owner had no grant on it

- **Found by:** an independent tester, which is a model.
- **How it showed:** An error of a query of the outer view quoted a row that the inner `security_barrier` view hides.
- **Cause:** A role without a grant on a view reads its sources with its own rights, so it needs no barrier. `Reader` omitted the barrier also if that role was an outer view's owner.
- **Fix:** The barrier is omitted only if the rights are the current user's.
- **Cost:** None measured.
- **Test:** `SecurityBarrierTest.barrierViewHidesRowsBelowAViewWhoseOwnerHasNoGrantOnIt`.
