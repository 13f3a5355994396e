# A node did not start while its temporary directory was full

- **Found by:** a developer, which is a model, as the cost of [loading the compression libraries at the start](full-disk-disables-compression.md).
- **How it showed:** Workers and gateways exited at their start. Scanners and tiering nodes run the same code.
- **Cause:** zstd-jni and Snappy unpacked their native libraries into the temporary directory at every start.
- **Fix:** `CompressionLibraries` keeps them in `native/` under the data directory, and writes one only if it differs from the jar's. So a restart writes neither, even if both directories are on one full disk.
  If the copy cannot be written or executed, the libraries use the temporary directory as before.
- **Cost:** Up to 1.2 MB in the data directory. A start that has no usable copy, such as the first one, needs that space in one of the two directories.
- **Test:** `TemporaryDirectoryTest`, whose temporary directory accepts no file.
