# An error revealed a row that a `security_barrier` view removed by a set-returning function

- **Found by:** an independent tester, which is a model.
- **How it showed:** `WHERE body::integer > 0` failed with the text of a row for which the view's `jsonb_path_query` returned nothing.
- **Cause:** The view got a barrier only if its plan had a join or a subquery. The join had become an expansion, below which the query's condition was pushed.
- **Fix:** The list is inverted: an operator removes rows unless it is known not to. Any such view gets a [barrier](../security-barriers.md), which also covers `random()`, `HAVING` and `DISTINCT ON`.
- **Cost:** Those views are computed whole.
- **Test:** `SecurityBarrierTest.barrierViewHidesRowsFromEveryQuery`.
