# `replace` through a switched link removed another file's rows

- **Found by:** a tester, which is a model. It was a regression of recording the paths of skipped files.
- **How it showed:** `latest` moved from one imported day to another, whose file was corrected. The import removed the first day, and kept both versions of the second.
- **Cause:** The version at the link's own path, which was that of its former target, counted as the newest.
- **Fix:** If the table has a version of the file that the link now names, that one is replaced.
- **Cost:** None.
- **Test:** `ImportLinkTest.replacesTheVersionOfALinksTargetAndNotOfItsFormerTarget`.
