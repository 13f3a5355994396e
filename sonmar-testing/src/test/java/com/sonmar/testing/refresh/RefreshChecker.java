package com.sonmar.testing.refresh;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.localcluster.ClusterOptions;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Runs queries as a dashboard does, and compares each answer with that of {@code sonmar.cache = off} at the same cut. */
final class RefreshChecker implements AutoCloseable {
    private final SqlClient client;
    private final SqlClient rerunClient;
    private final SqlClient scanClient;

    record Answer(String sql, String cutToken, List<List<String>> rows) {}

    /** Reruns go through another gateway than refreshes. */
    RefreshChecker(TestCluster cluster, String timeZone) throws SQLException {
        client = new SqlClient(cluster.openConnection());
        rerunClient = new SqlClient(cluster.openConnection("gateway-2"));
        scanClient = new SqlClient(cluster.openConnection());
        scanClient.execute("SET sonmar.cache = off");
        for (SqlClient each : List.of(client, rerunClient, scanClient)) {
            each.execute("SET statement_timeout = '2min'");
            each.execute("SET TIME ZONE '" + timeZone + "'");
        }
    }

    /** Starts a cluster that tiers only on request, and whose workers soon release an archived tail. */
    static TestCluster startCluster() {
        return startCluster(_ -> {});
    }

    static TestCluster startCluster(Consumer<ClusterOptions> configure) {
        return TestCluster.start(configure.andThen(options -> options.setNodeCount(Role.GATEWAY, 2)
                .setNodeCount(Role.WORKER, Integer.getInteger("refresh.workers", 3))
                .putSetting("log.shards", "4")
                .putSetting("tiering.interval", "1h")
                .putSetting("worker.tail-retention", "2s")));
    }

    void execute(String sql) throws SQLException {
        client.execute(sql);
    }

    /** Runs {@code sql} at a fresh cut, without a check. */
    Answer runRefresh(String sql) throws SQLException {
        List<List<String>> rows = queryRows(client, sql, "the refresh");
        return new Answer(sql, client.queryValue("SHOW sonmar.last_cut"), rows);
    }

    Answer checkRefresh(String sql) throws SQLException {
        Answer answer = runRefresh(sql);
        checkAnswer(answer);
        return answer;
    }

    /** Checks {@code sql} at an earlier cut, at which it need not have run before. */
    void checkRerun(String sql, String cutToken) throws SQLException {
        rerunClient.execute("SET sonmar.cut = '" + cutToken + "'");
        compareWithScan(new Answer(sql, cutToken, queryRows(rerunClient, sql, "the rerun")), "the rerun");
    }

    void checkAnswer(Answer answer) throws SQLException {
        compareWithScan(answer, "the refresh");
    }

    void checkFailure(String expectedState, String sql) {
        client.assertFails(expectedState, sql);
        rerunClient.assertFails(expectedState, "RESET sonmar.cut; " + sql);
        scanClient.assertFails(expectedState, "RESET sonmar.cut; " + sql);
    }

    /** Returns whether {@code EXPLAIN ANALYZE} counts fewer rows for a refresh of {@code sql} than for a scan. */
    boolean isIncremental(String sql) throws SQLException {
        scanClient.execute("RESET sonmar.cut");
        return countReadRows(client, sql) < countReadRows(scanClient, sql);
    }

    /** Runs {@code sql} at a fresh cut, and returns the output of {@code EXPLAIN ANALYZE}. */
    String explainRefresh(String sql) throws SQLException {
        return client.queryRows("EXPLAIN ANALYZE " + sql).toString();
    }

    /** Returns the value of {@code now()} at a cut. */
    String queryCutTime(String cutToken) throws SQLException {
        scanClient.execute("SET sonmar.cut = '" + cutToken + "'");
        return scanClient.queryValue("SELECT now()");
    }

    /** Returns the sum of the numbers in the first group of each match of {@code pattern}. */
    static long sumMatches(String pattern, String plan) {
        return Pattern.compile(pattern)
                .matcher(plan)
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .sum();
    }

    @Override
    public void close() throws SQLException {
        try (client;
                rerunClient) {
            scanClient.close();
        }
    }

    private void compareWithScan(Answer answer, String label) throws SQLException {
        scanClient.execute("SET sonmar.cut = '" + answer.cutToken + "'");
        assertThat(answer.rows)
                .as("%s at cut %s of: %s", label, answer.cutToken, answer.sql)
                .isEqualTo(queryRows(scanClient, answer.sql, "the scan"));
    }

    private static long countReadRows(SqlClient client, String sql) throws SQLException {
        return sumMatches(
                "(\\d+) rows read", client.queryRows("EXPLAIN ANALYZE " + sql).toString());
    }

    private static List<List<String>> queryRows(SqlClient client, String sql, String label) {
        try {
            return client.queryRows(sql);
        } catch (SQLException e) {
            throw new AssertionError(
                    "%s failed with %s (%s): %s".formatted(label, e.getSQLState(), e.getMessage(), sql), e);
        }
    }
}
