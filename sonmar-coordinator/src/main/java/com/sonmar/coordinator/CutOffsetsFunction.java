package com.sonmar.coordinator;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.archive.Archive;
import com.sonmar.archive.LogCoverage;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.dispatch.WorkerClient;
import com.sonmar.dispatch.WorkerProtocol.CountRequest;
import com.sonmar.execution.TableFunctionResolver;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.SplitPlanner;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/** {@code sonmar.cut_offsets(token)}: for each table and bucket, the snapshot's offset and the cut's end offset. */
final class CutOffsetsFunction implements TableFunctionResolver {
    private static final String NAME = "sonmar.cut_offsets";

    private final CutResolver cuts;
    private final Archive archive;
    private final WorkerClient workers;

    CutOffsetsFunction(CutResolver cuts, Archive archive, WorkerClient workers) {
        this.cuts = cuts;
        this.archive = archive;
        this.workers = workers;
    }

    @Override
    public List<Batch> evaluate(String function, List<Value> arguments) {
        checkArgument(function.equals(NAME), "unknown table function %s", function);
        Object token = arguments.getFirst().object();
        if (token == null) {
            return List.of();
        }
        try (PinnedCut cut = cuts.resolveReference(token.toString())) {
            cut.checkExactCatalog();
            List<TableEntry> tables = cut.getCatalog().getTables();
            Map<Long, long[]> countsByTable = workers.countBucketChanges(tables.stream()
                    .map(table -> new CountRequest(
                            table,
                            SplitPlanner.getTailRanges(
                                    table.definition(),
                                    archive.loadCoverage(table),
                                    cut.getCut().positions())))
                    .toList());
            return tables.stream()
                    .map(table -> listOffsets(
                            table,
                            Objects.requireNonNull(
                                    countsByTable.get(table.definition().id()))))
                    .toList();
        }
    }

    private Batch listOffsets(TableEntry table, long[] tailCounts) {
        LogCoverage coverage = archive.loadCoverage(table);
        long[] endOffsets = new long[tailCounts.length];
        Arrays.setAll(endOffsets, bucket -> coverage.offsets()[bucket] + tailCounts[bucket]);
        ArchivePointer pointer = table.archive();
        return Batch.of(
                VectorBuilder.repeat(Value.ofText(table.definition().name()), endOffsets.length),
                VectorBuilder.repeat(
                        pointer == null ? Value.ofNull(DataType.BIGINT) : Value.ofBigint(pointer.snapshotId()),
                        endOffsets.length),
                LongVector.of(LongStream.range(0, endOffsets.length).toArray()),
                LongVector.of(coverage.offsets()),
                LongVector.of(endOffsets));
    }
}
