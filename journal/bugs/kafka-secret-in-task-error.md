# A syntax error in a secret file disclosed its password

- **Found by:** an independent tester, which is a model.
- **How it showed:** Every user could read the password in `sonmar.kafka_tasks.error`. It was also in the log, the metadata, the write-ahead log and the bucket.
- **Cause:** The Kafka client's messages quote its properties, and the task stored them.
- **Fix:** `ClientFactory` alone reads the files and creates clients, and every failure passes through it. A constructor's message that may quote a secret is replaced by the names of the files. In other messages, a secret is replaced by its reference. The client's own loggers are off.
- **Rejected:** Searching messages for the secret's words: the JAAS parser quotes arbitrary fragments, after it has processed escapes.
- **Cost:** Less detail about a wrong client property. The client's warnings are no longer logged.
- **Test:** `KafkaReportingTest.noOutputHasASecret` searches the system tables and every file of the cluster for a marker.
