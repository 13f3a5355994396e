# An `UPDATE` after a `COPY` ended the gateway

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** With 700,000 buffered rows of 22 columns, the gateway exited with `OutOfMemoryError`.
- **Cause:** Each buffered cell became a constant of a `VALUES` list, about 70 bytes that nothing counted.
- **Fix:** The plan reads the buffered rows as vectors, 32,768 at a time.
- **Cost:** A subquery runs once for each such batch.
- **Test:** `BufferedDependencyTest.updateReadsBufferedRowsAsVectors`, which bounds the allocation.
