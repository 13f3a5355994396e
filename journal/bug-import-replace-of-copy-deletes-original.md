# Replacing a skipped copy deleted the rows of its original

- **Found by:** the tester who checked [the fix for renamed files](bug-import-renamed-file-loads-twice.md), which is a model. No release has the bug.
- **How it showed:** An accidental copy was skipped, corrected and imported alone with `--changed-files=replace`. The unchanged original lost its rows.
- **Cause:** A skipped path counted as a rename, unless the same import also listed the original.
- **Fix:** It counts as a copy while another recorded path of the source still has the source's bytes. The corrected file is then new.
- **What remains:** A copy whose original was deleted or moved since looks like a rename, so `replace` replaces those rows. For a ledger entry without an `origin`, any file at the original's path counts as unchanged.
- **Cost:** Such an import reads the original once.
- **Test:** `ImportIntegrityTest.replacingOnlyACopyKeepsTheRowsOfItsUnchangedOriginal`.
