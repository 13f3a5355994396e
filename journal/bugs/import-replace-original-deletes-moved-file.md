# `replace-original` removed an unchanged file that had been moved

- **Found by:** a tester, which is a model. It was a regression of [telling a link to a copy from one to its original](import-switched-directory-link-keeps-original.md). No release has the bug.
- **How it showed:** A file was imported, and moved or copied into a tree with a `latest` link to it. When the link moved to the next day, an import of the tree removed the file's rows.
- **Cause:** Any unlisted path that had once had the content counted as the link's former target, and as a copy. That included the path from which the file was loaded.
- **Fix:** That path is no copy. Another unlisted path replaces a listed file only if it is the former target by the original's own directory link, and still exists. Otherwise the import is refused, and names both candidates.
- **Cost:** The correction of a copy behind a switched file link is refused while the import lists the original. It works on its own.
- **Test:** `ImportLinkTest.aSwitchedLinkReplacesNoListedFileThatHadAnotherPath`.

The tester's random model had 7 mismatches in 559 imports. In three, new content came to a path whose file had left the imported tree, and `replace` removed the old rows, as documented.
In three, a link moved to files that the table had, and its former target's rows stayed. The seventh was [a bug](import-restored-file-keeps-newer-rows.md).
