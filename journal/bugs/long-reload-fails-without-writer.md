# A reload inside `BEGIN` that lasted minutes failed without a writer

- **Found by:** a tester, which is a model, in its check of [the guard of reloads](reload-erases-writes-made-during-its-load.md).
- **How it showed:** After 280 s the commit gave `40001`, if other tables had got writes.
- **Cause, fix and test:** Those of [a long swap](long-swap-fails-after-log-offload.md): the guard did not read the offloaded log.
