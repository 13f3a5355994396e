# A part of a correlated subquery without an outer reference draws once

- **Status:** Open; no fix was tried.
- **Found by:** a full test run, in which one case of `ReevaluatedScanTest` failed by chance.
- **How it showed:** A `DELETE` with `(SELECT min(r) FROM (VALUES (random() + t.n), (random())) v (r)) < 0.293` removed all 400 rows instead of about half.
- **Cause,** from reading: A part of the subquery that reads no outer column is evaluated once, and gets no identity of the outer row.
- **Test:** `ReevaluatedScanTest.drawsAnUncorrelatedPartOfACorrelatedSubqueryForEachRow`, an expected failure that does not depend on chance. The first case now reads the outer row in both draws.
