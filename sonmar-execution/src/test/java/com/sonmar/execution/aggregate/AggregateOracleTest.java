package com.sonmar.execution.aggregate;

import static com.sonmar.execution.TestPlans.createAggregate;
import static com.sonmar.execution.TestPlans.executePlan;
import static com.sonmar.execution.TestPlans.getColumn;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.testsupport.PostgresOracle;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares the types and the text of exact aggregates, and so their numeric scales, with PostgreSQL's. */
class AggregateOracleTest {
    private static final int SAMPLE_COUNT = 25;
    private static final List<String> NUMBER_FUNCTIONS =
            List.of("count", "sum", "avg", "min", "max", "variance", "var_pop", "stddev", "stddev_pop");

    private static PostgresOracle oracle;
    private static Connection connection;
    private final Random random = new Random(5);

    @BeforeAll
    static void startOracle() throws Exception {
        oracle = PostgresOracle.start();
        connection = oracle.connect();
    }

    @AfterAll
    static void stopOracle() throws Exception {
        connection.close();
        oracle.close();
    }

    @Test
    void matchesForExactNumbers() throws SQLException {
        compareSamples(DataType.SMALLINT, NUMBER_FUNCTIONS, () -> Integer.toString(random.nextInt(-2, 3)));
        compareSamples(DataType.INTEGER, NUMBER_FUNCTIONS, () -> Integer.toString(random.nextInt()));
        compareSamples(DataType.BIGINT, NUMBER_FUNCTIONS, () -> Long.toString(random.nextLong()));
        for (DataType type : List.of(DataType.ofNumeric(12, 2), DataType.ofNumeric(30, 4), DataType.NUMERIC)) {
            compareSamples(
                    type,
                    NUMBER_FUNCTIONS,
                    () -> BigDecimal.valueOf(random.nextInt(-9999, 99_999), random.nextInt(8))
                            .toPlainString());
        }
    }

    @Test
    void matchesForFloatsWhoseSumsAreExact() throws SQLException {
        for (DataType type : List.of(DataType.REAL, DataType.DOUBLE)) {
            compareSamples(
                    type,
                    List.of("sum", "avg", "min", "max"),
                    () -> random.nextInt(20) == 0 ? "NaN" : Double.toString(random.nextInt(-999, 999) / 8.0));
        }
    }

    @Test
    void matchesForIntervalsAndBooleans() throws SQLException {
        compareSamples(
                DataType.INTERVAL,
                List.of("sum", "avg", "min", "max"),
                () -> random.nextInt(20) + " months " + random.nextInt(-40, 40) + " days " + random.nextInt(100_000)
                        + " seconds");
        compareSamples(
                DataType.BOOLEAN,
                List.of("bool_and", "bool_or", "every"),
                () -> Boolean.toString(random.nextBoolean()));
    }

    private void compareSamples(DataType type, List<String> functions, Supplier<String> literals) throws SQLException {
        TextFormat format = new TextFormat("UTC");
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            List<String> texts = Stream.generate(literals).limit(sample % 7).toList();
            PlanNode input = new PlanNode.Values(
                    List.of(type),
                    texts.stream()
                            .map(text -> List.<Expression>of(new Expression.Constant(format.parse(type, text))))
                            .toList());
            for (String function : functions) {
                AggregateCall call = createAggregate(function, getColumn(input, 0));
                Object result = executePlan(new PlanNode.Aggregate(input, List.of(), List.of(call)))
                        .getFirst()
                        .getFirst();
                String sql = "SELECT %1$s(x), pg_typeof(%1$s(x))::text FROM unnest('{%2$s}'::%3$s[]) x"
                        .formatted(function, String.join(",", texts), type);
                try (Statement statement = connection.createStatement();
                        ResultSet expected = statement.executeQuery(sql)) {
                    expected.next();
                    assertThat(format.format(new Value(call.type(), result)))
                            .as(sql)
                            .isEqualTo(expected.getString(1));
                    assertThat(call.type().kind().getSqlName()).as(sql).isEqualTo(expected.getString(2));
                }
            }
        }
    }
}
