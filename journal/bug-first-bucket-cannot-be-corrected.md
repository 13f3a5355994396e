# A wrong bucket name at the first start cannot be corrected

- **Found by:** an independent tester, which is a model.
- **State:** open. No fix has been tried.
- **Cause:** This release's check of the bucket records it at the first start, and nothing replaces the record.
- **Test:** `first-bucket-cannot-be-corrected.sh` in `OpenBugTest`, expected to fail.
