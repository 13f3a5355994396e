package com.sonmar.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadDetectorTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "select last_update, \"delete\" from t where action in ('insert', 'update",
                "/* create */ -- don't delete\nWITH ids AS (VALUES (1), (",
                "BEGIN; DECLARE c CURSOR FOR SELECT * FROM t FOR UPDATE",
                "COPY (SELECT 1) TO STDOUT"
            })
    void detectsReads(String sql) {
        assertThat(ReadDetector.isRead(sql)).isTrue();
        assertThat(ReadDetector.isReadJson(toJsonPrefix(sql))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "insert into t values (1), (",
                "WITH s AS (SELECT 'it''s')\nUPDATE t SET a = 1",
                "SELECT 1; -- don't select\nDELETE FROM t",
                "CREATE TABLE t AS SELECT 1",
                "/* select"
            })
    void rejectsWritesAndUnknownStatements(String sql) {
        assertThat(ReadDetector.isRead(sql)).isFalse();
        assertThat(ReadDetector.isReadJson(toJsonPrefix(sql))).isFalse();
    }

    @Test
    void classifiesExecuteByItsPreparedStatement() {
        Map<String, String> sqlByName =
                Map.of("lookup", "PREPARE lookup AS SELECT $1", "load", "PREPARE load AS INSERT INTO t VALUES ($1)");
        assertThat(ReadDetector.isRead("EXECUTE Lookup ('a", sqlByName::get)).isTrue();
        assertThat(ReadDetector.isRead("EXECUTE load ('a", sqlByName::get)).isFalse();
        assertThat(ReadDetector.isRead("SELECT 1; EXECUTE absent", sqlByName::get))
                .isFalse();
    }

    private static byte[] toJsonPrefix(String sql) {
        return ("{\"sql\": \"" + sql.replace("\"", "\\\"").replace("\n", "\\n")).getBytes(StandardCharsets.UTF_8);
    }
}
