package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testsupport.QueryResult;
import java.sql.Connection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs a query on PostgreSQL with other row orders and plans, which shows what SQL leaves unspecified in its result. */
final class ShuffledOracle {
    private static final int VARIANT_COUNT = 48;
    private static final List<String> PLANNER_SETTINGS =
            List.of("enable_hashagg", "enable_sort", "enable_hashjoin", "enable_nestloop");

    private final Connection connection;

    /** Copies the tables of schema {@code public}, and changes the settings of {@code connection} from then on. */
    ShuffledOracle(Connection connection) {
        this.connection = connection;
        List<List<String>> tables = execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'");
        for (int variant = 0; variant < VARIANT_COUNT; variant++) {
            execute("CREATE SCHEMA variant_" + variant);
            for (List<String> table : tables) {
                execute("""
                        CREATE TABLE variant_%1$d.%2$s (LIKE %2$s INCLUDING ALL);
                        INSERT INTO variant_%1$d.%2$s SELECT * FROM %2$s t ORDER BY md5(t::text || %1$d)""".formatted(variant, table.getFirst()));
            }
        }
        execute("CREATE SCHEMA repeated");
        tables.forEach(table ->
                execute("CREATE TABLE repeated.%1$s AS TABLE %1$s UNION ALL TABLE %1$s".formatted(table.getFirst())));
        execute("INSERT INTO repeated.vacant VALUES (1, '1'); SET enable_indexscan = off");
    }

    /** Runs a query with each row twice and no table empty, so that it reaches values that it otherwise skips. */
    QueryResult runOnRepeatedRows(String sql) {
        execute("SET search_path = repeated");
        return QueryResult.run(connection, sql);
    }

    /** Runs each variant when the stream reaches it. */
    Stream<QueryResult> runVariants(String sql) {
        return IntStream.range(0, VARIANT_COUNT).mapToObj(variant -> {
            StringBuilder settings = new StringBuilder("SET search_path = variant_" + variant);
            for (int bit = 0; bit < PLANNER_SETTINGS.size(); bit++) {
                settings.append("; SET %s = %b".formatted(PLANNER_SETTINGS.get(bit), (variant & (1 << bit)) == 0));
            }
            execute(settings.toString());
            return QueryResult.run(connection, sql);
        });
    }

    private List<List<String>> execute(String sql) {
        QueryResult result = QueryResult.run(connection, sql);
        assertThat(result.message()).as(sql).isEmpty();
        return result.rows();
    }
}
