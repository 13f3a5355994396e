# A literal password in an unknown Kafka property was stored

- **Found by:** an independent tester, which is a model.
- **How it showed:** `kafka.sasl.password = '...'`, which is librdkafka's property, was accepted, and reached the catalog and its backup.
- **Cause:** Only properties that the Java client declares as passwords were refused.
- **Fix:** A literal is accepted only for a declared property that is not a password, and not if it is a URL with a password. `brokers` must have no `@`. `ALTER` checks only the options that it sets, so stored sources keep working.
- **Rejected:** A list of names that look like passwords is never complete.
- **Cost:** A plugin's harmless property needs a file too.
- **Test:** `KafkaReportingTest.noOutputHasASecret`.
