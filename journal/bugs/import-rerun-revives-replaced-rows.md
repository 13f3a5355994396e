# An unchanged copy loaded replaced rows again

- **Found by:** the tester who checked [the fix for changed copies](import-replace-of-copy-deletes-original.md), which is a model.
- **How it showed:** One of two equal files was corrected and replaced their rows. A rerun of the other loaded the old rows beside the new ones. If one import listed both, `replace-original` replaced nothing.
- **Cause:** A replacement removed the source and all its paths from the ledger. A source that the import lists was never replaced.
- **Fix:** The other paths of a duplicated source keep its digest, and a file that still has it there is skipped, unless the policy is `append`. `replace-original` also replaces a listed original.
- **After `ALTER TABLE`:** The digest covers the directory columns, so such a file counts as changed once one of them is added or dropped. The import then refuses it, and loads nothing twice (`RepeatedImportTest.unchangedCopyRevivesNoReplacedRowAfterADirectoryColumnIsAdded`).
- **Cost:** Those paths stay in the ledger.
- **Test:** `ImportIntegrityTest.anUnchangedCopyRevivesNoReplacedRow`.
