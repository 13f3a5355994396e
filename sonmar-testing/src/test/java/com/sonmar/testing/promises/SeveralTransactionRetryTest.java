package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Retries whose requests equal those of a run that needs the other result. journal/transaction-semantics.md has the reasons. */
class SeveralTransactionRetryTest extends TwoSessionFixture {
    @Test
    @ExpectedToFail(value = "the DELETE has no key, and runs again", withExceptions = AssertionError.class)
    void retriedDeleteAndLoadKeepsTheLoadedRows() throws SQLException {
        for (int attempt = 0; attempt < 2; attempt++) {
            second.execute("DELETE FROM target");
            first.execute("SET sonmar.idempotency_key = 'load'; INSERT INTO target VALUES (1, 10)");
        }
        assertRows("target", "1:10");
    }

    @Test
    @ExpectedToFail(value = "the copy is skipped, and the DELETE runs again", withExceptions = AssertionError.class)
    void retriedCopyAndDeleteKeepsARowThatArrivedBetweenTheAttempts() throws SQLException {
        for (int attempt = 1; attempt <= 2; attempt++) {
            second.execute("INSERT INTO source VALUES (" + attempt + ", 0)");
            first.execute("SET sonmar.idempotency_key = 'copy'; INSERT INTO target TABLE source");
            first.execute("DELETE FROM source");
        }
        assertRows("(TABLE source UNION TABLE target) united", "1:0 2:0");
    }

    @Test
    @ExpectedToFail(
            value = "the rebuild has no key, and reads the emptied source",
            withExceptions = AssertionError.class)
    void retriedRebuildAndMoveKeepsTheRebuiltRows() throws SQLException {
        second.execute("INSERT INTO source VALUES (1, 10)");
        for (int attempt = 0; attempt < 2; attempt++) {
            first.execute("DROP TABLE IF EXISTS first_copy; CREATE TABLE first_copy AS TABLE source");
            first.execute("SET sonmar.idempotency_key = 'move'; INSERT INTO target TABLE source; DELETE FROM source");
        }
        assertRows("first_copy", "1:10");
    }

    @Test
    @ExpectedToFail(
            value = "the count is sent before the key identifies the retry",
            withExceptions = AssertionError.class)
    void statementBeforeTheKeyReportsTheRecordedRowCount() throws SQLException {
        int rowCount = -1;
        for (int attempt = 0; attempt < 2; attempt++) {
            first.execute("BEGIN");
            rowCount = first.execute("DELETE FROM target");
            first.execute("SET sonmar.idempotency_key = 'reload'; INSERT INTO target VALUES (1, 10); COMMIT");
        }
        assertThat(rowCount).isZero();
    }
}
