# Unsupported clauses were reported as mistakes

- **Found by:** testers, which are models.
- **How it showed:** `time_bucket('1 day', t, 'America/Denver')` gave "invalid input syntax" for the zone. `ALTER USER CURRENT_USER`, `GRANT ... TO GROUP` and `REVOKE ... CASCADE` gave `42601`.
- **Cause:** The zone was read as an origin, and the parser did not know those clauses.
- **Fix:** Each fails with `0A000`, and names what is not supported.
- **Cost:** None.
- **Test:** `PlannerTest.refusesInvalidStatement`.
