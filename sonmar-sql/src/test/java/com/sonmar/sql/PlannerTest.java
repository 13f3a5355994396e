package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.format.CopyOptions;
import com.sonmar.sql.statement.BoundStatement.Call;
import com.sonmar.sql.statement.BoundStatement.CopyFrom;
import com.sonmar.sql.statement.BoundStatement.CopyTo;
import com.sonmar.sql.statement.BoundStatement.CreateTable;
import com.sonmar.sql.statement.BoundStatement.Insert;
import com.sonmar.sql.statement.BoundStatement.OutputColumn;
import com.sonmar.sql.statement.BoundStatement.Query;
import com.sonmar.sql.statement.CatalogMap;
import com.sonmar.sql.statement.Parameters;
import com.sonmar.sql.statement.SessionValue;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
    private final Planner planner = new Planner();
    private final TestDatabase database = new TestDatabase(planner);

    @Test
    void reusesPlanForOtherLiterals() {
        String sql = "SELECT count(*) FROM events WHERE store_id = %d AND event_time >= '%s' /*+ cut('%s') */";
        Query first = (Query) database.plan(sql.formatted(1, "2024-01-01 10:30", "a"));
        Query second = (Query) database.plan(sql.formatted(2, "2020-01-01", "b").toLowerCase(Locale.ROOT));

        assertThat(planner.getCacheMissCount()).isEqualTo(1);
        assertThat(database.queryRows(first)).containsExactly(List.of("1"));
        assertThat(database.queryRows(second)).containsExactly(List.of("2"));
        assertThat(second.cutHint()).isEqualTo("b");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT 1 | SELECT 3000000000
            SELECT 1.5 | SELECT 1.50
            SELECT 1 | SELECT '1'
            SELECT 7, 7 | SELECT 7, 8
            SELECT 7::numeric(5,1) | SELECT 7::numeric(5,2)
            SELECT * FROM stores ORDER BY 1 | SELECT * FROM stores ORDER BY 2
            SELECT 'a', 'b' ORDER BY 1 COLLATE "C" | SELECT 'a', 'b' ORDER BY 2 COLLATE "C"
            SELECT name, name FROM stores GROUP BY 1 COLLATE "C" | SELECT name, name FROM stores GROUP BY 2 COLLATE "C"
            SELECT DISTINCT ON (1 COLLATE "C") 'a', 'b' | SELECT DISTINCT ON (2 COLLATE "C") 'a', 'b'
            SELECT extract('day' FROM now()) | SELECT extract('hour' FROM now())
            SELECT user | SELECT 1 "user"
            """)
    void plansAgainWhenLiteralChangesShape(String first, String second) {
        database.plan(first);
        assertThat(database.plan(second)).isEqualTo(new TestDatabase(new Planner()).plan(second));
        assertThat(planner.getCacheMissCount()).isEqualTo(2);
    }

    /** Each statement is planned before a copy in which one integer is greater. */
    @ParameterizedTest
    @ValueSource(strings = {"queries.sql", "analytics.sql", "subqueries.sql", "expressions.sql"})
    void cachedPlanEqualsNewPlanAfterOneLiteralChanges(String resource) {
        for (String sql : TestDatabase.readStatements(resource)) {
            for (MatchResult number :
                    Pattern.compile("\\b\\d{1,4}\\b").matcher(sql).results().toList()) {
                String mutant = sql.substring(0, number.start())
                        + (Integer.parseInt(number.group()) + 1)
                        + sql.substring(number.end());
                planOrGetState(planner, sql);
                assertThat(planOrGetState(planner, mutant)).as(mutant).isEqualTo(planOrGetState(new Planner(), mutant));
            }
        }
    }

    private Object planOrGetState(Planner usedPlanner, String sql) {
        try {
            return usedPlanner.plan(usedPlanner.parseStatements(sql).getFirst(), database, List.of());
        } catch (SonmarException e) {
            return e.getState();
        }
    }

    @Test
    void plansAgainWhenTableOrParameterTypeChanges() {
        assertThat(database.queryRows("SELECT * FROM holidays")).hasSize(2);
        database.execute("CREATE TABLE holidays (day date, name text)");
        assertThat(database.queryRows("SELECT * FROM holidays")).isEmpty();

        assertThat(database.plan("SELECT $1").parameters().types()).containsExactly(DataType.TEXT);
        assertThat(database.plan("SELECT $1", DataType.DATE).parameters().types())
                .containsExactly(DataType.DATE);
    }

    @Test
    void pushesPredicatesAndPrunesColumns() {
        PlanNode plan = ((Query) database.plan("""
                SELECT name FROM stores s, (
                    SELECT store_id, count(*) FROM (TABLE events UNION ALL TABLE events) u GROUP BY 1) e
                WHERE e.store_id = s.store_id AND e.store_id > 1""")).plan();

        assertThat(findNodes(plan, PlanNode.Scan.class).map(PlanNode.Scan::columns))
                .containsExactly(List.of(0, 1), List.of(2), List.of(2));
        assertThat(findNodes(plan, PlanNode.Filter.class).map(PlanNode.Filter::input))
                .hasSize(3)
                .hasOnlyElementsOfType(PlanNode.Scan.class);
        assertThat(findNodes(plan, PlanNode.Join.class).map(join -> ((Expression.Call) join.condition()).function()))
                .containsExactly("=");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            LEFT | e.amount > 1                                             | INNER | 1
            LEFT | e.amount IS NULL                                         | LEFT  | 0
            LEFT | s.store_id IN (1, 2)                                     | LEFT  | 2
            FULL | s.name IS NOT NULL                                       | LEFT  | 1
            FULL | e.refunded OR s.opened IS NOT NULL                       | FULL  | 0
            INNER | (e.refunded AND s.store_id = 1) OR (e.refunded IS NULL AND s.store_id = 2) | INNER | 2
            """)
    void infersPredicatesAcrossJoin(
            String writtenType, String condition, JoinType expectedType, int filteredScanCount) {
        PlanNode plan = ((Query)
                        database.plan("SELECT * FROM stores s %s JOIN events e ON e.store_id = s.store_id WHERE %s"
                                .formatted(writtenType, condition)))
                .plan();
        assertThat(findNodes(plan, PlanNode.Join.class).map(PlanNode.Join::joinType))
                .containsExactly(expectedType);
        assertThat(findNodes(plan, PlanNode.Filter.class).filter(filter -> filter.input() instanceof PlanNode.Scan))
                .hasSize(filteredScanCount);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT array_agg(1 ORDER BY %s)",
                "SELECT rank() OVER (PARTITION BY %s)",
                "SELECT DISTINCT ON (%s) 1"
            })
    void refusesTooLongClause(String template) {
        assertErrorCode(template.formatted("1" + ", 1".repeat(2000)), "54011");
    }

    @Test
    void offersHiddenColumnsAndCutOffsets() {
        assertThat(database.queryRows("SELECT _bucket, e._offset FROM events e WHERE event_id = 2"))
                .containsExactly(List.of("0", "1"));
        assertThat(((Query) database.plan("SELECT cut_offsets.* FROM sonmar.cut_offsets('token')")).columns())
                .extracting(OutputColumn::name)
                .containsExactly("table_name", "snapshot_id", "bucket", "archive_offset", "end_offset");
    }

    @Test
    void appendsSessionValuesToParameters() {
        assertThat(database.plan("SELECT current_setting('TimeZone'), $1 + pg_backend_pid()")
                        .parameters())
                .isEqualTo(new Parameters(
                        List.of(DataType.INTEGER), List.of(CatalogMap.SETTINGS, new SessionValue.BackendProcessId())));
    }

    @Test
    void bindsTableOptions() {
        CreateTable create = (CreateTable) database.plan("""
                CREATE TABLE IF NOT EXISTS public.t (a bigint, b text, c timestamptz NULL, CONSTRAINT k PRIMARY KEY (b, a))
                WITH (buckets = 8, bucket_key = 'A', time_column = c)""");

        List<Column> columns = List.of(
                new Column(1, "a", DataType.BIGINT, false),
                new Column(2, "b", DataType.TEXT, false),
                new Column(3, "c", DataType.TIMESTAMPTZ, true));
        assertThat(create)
                .isEqualTo(new CreateTable(
                        new TableDefinition(0, "t", columns, List.of(1, 0), 8, List.of(0), 2), true, null));
    }

    @Test
    void bindsOldAndNewCopyOptionsAlike() {
        CopyFrom copy = (CopyFrom)
                database.plan("COPY stores (name, store_id) FROM STDIN WITH (FORMAT csv, HEADER, DELIMITER ';')");

        assertThat(copy.columns()).containsExactly(1, 0);
        assertThat(copy.options())
                .isEqualTo(new CopyOptions(
                        CopyOptions.Format.CSV, CopyOptions.Header.PRESENT, (byte) ';', "", (byte) '"', (byte) '"'));
        assertThat(database.plan("COPY stores (name, store_id) FROM STDIN DELIMITER AS ';' CSV HEADER"))
                .isEqualTo(copy);
        assertThat(database.queryRows(((CopyTo) database.plan("COPY stores (name) TO STDOUT")).query()))
                .containsExactlyInAnyOrder(List.of("Alpha"), List.of("Beta"), List.of("Gamma"));
    }

    @Test
    void bindsProcedureCall() {
        Call call = (Call) database.plan("CALL sonmar.save_cut('close', $1)");

        assertThat(call.procedure()).isEqualTo("sonmar.save_cut");
        assertThat(call.arguments()).extracting(Expression::type).containsExactly(DataType.TEXT, DataType.TEXT);
    }

    @Test
    void bindsLargeValuesListToOneNode() {
        Insert insert = (Insert) database.plan("INSERT INTO vacant VALUES (0, 'a')" + ", (1, 'b')".repeat(99_999));
        assertThat(((PlanNode.Values) insert.source()).rows()).hasSize(100_000);
    }

    @Test
    void acceptsLongFlatStatements() {
        assertThat(database.queryRows("SELECT 1" + " UNION ALL SELECT 1".repeat(499)))
                .hasSize(500);
        assertThat(database.queryRows("SELECT 1 FROM stores WHERE false" + " OR store_id = 1".repeat(5000)))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT $2::integer | 42P18
            SELECT $1 IS NULL | 42P18
            SELECT $0 | 42P02
            CREATE TABLE t (_offset bigint) | 42701
            CREATE TABLE t (a integer) WITH (buckets = 0) | 22023
            CREATE TABLE t (a integer) WITH (time_column = 'a') | 22023
            CREATE TABLE t (a integer) WITH (bucket_key = 'b') | 42703
            CREATE TABLE t (a integer PRIMARY KEY, b integer) WITH (bucket_key = 'a, b') | 22023
            COPY stores FROM STDIN (FORMAT xml) | 22023
            COPY stores FROM STDIN (FORMAT binary, HEADER) | 0A000
            COPY stores FROM STDIN (DELIMITER ';;') | 0A000
            COPY stores FROM STDIN (HEADER, HEADER) | 42601
            COPY stores FROM 'stores.csv' | 0A000
            ALTER USER ann VALID UNTIL 'infinity' | 0A000
            GRANT READ ON stores TO ann WITH GRANT OPTION | 0A000
            GRANT READ ON stores TO ann GRANTED BY bob | 0A000
            CREATE POLICY own ON stores FOR UPDATE USING (true) | 0A000
            """)
    void refusesInvalidStatement(String sql, String expectedCode) {
        assertErrorCode(sql, expectedCode);
    }

    static Stream<String> createTooComplexStatements() {
        String doubling = IntStream.range(0, 40)
                .mapToObj(level -> ", t%d AS (TABLE t%d UNION ALL TABLE t%d)".formatted(level + 1, level, level))
                .collect(Collectors.joining());
        return Stream.of(
                "SELECT " + "(".repeat(100_000) + "1" + ")".repeat(100_000),
                "SELECT " + "NOT ".repeat(100_000) + "true",
                "SELECT 1" + " + 1".repeat(100_000),
                "SELECT 1" + " UNION ALL SELECT 1".repeat(100_000),
                "SELECT 1" + " UNION SELECT 1 EXCEPT SELECT 1".repeat(10_000),
                "SELECT 1 FROM stores" + " CROSS JOIN stores".repeat(10_000),
                "SELECT " + "(".repeat(60) + "true" + " BETWEEN false AND true)".repeat(60),
                "WITH t0 AS (SELECT 1)" + doubling + " TABLE t40");
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("createTooComplexStatements")
    void refusesTooComplexStatement(String sql) {
        assertErrorCode(sql, "54001");
    }

    /** PostgreSQL 15 counts the current row even if the frame does not contain it, so the expected values are fixed. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "1 FOLLOWING AND 3 FOLLOWING | c d d, c d e, d e f, f - f, f - f, - - -",
                "3 PRECEDING AND 1 PRECEDING | - - -, - - -, a b b, a b c, b c c, c d e",
                "1 PRECEDING AND 1 FOLLOWING | a - a, b c c, b c d, c d d, e f f, e f f",
                "UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING | a c f, b c f, a b f, a b f, a b f, a b f"
            })
    void valueFunctionsSkipExcludedTies(String frame, String expected) {
        // Rows that tie on x keep the order of the VALUES list.
        List<List<String>> rows = database.queryRows("""
        SELECT coalesce(first_value(v) OVER w, '-'), coalesce(nth_value(v, 2) OVER w, '-'), coalesce(last_value(v) OVER w, '-')
        FROM (VALUES (1, 'a'), (1, 'b'), (2, 'c'), (3, 'd'), (3, 'e'), (4, 'f')) t(x, v)
        WINDOW w AS (ORDER BY x ROWS BETWEEN %s EXCLUDE TIES) ORDER BY v""".formatted(frame));
        assertThat(rows).map(row -> String.join(" ", row)).containsExactly(expected.split(", ", -1));
    }

    @Test
    void distinctKeepsNullOfGroupedConstant() {
        assertThat(database.queryRows("SELECT DISTINCT 'a' FROM events GROUP BY ROLLUP (1)"))
                .map(List::getFirst)
                .containsExactly("a", null);
    }

    @Test
    void refusesQuotedNumbersWhoseExponentsStandForTooManyDigits() {
        assertErrorCode("INSERT INTO events (store_id) VALUES (1)" + ", ('1e131000'::numeric)".repeat(100), "54000");
        assertErrorCode("SELECT 1.5 IN ('1'" + ", '1e131000'".repeat(100) + ")", "54000");
    }

    private void assertErrorCode(String sql, String expectedCode) {
        assertThatThrownBy(() -> database.plan(sql))
                .isInstanceOfSatisfying(
                        SonmarException.class,
                        error -> assertThat(error.getState().getCode()).isEqualTo(expectedCode));
    }

    private static <T> Stream<T> findNodes(PlanNode plan, Class<T> type) {
        return Stream.concat(
                Stream.of(plan).filter(type::isInstance).map(type::cast),
                Plans.getInputs(plan).stream().flatMap(input -> findNodes(input, type)));
    }
}
