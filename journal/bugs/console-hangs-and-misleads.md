# The console hung on one slow panel, hid a stopped worker, and misled in its charts

- **Found by:** an independent tester, which is a model, in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One slow panel stopped all others. After a reload the page was blank, and each return to it started another copy of the query. | A refresh waited for all panels, created their cards afterwards, and was never canceled. | Cards exist before their queries. A refresh waits 2 s, a panel has one query at a time, and leaving the page or removing the panel cancels it. |
| `Remove` missed 2 of 14 clicks. | Each refresh replaced the buttons. | A card keeps its toolbar. |
| A stopped worker vanished from the Cluster page. | `sonmar.nodes` has only nodes with a session. | The page names a role without a node, and remembers nodes for an hour. |
| A click on a table's name replaced the statement being written. | | It fills only an empty editor. |
| The table list lacked views, and kept an old error. | | It reads `pg_class`, and retries after an error. |
| A line ran through a NULL, hourly points had only dates, and long labels were cut to the same text. "Refreshed in 22 ms" stayed above old cards. | | A NULL ends a line, labels keep what tells them apart, and the status shows its age. |

- **Cost:** A slow panel's numbers are of an earlier cut than the others', which its card says. A browser that opens the page after one of several workers has left does not know of it; `SonmarNodeDown` does.
- **Test:** Four tests of `ConsoleTest`, from `slowPanelDelaysNoOtherRunsOnceAndCanBeRemoved` on.
