# A large pipeline committed each row alone

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** From about 200,000 rows on, `executemany` almost stopped, and an error left its rows stored.
- **Cause:** At 4 MiB of held replies the group was committed, but the replies were not sent, so each later statement did the same.
- **Fix:** At that size the replies are sent and the group goes on, with reported row counts.
- **Cost:** A concurrent write that changes such a count gives `40001` or `40003`.
- **Test:** `WriteGroupTest.pipelineWithMuchOutputCommitsAsOne`.
