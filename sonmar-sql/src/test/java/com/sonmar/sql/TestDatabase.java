package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.InMemoryFragmentRunner;
import com.sonmar.execution.PlanExecutor;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.BoundStatement.OnConflict;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.sql.statement.TableLookup;
import com.sonmar.testsupport.QueryResult;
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
final class TestDatabase implements TableLookup {
    private static final EvaluationContext CONTEXT = new EvaluationContext(0, "UTC", "cut");
    private static final long MEMORY_LIMIT_BYTES = 256L << 20;

    private final Planner planner;
    private final Map<String, TableDefinition> tables = new HashMap<>();
    private final Map<String, View> views = new HashMap<>();
    private final Map<String, List<Column>> systemTables = new HashMap<>();
    /** By table ID and primary key; the key of an append-only row is its index. */
    private final Map<Long, Map<Object, List<Value>>> rows = new HashMap<>();

    /** The columnar form of {@link #rows}, until the next write. */
    private final Map<Long, List<Batch>> batches = new HashMap<>();

    private Function<Map<Long, List<Batch>>, FragmentRunner> runnerFactory = InMemoryFragmentRunner::new;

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

    @Override
    public Optional<TableDefinition> findTable(String name) {
        return Optional.ofNullable(tables.get(name));
    }

    @Override
    public Optional<TableDefinition> findTableById(long id) {
        return tables.values().stream().filter(table -> table.id() == id).findAny();
    }

    @Override
    public Optional<View> findView(String name) {
        return Optional.ofNullable(views.get(name));
    }

    @Override
    public Optional<View> findViewById(long id) {
        return views.values().stream().filter(view -> view.id() == id).findAny();
    }

    @Override
    public Optional<List<Column>> findSystemTable(String qualifiedName) {
        return Optional.ofNullable(systemTables.get(qualifiedName));
    }

    void putSystemTable(String qualifiedName, List<Column> columns) {
        systemTables.put(qualifiedName, columns);
    }

    void putView(View view) {
        views.put(view.name(), view);
    }

    /** {@code factory} takes the batches by table ID. */
    void setRunnerFactory(Function<Map<Long, List<Batch>>, FragmentRunner> factory) {
        runnerFactory = factory;
    }

    BoundStatement plan(String sql, DataType... parameterTypes) {
        return planner.plan(planner.parseStatements(sql).getFirst(), this, List.of(parameterTypes));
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

    /** Applies a write or a definition, which replaces a relation of the same name. */
    void execute(String sql) {
        execute(plan(sql));
    }

    /** Returns what a client would observe, but no row count for a write. */
    QueryResult runStatement(String sql) {
        try {
            BoundStatement statement = plan(sql);
            if (statement instanceof BoundStatement.Query query) {
                List<String> columns = query.columns().stream()
                        .map(column -> column.name() + ":" + TypeOids.getOid(column.type()))
                        .toList();
                return new QueryResult(QueryResult.SUCCESS, "", columns, queryRows(query));
            }
            execute(statement);
            return new QueryResult(QueryResult.SUCCESS, "", List.of(), List.of());
        } catch (SonmarException error) {
            return new QueryResult(error.getState().getCode(), error.getMessage(), List.of(), List.of());
        }
    }

    private void execute(BoundStatement statement) {
        switch (statement) {
            case BoundStatement.CreateTable(TableDefinition table, boolean _, BoundStatement.Query _, var _) -> {
                long id = allocateRelation();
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
            case SchemaCommand.CreateView create -> {
                View view =
                        Views.defineView(create.name(), create.columnNames(), create.sql(), create.timeZone(), this);
                views.put(
                        view.name(),
                        new View(
                                allocateRelation(),
                                view.name(),
                                view.sql(),
                                view.columns(),
                                view.sources(),
                                view.timeZone(),
                                null));
            }
            case SchemaCommand.Drop drop ->
                drop.names().forEach(drop.kind() == SchemaCommand.RelationKind.VIEW ? views::remove : tables::remove);
            case SchemaCommand.CreateIndex _ -> {}
            case BoundStatement.Insert insert ->
                run(insert.source()).forEach(row -> write(insert.table(), row, insert.onConflict()));
            case BoundStatement.Update update
            when !update.table().isKeyed() ->
                eraseRows(
                        update.table(),
                        update.source(),
                        update.table().columns().size());
            case BoundStatement.Delete delete
            when !delete.table().isKeyed() -> eraseRows(delete.table(), delete.source(), 0);
            case BoundStatement.Update update -> run(update.source()).forEach(row -> write(update.table(), row, null));
            case BoundStatement.Delete delete ->
                run(delete.source()).forEach(rows.get(delete.table().id())::remove);
            default -> throw new IllegalArgumentException("not a write: " + statement);
        }
        batches.clear();
    }

    /** A row's identity is its index. The outputs before {@code identityColumn}, if any, are its new values. */
    private void eraseRows(TableDefinition table, PlanNode source, int identityColumn) {
        List<List<Value>> outputs = run(source);
        Map<Object, List<Value>> tableRows = rows.get(table.id());
        for (List<Value> output : outputs) {
            tableRows.compute(
                    ((Long) output.get(identityColumn).object()).intValue(),
                    (_, _) -> identityColumn == 0 ? null : output.subList(0, identityColumn));
        }
        List<List<Value>> remaining = List.copyOf(tableRows.values());
        tableRows.clear();
        remaining.forEach(row -> write(table, row, null));
    }

    private long allocateRelation() {
        long id = rows.size();
        rows.put(id, new LinkedHashMap<>());
        return id;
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
        tables.values()
                .forEach(table -> batches.computeIfAbsent(
                        table.id(),
                        id -> List.of(Batch.concatenate(
                                table.getColumnTypes(),
                                rows.get(id).values().stream()
                                        .map(row -> new Batch(
                                                row.stream()
                                                        .map(value -> VectorBuilder.repeat(value, 1))
                                                        .toList(),
                                                1))
                                        .toList()))));
        PlanExecutor executor =
                new PlanExecutor(runnerFactory.apply(batches), (_, _) -> List.of(), CONTEXT, MEMORY_LIMIT_BYTES);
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
