# `replace-original` kept the original below a switched directory link

- **Found by:** the tester who checked [the handling of links](import-second-correction-loads-twice.md), which is a model. No release has the bug.
- **How it showed:** The correction of a copy was loaded beside the original's rows. Two valid imports were refused as second corrections: `replace` through a link that alternates
  between two directories, and a new file through a link whose former target was replaced.
- **Cause:** Every switched link counted as a former link to the original. Every path with a replaced digest counted as an uncorrected copy.
- **Fix:** A switched link protects a listed original only if the ledger has no other file with its content, or the import lists them all. A file that replaces a version is no second correction.
  A link's own path counts only if a copy of the replaced content remains uncorrected.
- **Cost:** The ledger does not record a link's target, so an unlisted copy elsewhere counts as its former target. That [lost rows](import-replace-original-deletes-moved-file.md), and is now refused.
- **Test:** `ImportLinkTest.replacesTheOriginalOfACopyBelowASwitchedDirectoryLink`, `replacesThroughALinkThatAlternatesBetweenDirectories` and `loadsThroughASwitchedLinkWhoseFormerTargetWasReplaced`.
