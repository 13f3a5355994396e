package com.sonmar.functions;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.functions.time.SqlTimeZone;
import com.sonmar.testsupport.PostgresOracle;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions here and in PostgreSQL, and collects each difference in type, text or SQLSTATE. */
final class PostgresComparison implements AutoCloseable {
    private final PostgresOracle oracle = PostgresOracle.start();
    private final Connection connection;
    private final List<String> differences = new ArrayList<>();
    private EvaluationContext context = new EvaluationContext(0, "UTC", "token");

    PostgresComparison() throws SQLException {
        connection = DriverManager.getConnection(oracle.getJdbcUrl() + "&prepareThreshold=0&preferQueryMode=simple");
        setTimeZone("UTC");
    }

    /** A value as input text, or null. */
    record Literal(DataType type, @Nullable String text) {
        String toSql() {
            return "(" + (text == null ? "NULL" : "'" + text.replace("'", "''") + "'")
                    + (type.equals(DataType.UNKNOWN) ? "" : "::" + type) + ")";
        }
    }

    /** Sets the zone on both sides, and returns PostgreSQL's name for it. */
    String setTimeZone(String name) throws SQLException {
        context = new EvaluationContext(0, SqlTimeZone.of(name).getName(), "token");
        return queryText("SELECT set_config('TimeZone', '" + name + "', false)");
    }

    String queryText(String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            rows.next();
            return rows.getString(1);
        }
    }

    Value parse(Literal literal) {
        return literal.text() == null
                ? Value.ofNull(literal.type())
                : new TextFormat(context).parse(literal.type(), literal.text());
    }

    /** Compares {@code sql} with the expression that {@code builder} makes of constants, of columns, and of one column and constants. */
    void compare(String sql, List<Literal> literals, Function<List<Expression>, Expression> builder) {
        String expected;
        try {
            expected =
                    queryText("SELECT concat(pg_typeof(v), ' ', CASE WHEN v IS NULL THEN 'null' END, v) FROM (SELECT "
                            + sql + " AS v) AS result");
        } catch (SQLException e) {
            expected = e.getSQLState();
        }
        for (int columnCount : new TreeSet<>(List.of(0, 1, literals.size()))) {
            String actual = evaluate(literals, columnCount, builder);
            if (!actual.equals(expected)) {
                differences.add(sql + " in " + context.timeZone() + " with " + columnCount + " columns: expected "
                        + expected + " but was " + actual);
                return;
            }
        }
    }

    /** Returns the differences since the last call. */
    List<String> takeDifferences() {
        List<String> taken = List.copyOf(differences);
        differences.clear();
        return taken;
    }

    private String evaluate(List<Literal> literals, int columnCount, Function<List<Expression>, Expression> builder) {
        try {
            List<Vector> columns = new ArrayList<>();
            List<Expression> arguments = new ArrayList<>();
            for (Literal literal : literals) {
                Value value = parse(literal);
                arguments.add(
                        columns.size() < columnCount
                                ? new Expression.ColumnReference(columns.size(), value.type())
                                : new Expression.Constant(value));
                columns.add(VectorBuilder.repeat(value, 3));
            }
            Expression expression = builder.apply(arguments);
            Batch batch = new Batch(columns, 3);
            Object result = ExpressionCompiler.compile(expression, context)
                    .evaluate(batch)
                    .getObject(2);
            if (expression.type().equals(DataType.BOOLEAN)) {
                assertThat(ExpressionCompiler.compileFilter(expression, context)
                                .apply(batch)
                                .rowCount())
                        .isEqualTo(Objects.equals(result, 1L) ? 3 : 0);
            }
            return TypeCoercion.removeModifiers(expression.type()) + " "
                    + new TextFormat(context).format(new Value(expression.type(), result));
        } catch (SonmarException e) {
            return e.getState().getCode();
        }
    }

    @Override
    public void close() throws SQLException {
        try (oracle) {
            connection.close();
        }
    }
}
