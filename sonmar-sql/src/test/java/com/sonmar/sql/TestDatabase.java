package com.sonmar.sql;
import com.sonmar.common.error.SonmarException;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.testsupport.QueryResult;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.InMemoryFragmentRunner;
import com.sonmar.execution.PlanExecutor;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.BoundStatement.OnConflict;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Plans statements and runs them on rows in memory. */
final class TestDatabase {
    private static final EvaluationContext CONTEXT = new EvaluationContext(0, "UTC", "cut");
    private static final long MEMORY_LIMIT_BYTES = 256L << 20;

    private final Planner planner;
    private final Map<String, TableDefinition> tables = new HashMap<>();
    /** By table ID and primary key; the key of an append-only row is its index. */
    private final Map<Long, Map<Object, List<Value>>> rows = new HashMap<>();

    /** Creates the tables and rows of schema.sql. */
    TestDatabase(Planner planner) {
        this.planner = planner;
        readStatements("schema.sql").forEach(this::execute);
    }

    /** Returns the lines of a resource, each of which is one statement. */
    static List<String> readStatements(String resource) {
        try (InputStream input = TestDatabase.class.getResourceAsStream(resource)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    BoundStatement plan(String sql, DataType... parameterTypes) {
        return planner.plan(
                SqlParser.parse(sql).getFirst(),
                name -> Optional.ofNullable(tables.get(name)),
                List.of(parameterTypes));
    }

    /** Returns the rows of a query as text. */
    List<List<String>> queryRows(BoundStatement.Query query) {
        assertThat(query.plan().getOutputTypes())
                .isEqualTo(query.columns().stream()
                        .map(BoundStatement.OutputColumn::type)
                        .toList());
        TextFormat format = new TextFormat(CONTEXT.timeZone());
        return run(query.plan()).stream()
                .map(row -> row.stream().map(format::format).toList())
                .toList();
    }

    List<List<String>> queryRows(String sql) {
        return queryRows((BoundStatement.Query) plan(sql));
    }

    /** Applies a write or a CREATE TABLE, which replaces a table of the same name. */
    void execute(String sql) { execute(plan(sql)); }

/** Returns what a client would observe, but no row count for a write. */
QueryResult runStatement(String sql) {
try {
BoundStatement statement = plan(sql);
if (statement instanceof BoundStatement.Query query) {
List<String> columns = query.columns().stream().map(column -> column.name() + ":" + TypeOids.getOid(column.type())).toList();
return new QueryResult(QueryResult.SUCCESS, "", columns, queryRows(query));
}
execute(statement);
return new QueryResult(QueryResult.SUCCESS, "", List.of(), List.of());
} catch (SonmarException error) {
return new QueryResult(error.getState().getCode(), error.getMessage(), List.of(), List.of());
}
}

private void execute(BoundStatement statement) { switch (statement) {
            case BoundStatement.CreateTable(TableDefinition table, boolean _, BoundStatement.Query _) -> {
                long id = rows.size();
                rows.put(id, new LinkedHashMap<>());
                tables.put(
                        table.name(),
                        new TableDefinition(
                                id,
                                table.name(),
                                table.columns(),
                                table.primaryKey(),
                                table.bucketCount(),
                                table.bucketKey(),
                                table.timeColumn()));
            }
            case BoundStatement.Insert insert ->
                run(insert.source()).forEach(row -> write(insert.table(), row, insert.onConflict()));
            case BoundStatement.Update update -> run(update.source()).forEach(row -> write(update.table(), row, null));
            case BoundStatement.Delete delete ->
                run(delete.source()).forEach(rows.get(delete.table().id())::remove);
            default -> throw new IllegalArgumentException("not a write: " + sql);
        }
    }

    private void write(TableDefinition table, List<Value> row, OnConflict onConflict) {
        assertThat(row.stream().map(Value::type)).isEqualTo(table.getColumnTypes());
        Map<Object, List<Value>> tableRows = rows.get(table.id());
        Object key = table.isKeyed() ? table.primaryKey().stream().map(row::get).toList() : tableRows.size();
        if (onConflict == null || !tableRows.containsKey(key)) {
            tableRows.put(key, row);
        } else if (onConflict instanceof OnConflict.DoUpdate update) {
            List<Expression> input = Stream.concat(tableRows.get(key).stream(), row.stream())
                    .<Expression>map(Expression.Constant::new)
                    .toList();
            Function<Expression, Value> evaluator =
                    expression -> ConstantFolder.evaluate(Expressions.substituteColumns(expression, input), CONTEXT);
            if (evaluator.apply(update.condition()).equals(Value.ofBoolean(true))) {
                tableRows.put(key, update.newRow().stream().map(evaluator).toList());
            }
        }
    }

    private List<List<Value>> run(PlanNode plan) {
        Map<Long, List<Batch>> batches = new HashMap<>();
        rows.forEach((id, tableRows) -> batches.put(
                id,
                tableRows.values().stream()
                        .map(row -> new Batch(
                                row.stream()
                                        .map(value -> VectorBuilder.repeat(value, 1))
                                        .toList(),
                                1))
                        .toList()));
        PlanExecutor executor =
                new PlanExecutor(new InMemoryFragmentRunner(batches), (_, _) -> List.of(), CONTEXT, MEMORY_LIMIT_BYTES);
        List<DataType> types = plan.getOutputTypes();
        return executor.execute(plan).readAll().stream()
                .flatMap(batch -> IntStream.range(0, batch.rowCount())
                        .mapToObj(row -> IntStream.range(0, types.size())
                                .mapToObj(column -> new Value(
                                        types.get(column),
                                        batch.getColumn(column).getObject(row)))
                                .toList()))
                .toList();
    }
}
