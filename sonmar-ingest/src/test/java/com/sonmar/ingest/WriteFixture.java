package com.sonmar.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.log.AppendResult;
import com.sonmar.log.RefusalReason;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.AbstractThrowableAssert;
import org.assertj.core.api.ThrowableAssert;
import org.junit.jupiter.api.AfterEach;

/** A gateway on a {@link FakeCluster}, and commands on tables with the bigint columns {@code id} and {@code n}. */
abstract class WriteFixture {
    static final List<Column> COLUMNS =
            List.of(new Column(1, "id", DataType.BIGINT, false), new Column(2, "n", DataType.BIGINT, true));
    static final TableDefinition COUNTERS =
            new TableDefinition(1, "counters", COLUMNS, List.of(0), 64, List.of(0), null);
    static final TableDefinition EVENTS = new TableDefinition(2, "events", COLUMNS, List.of(), 64, List.of(0), null);
    static final TableDefinition UNBUCKETED =
            new TableDefinition(3, "unbucketed", COLUMNS, List.of(), 64, List.of(), null);
    static final WriteOptions NO_KEY = new WriteOptions("UTC", null);
    static final WriteOptions WITH_KEY = new WriteOptions("UTC", "key-1");
    static final Expression ID = new Expression.ColumnReference(0, DataType.BIGINT);
    static final Expression N = new Expression.ColumnReference(1, DataType.BIGINT);

    final FakeCluster cluster = new FakeCluster();
    final WriteService gateway = startGateway(Map.of());

    WriteFixture() {
        cluster.setTables(COUNTERS, EVENTS, UNBUCKETED);
    }

    final WriteService startGateway(Map<String, String> settings) {
        return new LogWriteService(cluster, null, cluster, cluster, new Settings(settings));
    }

    @AfterEach
    void stopGateway() {
        gateway.close();
    }

    /** Returns the options of an SQL statement with {@code text}. {@code idempotencyKey} may be null. */
    static WriteOptions createOptions(String text, String idempotencyKey) {
        return new WriteOptions(
                "UTC",
                idempotencyKey,
                null,
                new WriteOptions.Statement(
                        Hashing.sha256().hashUnencodedChars(text),
                        () -> text,
                        WriteOptions.Truncation.NONE,
                        null,
                        false),
                null);
    }

    static Expression createConstant(long value) {
        return new Expression.Constant(Value.ofBigint(value));
    }

    static Expression createEquality(Expression column, long value) {
        return Expressions.compare("=", column, createConstant(value));
    }

    static Expression createSum(Expression left, Expression right) {
        return FunctionResolver.createCall("+", List.of(left, right));
    }

    /** Returns an INSERT of the rows {@code (values[0], values[1]), (values[2], values[3])} and so on. */
    static WriteCommand createInsert(TableDefinition table, ConflictAction action, long... values) {
        List<List<Expression>> rows = IntStream.range(0, values.length / 2)
                .mapToObj(row -> List.of(createConstant(values[2 * row]), createConstant(values[2 * row + 1])))
                .toList();
        return new WriteCommand.Insert(table, new PlanNode.Values(table.getColumnTypes(), rows), action);
    }

    static WriteCommand createLoad(TableDefinition table, InputFormat format, String text) {
        return new WriteCommand.Load(table, format, new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
    }

    /** Returns a load of the rows {@code (id, 0)} for each id below {@code rowCount}. */
    static WriteCommand createLoad(TableDefinition table, int rowCount) {
        return createLoad(
                table,
                new InputFormat.Csv(),
                IntStream.range(0, rowCount).mapToObj(id -> id + ",0\n").collect(Collectors.joining("", "id,n\n", "")));
    }

    static PlanNode selectCounters(Expression predicate, Expression... outputs) {
        return new PlanNode.Project(
                new PlanNode.Filter(new PlanNode.Scan(COUNTERS, List.of(0, 1)), predicate), List.of(outputs));
    }

    static WriteCommand createIncrement(Expression predicate) {
        return new WriteCommand.Update(COUNTERS, selectCounters(predicate, ID, createSum(N, createConstant(1))));
    }

    static AbstractThrowableAssert<?, ?> assertFails(SqlState expectedState, ThrowableAssert.ThrowingCallable call) {
        return assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        SonmarException.class,
                        e -> assertThat(e.getState()).as(e.getMessage()).isEqualTo(expectedState));
    }

    static CompletableFuture<AppendResult> refuseAppend() {
        return CompletableFuture.completedFuture(new AppendResult.Refused(RefusalReason.DISK_FULL, "the disk is full"));
    }

    /** Runs {@code action} between the evaluation of the next write and its first append. */
    final void runBeforeNextAppend(Runnable action) {
        cluster.appendHandler = request -> {
            cluster.appendHandler = cluster.log::append;
            action.run();
            return cluster.log.append(request);
        };
    }

    final Map<Object, Object> readCounters() {
        return cluster.readRows(COUNTERS).stream().collect(Collectors.toMap(List::getFirst, List::getLast));
    }
}
