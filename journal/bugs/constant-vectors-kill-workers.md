# A query with tens of thousands of constants ended every worker

- **Found by:** following a lead of an independent tester, which is a model: 16 nested subqueries that each compute `x + x` ignored their timeout.
- **How it showed:** One such query over 20,000 rows ended both workers of 1,187 MiB.
- **Cause:** Inlining made 65,536 copies of one constant, and the evaluator of each kept a vector of 64 KiB for its next batch. The nodes themselves took about 110 MB, which a worker did not count.
  Neither folding nor the evaluation of one batch checked for an interrupt. Our first guess, that the pools of arrays kept each node's result, was wrong; a class histogram showed the cause.
- **Fix:** All evaluators of a process together keep vectors for 1/64 of the heap, in a ring that releases the oldest. Soft references were rejected, since they fill the heap before they are cleared, and a limit for each expression,
  since a statement can have thousands. A worker reserves 400 bytes for each node beyond 2,500. Folding, compilation and evaluation check for an interrupt every few hundred or thousand nodes.
- **Cost:** A constant whose vector was released fills it again. A task whose nodes exceed `query.memory-limit` fails with `53200`.
- **Test:** `ExpressionCompilerTest.retainsOnlySomeVectorsOfManyConstants` and `interruptEndsTheFoldingAndEvaluationOfALargeExpression`, `LargeQueryTest.workersReserveTheNodesOfInlinedExpressions`.
