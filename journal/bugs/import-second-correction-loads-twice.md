# The correction of a second equal file was loaded beside the first

- **Found by:** an independent tester, which is a model.
- **How it showed:** One of two equal files was corrected and replaced. A correction of the other was then loaded without a refusal. With a link and its target in one directory,
  `replace` was refused, and `replace-original` removed the rows of the link's former target. After `DROP COLUMN`, one of two partitions that link to one file kept its stale rows.
- **Cause:** A path whose digest had no source counted as new. A link counted as a copy. Both partitions took the source that was last recorded for their real path.
- **Fix:** New content at such a path needs `append`, unless the import corrects another file to the same content. A path that resolves to the original is no copy, and a switched link
  replaces no listed file. Among sources with equal bytes, a path replaces its own.
- **Cost:** `replace` is refused at that path too, because the ledger does not record which source replaced its rows.
- **Test:** `ImportIntegrityTest.refusesASecondCorrectionOfReplacedRows`, `replacesAFileThatIsListedWithALinkToIt`, `aSwitchedLinkReplacesNoListedFile` and `replacesEachPartitionThatLinksToOneFileAfterDropColumn`.
