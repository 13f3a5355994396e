# A sweep could keep the copies of erased rows

- **Found by:** a tester, which is a model, by reading. It was not reproduced on a cluster.
- **How it showed:** With far more cell files than data files, a sweep would take unreferenced objects for referenced ones, and `removed_at` would be set beside them.
- **Cause:** The size of the sweep's Bloom filter counted data files and 2,000 objects for each snapshot.
- **Fix:** The filter grows by a further one of twice the size whenever it is full.
- **Cost:** About one more byte for each file.
- **Test:** `LocationFilterTest`.
