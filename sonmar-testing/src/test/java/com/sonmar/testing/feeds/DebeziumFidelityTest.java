package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An unchecked Debezium source refuses the events that show a column without its values, or two rows with one key. */
class DebeziumFidelityTest extends KafkaFixture {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String ROW = "{'id': 2, 'note': 'a', 'total': 10}";
    private static final String OTHER_ROW = "{'id': 2, 'note': 'b', 'total': 20}";

    private final List<ProducerRecord<String, String>> records = new ArrayList<>();
    private String name = "";
    private int recordCount;

    @Test
    void anEventWithoutAColumnOfEarlierEventsWaitsUntilThatIsDropped() throws Exception {
        createObjects("generated");
        addEvent("r", 1, "{'id': 1, 'note': 'a', 'total': 10}");
        assertThat(loadRecords()).isEqualTo("null");
        setPaused(true);
        setPaused(false);

        addEvent("u", 2, "{'id': 1, 'note': 'b'}");
        assertThat(loadRecords()).contains("[total]", "generated");
        assertThat(queryText("TABLE generated")).isEqualTo("1 a 10");
        cluster.execute("ALTER TABLE generated DROP COLUMN total");
        waitUntilTrue("SELECT note = 'b' FROM generated");
    }

    @Test
    void aRenamedFieldIsNotIgnored() throws Exception {
        createObjects("renamed");
        cluster.execute("ALTER KAFKA SOURCE renamed SET (unknown_fields = 'ignore')");
        addEvent("c", 1, "{'id': 1, 'total': 10}");
        addEvent("u", 2, "{'id': 1, 'net_total': 11}");
        assertThat(loadRecords()).contains("[total]");
        assertThat(queryText("SELECT total FROM renamed")).isEqualTo("10");

        cluster.execute("ALTER TABLE renamed RENAME total TO net_total");
        waitUntilTrue("SELECT net_total = 11 FROM renamed");
    }

    @Test
    void aColumnMayReplaceAnotherInBothTables() throws Exception {
        createObjects("swapped");
        cluster.execute("ALTER KAFKA SOURCE swapped SET (unknown_fields = 'ignore')");
        cluster.execute("ALTER TABLE swapped ADD COLUMN new_total bigint");
        addEvent("c", 1, "{'id': 1, 'total': 10, 'new_total': 10}");
        assertThat(loadRecords()).isEqualTo("null");

        cluster.execute("ALTER TABLE swapped DROP COLUMN total");
        cluster.execute("ALTER TABLE swapped RENAME new_total TO total");
        addEvent("u", 2, "{'id': 1, 'total': 11}");
        assertThat(loadRecords()).isEqualTo("null");
        assertThat(queryText("SELECT total FROM swapped")).isEqualTo("11");
    }

    @Test
    void aColumnThatIsReplacedOnlyInTheCopyDoesNotReceiveTheOtherField() throws Exception {
        createObjects("redirected");
        cluster.execute("ALTER KAFKA SOURCE redirected SET (unknown_fields = 'ignore')");
        cluster.execute("ALTER TABLE redirected ADD COLUMN new_total bigint");
        addEvent("c", 1, "{'id': 1, 'total': 10, 'new_total': 1000}");
        assertThat(loadRecords()).isEqualTo("null");

        cluster.execute("ALTER TABLE redirected DROP COLUMN total");
        cluster.execute("ALTER TABLE redirected RENAME new_total TO total");
        addEvent("u", 2, "{'id': 1, 'total': 11, 'new_total': 1100}");
        assertThat(loadRecords()).contains("[total]");
        assertThat(queryText("SELECT total FROM redirected")).isEqualTo("1000");
    }

    @Test
    void aColumnForAFieldThatWasIgnoredNeedsAReload() throws Exception {
        createObjects("ignored");
        cluster.execute("ALTER KAFKA SOURCE ignored SET (unknown_fields = 'ignore')");
        addEvent("c", 1, "{'id': 1, 'area': 10}");
        assertThat(loadRecords()).isEqualTo("null");

        cluster.execute("ALTER TABLE ignored ADD COLUMN area bigint");
        waitUntilTrue(
                "SELECT state = 'needs reload' AND error LIKE '%area%' FROM sonmar.kafka_tasks WHERE source_name = 'ignored'");
    }

    @Test
    void aRepeatedEventFromBeforeAnAddedColumnIsNoError() throws Exception {
        createObjects("altered");
        addEvent("c", 1, "{'id': 1, 'note': 'a'}");
        addEvent("c", 2, "{'id': 2, 'note': 'b', 'total': 10}");
        records.addAll(List.copyOf(records));

        assertThat(loadRecords()).isEqualTo("null");
        assertThat(queryText("TABLE altered ORDER BY id")).isEqualTo("1 a null; 2 b 10");
    }

    /** Key 1 was in a partition that was dropped, so the events are those of a table that has both keys. */
    @Test
    @ExpectedToFail(value = "no event shows that the row was removed", withExceptions = AssertionError.class)
    void aRowThatWasRemovedWithoutAnEventIsReported() throws Exception {
        createObjects("removed");
        addEvent("c", 1, "{'id': 1}");
        addEvent("c", 3, "{'id': 2}");

        assertThat(loadRecords()).isNotEqualTo("null");
    }

    /** The events are those of a table without the column. */
    @Test
    @ExpectedToFail(value = "no event shows the generated column", withExceptions = AssertionError.class)
    void aGeneratedColumnThatNoSnapshotHasIsReported() throws Exception {
        createObjects("unseen");
        addEvent("c", 1, "{'id': 1, 'note': 'a'}");

        assertThat(loadRecords()).contains("total");
    }

    /** Key 2 is created while it exists. A difference of the rows shows that, or else the earlier event of the key. */
    @ParameterizedTest
    @CsvSource({
        "other_note, false, true, false, b, 10",
        "other_total, false, true, false, a, 20",
        "inserted_first, false, false, false, b, 10",
        "later_batch, false, true, true, b, 10",
        "equal_rows, true, true, false, a, 10"
    })
    void aDeleteOfTheOlderOfTwoRowsWithOneKeyNeedsAReload(
            String tableName, boolean hasSnapshot, boolean isKeyUpdate, boolean isSplit, String oldNote, int oldTotal)
            throws Exception {
        createObjects(tableName);
        String oldRow = "{'id': 2, 'note': '%s', 'total': %d}".formatted(oldNote, oldTotal);
        if (hasSnapshot) {
            addEvent("r", 1, oldRow, 0, null);
        }
        addEvent("c", 2, "{'id': 2, 'note': 'a', 'total': 10}");
        if (isKeyUpdate) {
            markKeyUpdate();
        }
        if (isSplit) {
            loadRecords();
        }
        addEvent("d", 2, oldRow);
        addTombstone();

        assertThat(loadRecords()).contains("DEFERRABLE");
        assertThat(queryText("SELECT state FROM sonmar.kafka_tasks WHERE source_name = '" + name + "'"))
                .isEqualTo("needs reload");
    }

    /** The events are those of a row that moves to key 2 and is then deleted. */
    @Test
    @ExpectedToFail(value = "no event shows that the key had two equal rows", withExceptions = AssertionError.class)
    void aDeleteOfTheOlderOfTwoEqualRowsWithoutAnEarlierEventIsReported() throws Exception {
        createObjects("unknown_row");
        addEvent("c", 2, "{'id': 2, 'note': 'a', 'total': 10}");
        markKeyUpdate();
        addEvent("d", 2, "{'id': 2, 'note': 'a', 'total': 10}");

        assertThat(loadRecords()).contains("DEFERRABLE");
    }

    @Test
    void aTransactionMayDeleteTheRowThatItCreated() throws Exception {
        createObjects("transient_rows");
        String row = "{'id': 1, 'note': 'a', 'total': 10}";
        String updatedRow = "{'id': 1, 'note': 'b', 'total': 20}";
        // The second is the old image without REPLICA IDENTITY FULL.
        for (String oldImage : List.of(row, "{'id': 1, 'note': null, 'total': 0}", updatedRow)) {
            addEvent("c", 1, row);
            markKeyUpdate();
            if (oldImage.equals(updatedRow)) {
                addEvent("u", 1, updatedRow);
            }
            addEvent("d", 1, oldImage);
        }
        addEvent("c", 2, row);
        markKeyUpdate();
        // Debezium sends an event again after a restart.
        records.add(records.getLast());
        addEvent("d", 2, row);

        assertThat(loadRecords()).isEqualTo("null");
        assertThat(queryText("SELECT count(*) FROM transient_rows")).isEqualTo("0");
    }

    /** The update and the delete of the key's former row are delayed in another partition. */
    @Test
    void aDeleteIsAppliedIfAnotherPartitionMayHaveEventsOfItsKey() throws Exception {
        createObjects("routed", 2);
        addEvent("c", 1, ROW);
        addEvent("c", 4, ROW);
        addEvent("d", 4, ROW);
        markKeyUpdate();

        assertThat(loadRecords()).isEqualTo("null");
        assertThat(queryText("SELECT count(*) FROM routed")).isEqualTo("0");
    }

    @Test
    @ExpectedToFail(value = "another partition may have events of the key", withExceptions = AssertionError.class)
    void aDeleteOfTheOlderOfTwoRowsInATopicWithTwoPartitionsIsReported() throws Exception {
        createObjects("partitioned", 2);
        addEvent("c", 2, ROW);
        addEvent("d", 2, OTHER_ROW);

        assertThat(loadRecords()).contains("DEFERRABLE");
    }

    @Test
    void aRepeatedTransactionThatReplacesARowIsNoError() throws Exception {
        createObjects("repeated");
        addEvent("d", 2, OTHER_ROW);
        addTombstone();
        addEvent("c", 2, ROW);
        records.addAll(List.copyOf(records));

        assertThat(loadRecords()).isEqualTo("null");
        assertThat(queryText("TABLE repeated")).isEqualTo("2 a 10");
    }

    /** An insert that waits for a key is logged before it waits, so a later transaction can have the lower LSN. */
    @Test
    void aRepeatedCreateDoesNotFollowTheRowOfALaterTransaction() throws Exception {
        createObjects("interleaved");
        addEvent("c", 2, ROW, 20, 10);
        addEvent("d", 2, ROW, 30, 10);
        markKeyUpdate();
        var repeatedRecords = List.copyOf(records);
        addEvent("c", 3, ROW, 15, 40);
        records.addAll(repeatedRecords);

        assertThat(loadRecords()).isEqualTo("null");
    }

    @Test
    void aCreateAfterATruncationDoesNotFollowAnExistingRow() throws Exception {
        createObjects("truncated");
        cluster.execute("ALTER KAFKA SOURCE truncated SET (rejected_events = 'skip')");
        addEvent("c", 1, ROW);
        records.add(new ProducerRecord<>(name, null, "{\"op\": \"t\", \"source\": {\"txId\": 2, \"lsn\": 1}}"));
        addEvent("c", 3, ROW);
        addEvent("d", 3, ROW);
        markKeyUpdate();

        assertThat(loadRecords()).doesNotContain("DEFERRABLE");
        assertThat(queryText("SELECT count(*) FROM truncated")).isEqualTo("0");
    }

    private void createObjects(String tableName) throws Exception {
        createObjects(tableName, 1);
    }

    private void createObjects(String tableName, int partitionCount) throws Exception {
        name = tableName;
        broker.createTopic(name, partitionCount);
        cluster.execute("CREATE TABLE " + name + " (id bigint PRIMARY KEY, note text, total bigint)");
        createSource(name, ", format = 'debezium', checked = false");
    }

    private void setPaused(boolean isPaused) throws Exception {
        cluster.execute("ALTER KAFKA SOURCE " + name + " SET (paused = " + isPaused + ")");
    }

    private void addEvent(String operation, int transactionId, String image) throws IOException {
        addEvent(operation, transactionId, image, recordCount + records.size(), 0);
    }

    /** Of the fields of {@code image}, only {@code note} is optional. */
    private void addEvent(
            String operation, int transactionId, String image, int lsn, @Nullable Integer previousCommitLsn)
            throws IOException {
        var row = JSON.readTree(image.replace('\'', '"'));
        ObjectNode event = JSON.createObjectNode();
        var fields = event.putObject("schema")
                .putArray("fields")
                .addObject()
                .put("field", "after")
                .putArray("fields");
        row.forEachEntry((field, _) -> fields.addObject()
                .put("field", field)
                .put("type", field.equals("note") ? "string" : "int64")
                .put("optional", field.equals("note")));
        ObjectNode payload = event.putObject("payload").put("op", operation);
        payload.set(operation.equals("d") ? "before" : "after", row);
        payload.putObject("source")
                .put("txId", transactionId)
                .put("lsn", lsn)
                .put("snapshot", operation.equals("r") ? "last" : null)
                .put(
                        "sequence",
                        "[%s,\"%d\"]"
                                .formatted(previousCommitLsn == null ? null : "\"" + previousCommitLsn + "\"", lsn));
        records.add(new ProducerRecord<>(name, "{\"id\": " + row.get("id") + "}", event.toString()));
    }

    private void addTombstone() {
        records.add(new ProducerRecord<>(name, "{\"id\": 2}", null));
    }

    private void markKeyUpdate() {
        records.getLast().headers().add("__debezium.oldkey", new byte[0]);
    }

    /** Sends the added records, and returns the source's error once it has one or has loaded them. */
    private String loadRecords() throws Exception {
        broker.sendRecords(records.stream());
        recordCount += records.size();
        records.clear();
        String task = " FROM sonmar.kafka_tasks WHERE source_name = '" + name + "'";
        waitUntilTrue("SELECT error IS NOT NULL OR lag = 0 AND record_count = " + recordCount + task);
        return queryText("SELECT error" + task);
    }
}
