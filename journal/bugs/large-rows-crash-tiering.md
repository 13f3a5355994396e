# Single-row inserts of large values ended the tiering node

- **Found by:** a tester, which is a model.
- **How it showed:** 280 rows of 1 MB of compressible text gave `OutOfMemoryError`, again after each restart.
- **Cause:** `ChangeBlockWriter` merged up to 8,192 rows of a log reply on the heap. The reply is bounded only in compressed bytes.
- **Fix:** A merge ends at 2 MiB of decoded rows, and a larger entry stays as it is. The writer divides any batch above a sixteenth of its buffer. A keyed round no longer keeps superseded rows' text, or all text keys, on the heap. A smaller log reply was rejected, because compression has no bound.
- **Cost:** None for narrow rows.
- **Test:** `ChangeBlockWriterTest`.
