# `bench load` lost its merged report after one failed query

A developer, which is a model, found it in [the runs at scale](../scale.md): the first load generator polled for the others' reports during a fault, and one query timed out.

**Cause.** `SharedValues.waitForValue` had a deadline, but ended at the first failed query.

**Fix.** It polls until the deadline, and its error names the last failure. This costs nothing.

**Test.** `SharedValuesTest`.
