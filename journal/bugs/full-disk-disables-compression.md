# A full temporary directory disabled a node's compression until its restart

- **Found by:** a developer, which is a model, when `NodeLifecycleTest` failed once.
- **How it showed:** A worker whose disk was full at its first archive read failed every later one with `XX000`, `NoClassDefFoundError`.
- **Cause:** zstd-jni unpacks its native library on first use, in a class initializer, which the JVM never repeats. Snappy, which Kafka sources use, also unpacks one.
- **Fix:** The roles that use these libraries load them when they start.
- **Cost:** Such a node then [did not start](full-temporary-directory-blocks-start.md) with a full temporary directory, which is fixed.
- **Test:** `NodeLifecycleTest.workersReadTheirFirstFileWithFullDisks`, which fails without the fix. Snappy has no test.
