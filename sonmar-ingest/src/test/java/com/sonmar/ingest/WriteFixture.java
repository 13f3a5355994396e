package com.sonmar.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.log.StagedPart;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.AbstractThrowableAssert;
import org.assertj.core.api.ThrowableAssert;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;

/** A gateway on a {@link FakeCluster}, and commands on tables with the bigint columns {@code id} and {@code n}. */
public abstract class WriteFixture {
    protected static final List<Column> COLUMNS =
            List.of(new Column(1, "id", DataType.BIGINT, false), new Column(2, "n", DataType.BIGINT, true));
    protected static final TableDefinition COUNTERS =
            new TableDefinition(1, "counters", COLUMNS, List.of(0), 64, List.of(0), null);
    protected static final TableDefinition EVENTS =
            new TableDefinition(2, "events", COLUMNS, List.of(), 64, List.of(0), null);
    protected static final TableDefinition UNBUCKETED =
            new TableDefinition(3, "unbucketed", COLUMNS, List.of(), 64, List.of(), null);
    protected static final WriteOptions NO_KEY = new WriteOptions("UTC", null);
    protected static final WriteOptions WITH_KEY = new WriteOptions("UTC", "key-1");
    protected static final Expression ID = new Expression.ColumnReference(0, DataType.BIGINT);
    protected static final Expression N = new Expression.ColumnReference(1, DataType.BIGINT);

    protected final FakeCluster cluster = new FakeCluster();
    protected final WriteService gateway = startGateway(Map.of());

    protected WriteFixture() {
        cluster.setTables(COUNTERS, EVENTS, UNBUCKETED);
        cluster.resolveFreshCut();
    }

    protected final WriteService startGateway(Map<String, String> settings) {
        return new LogWriteService(cluster.client, cluster, cluster, new Settings(settings));
    }

    @AfterEach
    protected void stopGateway() {
        gateway.close();
    }

    protected static WriteOptions createOptions(String text, @Nullable String idempotencyKey) {
        return new WriteOptions("UTC", idempotencyKey, null, () -> digestText(text), null, null, null, null);
    }

    protected static HashCode digestText(String text) {
        return Hashing.sha256().hashUnencodedChars(text);
    }

    /** Commits one write, and returns its row count. */
    protected static long executeWrite(WriteService service, WriteCommand command, WriteOptions options) {
        return service.execute(command, options).rowCounts().getFirst();
    }

    protected static Expression createConstant(long value) {
        return new Expression.Constant(Value.ofBigint(value));
    }

    protected static Expression createEquality(Expression column, long value) {
        return Expressions.compare("=", column, createConstant(value));
    }

    protected static Expression createSum(Expression left, Expression right) {
        return FunctionResolver.createCall("+", List.of(left, right));
    }

    /** Returns an INSERT of the rows {@code (values[0], values[1]), (values[2], values[3])} and so on. */
    protected static WriteCommand createInsert(TableDefinition table, ConflictAction action, long... values) {
        List<List<Expression>> rows = IntStream.range(0, values.length / 2)
                .mapToObj(row -> List.of(createConstant(values[2 * row]), createConstant(values[2 * row + 1])))
                .toList();
        return new WriteCommand.Insert(table, new PlanNode.Values(table.getColumnTypes(), rows), action);
    }

    protected static WriteCommand createLoad(TableDefinition table, InputFormat format, String text) {
        return new WriteCommand.Load(table, format, new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
    }

    /** Returns a load of the rows {@code (id, 0)} for each id below {@code rowCount}. */
    protected static WriteCommand createLoad(TableDefinition table, int rowCount) {
        return createLoad(
                table,
                new InputFormat.Csv(),
                IntStream.range(0, rowCount).mapToObj(id -> id + ",0\n").collect(Collectors.joining("", "id,n\n", "")));
    }

    protected static PlanNode selectCounters(Expression predicate, Expression... outputs) {
        return new PlanNode.Project(
                new PlanNode.Filter(new PlanNode.Scan(COUNTERS, List.of(0, 1)), predicate), List.of(outputs));
    }

    protected static WriteCommand createIncrement(Expression predicate) {
        return new WriteCommand.Update(COUNTERS, selectCounters(predicate, ID, createSum(N, createConstant(1))));
    }

    protected static AbstractThrowableAssert<?, ?> assertFails(
            SqlState expectedState, ThrowableAssert.ThrowingCallable call) {
        return assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        SonmarException.class,
                        e -> assertThat(e.getState()).as(e.getMessage()).isEqualTo(expectedState));
    }

    protected static CompletableFuture<StagedPart> refusePart() {
        return CompletableFuture.failedFuture(SqlState.DISK_FULL.toException("the disk is full"));
    }

    protected final List<List<Object>> readOverlaidRows(WriteTransaction transaction, TableDefinition table) {
        PinnedCut cut = cluster.resolveFreshCut();
        return cluster.runQuery(transaction.overlayPlan(new PlanNode.Scan(table, List.of(0, 1)), cut), cut);
    }

    /** Runs {@code action} between the evaluation of the next write and its commit. */
    protected final void runBeforeNextCommit(Runnable action) {
        cluster.commitHandler = request -> {
            cluster.commitHandler = cluster.log::commit;
            action.run();
            return cluster.log.commit(request);
        };
    }

    protected final Map<Object, Object> readCounters() {
        return cluster.readRows(COUNTERS).stream().collect(Collectors.toMap(List::getFirst, List::getLast));
    }
}
