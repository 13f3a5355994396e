package com.sonmar.execution.aggregate;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.Lists;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.window.RankLimit;
import com.sonmar.execution.window.RankLimit.Ranking;
import com.sonmar.functions.expression.Expression;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * An aggregate whose result holds each group's rows up to a rank. A row is stored as its {@link OrderedBytes}, then the
 * values that those do not determine, and then the length of the prefix that it shares with its peers.
 *
 * @param order the key of each of {@code columns}
 * @param rankColumnCount the first columns, in which peers are equal
 * @param keptRank the rows up to this rank are kept, to replace removed ones
 */
public record TopRows(
        List<Expression> columns, List<SortKey> order, int rankColumnCount, RankLimit limit, long keptRank) {
    /** The call's constant arguments, which precede the columns. */
    private static final int PARAMETER_COUNT = 4;

    /** A builder that grows holds its old and its new arrays at once. */
    private static final int BUILDER_COPY_COUNT = 3;

    private static final int RESERVATION_STEP_BYTES = 64 << 10;

    public static boolean isSupported(DataType type) {
        return OrderedBytes.isSupported(type);
    }

    public static boolean isCall(AggregateCall call) {
        return call.function().equals(AggregateFunction.TOP_ROWS.getId());
    }

    public static TopRows fromCall(AggregateCall call) {
        List<Expression> columns =
                call.arguments().subList(PARAMETER_COUNT, call.arguments().size());
        checkArgument(columns.size() == call.order().size(), "%s lacks a sort key for each column", call);
        long[] parameters = call.arguments().subList(0, PARAMETER_COUNT).stream()
                .mapToLong(argument -> (Long)
                        requireNonNull(((Expression.Constant) argument).value().object()))
                .toArray();
        return new TopRows(
                columns,
                call.order(),
                (int) parameters[0],
                new RankLimit(parameters[1], Ranking.ALL.get((int) parameters[2])),
                parameters[3]);
    }

    public AggregateCall toCall() {
        List<Expression> parameters = LongStream.of(
                        rankColumnCount, limit.maxRank(), Ranking.ALL.indexOf(limit.ranking()), keptRank)
                .<Expression>mapToObj(value -> new Expression.Constant(Value.ofBigint(value)))
                .toList();
        return new AggregateCall(
                AggregateFunction.TOP_ROWS.getId(),
                Lists.concatenate(parameters, columns),
                false,
                null,
                DataType.BYTEA,
                IntStream.range(0, order.size())
                        .mapToObj(index -> order.get(index).withColumn(PARAMETER_COUNT + index))
                        .toList());
    }

    /**
     * Returns the rows in {@code groups}, whose last column is this aggregate's result: the other columns, and then {@link #columns}.
     * Equal rows are stored once, so the result may be far larger than {@code groups}. {@code memory} grows before it does.
     */
    public Batch expandRows(Batch groups, MemoryBudget.Reservation memory) {
        Batch keys = Batches.sliceColumns(groups, 0, groups.columns().size() - 1);
        long fixedRowBytes =
                Batches.getFlatSizeInBytes(keys) / Math.max(1, keys.rowCount()) + (long) Long.BYTES * columns.size();
        long[] estimatedBytes = {0};
        BinaryVector results = (BinaryVector) groups.columns().getLast();
        List<VectorBuilder> outputs =
                Transforms.mapList(columns, column -> new VectorBuilder(column.type(), groups.rowCount()));
        IntStream.Builder rowGroups = IntStream.builder();
        for (int group = 0; group < groups.rowCount(); group++) {
            int rowGroup = group;
            if (results.isNull(group)) {
                continue;
            }
            CountedTopRows.readRows(
                    ByteBuffer.wrap(
                            results.data(), results.getStart(group), results.getEnd(group) - results.getStart(group)),
                    (row, count) -> {
                        long usedCount =
                                limit.ranking() == Ranking.ROW_NUMBER ? Math.min(count, limit.maxRank()) : count;
                        estimatedBytes[0] += BUILDER_COPY_COUNT * usedCount * (fixedRowBytes + row.length);
                        if (estimatedBytes[0] > memory.getSizeInBytes() + RESERVATION_STEP_BYTES) {
                            memory.resize(estimatedBytes[0]);
                        }
                        for (long copy = 0; copy < usedCount; copy++) {
                            decodeRow(ByteBuffer.wrap(row), outputs);
                            rowGroups.add(rowGroup);
                        }
                    });
        }
        int[] rows = rowGroups.build().toArray();
        Batch expanded = Batches.appendColumns(
                keys.select(rows, rows.length),
                new Batch(Transforms.mapList(outputs, VectorBuilder::build), rows.length));
        memory.resize(Batches.getFlatSizeInBytes(expanded));
        return expanded;
    }

    /** Adds {@code rows}, which have the values of {@link #columns}, to the {@link CountedTopRows} of {@code accumulator}. */
    void addRows(GroupStateAccumulator accumulator, RowGroups rowGroups, Batch rows) {
        int[] groups = rowGroups.getGroups();
        OrderedBytes bytes = new OrderedBytes();
        // Times often ascend, and a row that is known to be omitted is not encoded.
        boolean isReversed = !order.isEmpty() && order.getFirst().descending();
        for (int index = 0; index < rows.rowCount(); index++) {
            int row = isReversed ? rows.rowCount() - 1 - index : index;
            accumulator.updateState(groups[row], state -> addRow((CountedTopRows) state, rows, row, bytes));
        }
    }

    private void addRow(CountedTopRows state, Batch rows, int row, OrderedBytes bytes) {
        bytes.clear();
        int peerLength = 0;
        for (int column = 0; column < columns.size(); column++) {
            bytes.writeValue(rows.getColumn(column), row, order.get(column));
            if (column == 0 && state.tryOmitRow(bytes)) {
                return;
            }
            peerLength = column < rankColumnCount ? bytes.getLength() : peerLength;
        }
        for (int column = 0; column < columns.size(); column++) {
            if (!OrderedBytes.isDecodable(columns.get(column).type())
                    && rows.getColumn(column).getObject(row) instanceof Object value) {
                ByteArrayDataOutput output = ByteStreams.newDataOutput();
                BoxedValues.writeValue(output, value);
                bytes.writeRawBytes(output.toByteArray());
            }
        }
        bytes.writeRawInt(peerLength);
        state.addCount(bytes.toByteArray(), 1);
    }

    private void decodeRow(ByteBuffer row, List<VectorBuilder> outputs) {
        BitSet boxedColumns = new BitSet();
        for (int column = 0; column < columns.size(); column++) {
            boxedColumns.set(
                    column,
                    !OrderedBytes.tryReadValue(
                            row, columns.get(column).type(), order.get(column), outputs.get(column)));
        }
        for (int column = boxedColumns.nextSetBit(0); column >= 0; column = boxedColumns.nextSetBit(column + 1)) {
            outputs.get(column)
                    .appendObject(BoxedValues.readValue(row, columns.get(column).type()));
        }
    }
}
