package com.sonmar.testing.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.SqlClient;
import com.sonmar.testing.gateway.WireClient;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The modes of a message without BEGIN. It waits for the input of a COPY while another session writes. */
class MessageIsolationTest extends TwoSessionFixture {
    private static final String COPY = "COPY source FROM STDIN;";
    private static final String SUM = "UPDATE target SET n = (SELECT sum(n) FROM target) WHERE id = 1;";
    private static final String RESET = "UPDATE target SET n = 0 WHERE id > 1";
    private static final String CURSOR = "DECLARE held CURSOR WITH HOLD FOR TABLE target;";

    @ParameterizedTest
    @ValueSource(
            strings = {
                SUM + COPY + "SELECT 1; DELETE FROM target WHERE id > 1",
                SUM + COPY + "SELECT 1;" + RESET,
                SUM + COPY + "SELECT 1; BEGIN;" + RESET + "; COMMIT",
                SUM + COPY + "DELETE FROM target WHERE id IN (SELECT id FROM target WHERE id > 1)",
                CURSOR + COPY + "SELECT 1;" + RESET,
                "TABLE target;" + COPY + "SELECT 1;" + RESET
            })
    void repeatableReadWriteChangesNoRowThatItsMessageHasNotRead(String message) throws Exception {
        second.execute("INSERT INTO target VALUES (1, 1), (2, 2)");
        assertThat(runMessage(message, "UPDATE target SET n = 20 WHERE id = 2")).contains("C40001");
        assertRows("target", "1:1 2:20");
        assertRows("source", "");

        assertThat(runMessage(message, "INSERT INTO target VALUES (3, 3)")).isEmpty();
        assertRows("(SELECT * FROM target WHERE id > 1 AND n > 0) kept", "3:3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET", "SET LOCAL"})
    void changeOfTheDefaultKeepsTheCutOfItsMessage(String command) throws Exception {
        second.execute("INSERT INTO target VALUES (1, 1); CREATE TABLE first_copy (id int, n bigint)");
        String message = "INSERT INTO first_copy TABLE target;" + COPY + command
                + " default_transaction_isolation = 'read committed'; DELETE FROM target";
        assertThat(runMessage(message, "INSERT INTO target VALUES (3, 3)")).isEmpty();
        assertRows("first_copy", "1:1");
        assertRows("target", "3:3");
    }

    @ParameterizedTest
    @CsvSource({"isolation, repeatable read, read committed", "read_only, on, off"})
    void changeOfADefaultAppliesFromTheNextTransaction(String mode, String value, String previousValue)
            throws SQLException {
        try (SqlClient client = database.openSimpleQueryClient()) {
            client.execute("SET default_transaction_%s = '%s'; BEGIN".formatted(mode, value));
            assertThat(client.queryValue("SHOW transaction_" + mode)).isEqualTo(previousValue);
            client.execute("COMMIT");
            assertThat(client.queryValue("SHOW transaction_" + mode)).isEqualTo(value);
        }
    }

    @Test
    void repeatableReadWriteOfNoRowsSucceedsBesideAWriter() throws Exception {
        String message = CURSOR + COPY + "SELECT 1; UPDATE target SET n = 0 WHERE id = 9";
        assertThat(runMessage(message, "INSERT INTO target VALUES (3, 3)")).isEmpty();
    }

    /** Runs {@code message} in REPEATABLE READ, and {@code concurrentWrite} during its COPY. Returns the fields of its error, if any. */
    private List<String> runMessage(String message, String concurrentWrite) throws IOException, SQLException {
        try (WireClient client = new WireClient(database.sqlPort)) {
            client.sendBytes(WireClient.STARTUP);
            client.readUntil('Z');
            client.sendBytes(WireClient.createMessage('Q', "SET default_transaction_isolation = 'repeatable read'"));
            client.readUntil('Z');
            client.sendBytes(WireClient.createMessage('Q', message));
            client.readUntil('G');
            second.execute(concurrentWrite);
            client.sendBytes(WireClient.createMessage('d', (Object) "1\t10\n".getBytes(UTF_8)));
            client.sendBytes(WireClient.createMessage('c'));
            return client.readErrorFields();
        }
    }
}
