# A changed copy deleted the rows of its original, or doubled them

- **Found by:** the testers who checked [the fix for renamed files](import-renamed-file-loads-twice.md) and the first fix of this bug; both are models. No release deletes the rows.
- **How it showed:** An accidental copy was skipped, corrected and imported alone with `--changed-files=replace`, and the original lost its rows. After the first fix, a dataset that was copied to its final directory and corrected there was loaded twice, with status 0.
- **Cause:** The importer guessed whether the changed file corrects the original's rows. Both cases leave the same files.
- **Fix:** When an import skips a file at a new path, it records whether another file still has that content. If none has, the file was renamed, and `replace` works as at its first path. Otherwise a change is refused until `replace-original` or `append` decides.
- **Rejected:** Looking for the original only after the change, which was the first fix, takes the copy of a removed file for a rename.
- **Cost:** The import that first skips a copy reads its original once.
- **Test:** `ImportIntegrityTest.refusesAChangedCopyUnlessThePolicyDecidesOnItsOriginal`, `refusesToReplaceAnOriginalThroughALinkThatNamedItsCopy` and `replacesAFileThatWasRenamedAndThenChanged`.
