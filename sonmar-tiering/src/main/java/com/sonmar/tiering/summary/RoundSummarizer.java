package com.sonmar.tiering.summary;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.WrittenFile;
import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.metadata.TableEntry;
import com.sonmar.tiering.WriterPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes the cells of one node's part of a tiering round. A failure does not end the round, which then has no cells. Thread-safe. */
public final class RoundSummarizer {
    private static final Logger LOGGER = LoggerFactory.getLogger(RoundSummarizer.class);

    private final TableDefinition table;
    private final SummaryIndex index;
    private final List<Summary> summaries;
    private final CellAggregator aggregator;
    private final List<CellWriter> writers = new ArrayList<>();
    private final List<CellAggregator.Target> targets = new ArrayList<>();
    private volatile boolean hasFailed;

    /** @param summaries one for each summary that matches the table, with only the part's files; empty unless {@code isComplete} */
    public record PartCells(boolean isComplete, List<Summary> summaries) {}

    public RoundSummarizer(
            Archive archive,
            ArchiveReader reader,
            WriterPool pool,
            ObjectLocations locations,
            SummaryLimits limits,
            TableEntry base) {
        table = base.definition();
        index = archive.loadSummaries(base);
        summaries = index.summaries().stream()
                .filter(summary -> summary.definition().matchesTable(table))
                .toList();
        aggregator = new CellAggregator(reader, pool);
        runUnlessFailed(() -> summaries.forEach(summary -> {
            writers.add(new CellWriter(
                    table,
                    summary,
                    limits.maxBytes() / summaries.size(),
                    cellTable -> new DataFileWriter(
                            archive.getStore(),
                            locations,
                            cellTable,
                            ArchiveFile.ANY_SHARD,
                            pool.getCellBufferBytes())));
            targets.add(new CellAggregator.Target(
                    writers.getLast().getCells(), SummaryTimes.findValidTimes(index, summary)));
        }));
    }

    /** Runs {@code round}, which calls this object. If such rounds have ended the process, this one computes no cells. */
    public <T> T runRound(CrashGuard guard, Supplier<T> round) {
        if (summaries.isEmpty()) {
            return round.get();
        }
        String job = "round-" + table.id();
        if (guard.isSuspended(job)) {
            hasFailed = true;
            LOGGER.warn(
                    "Table {} is tiered without the cells of its summaries, since this node exited during its last two rounds",
                    table.name());
        }
        return guard.runJob(job, round);
    }

    /** Adds rows whose first columns are the table's, on the calling thread. It iterates {@code batches} up to twice. */
    public void addRows(Iterable<EncodedBatch> batches) {
        runUnlessFailed(() -> aggregator.addBatches(table, batches, targets));
    }

    /** Reads the added and the deleted rows of {@code part} from their files, on the threads of the pool. */
    public void addFiles(SnapshotChange.Tiering part) {
        runUnlessFailed(() -> aggregator.addRows(
                table, listFileRows(part), targets, aggregator.pool().getThreadCount()));
    }

    /** Writes the remaining cells. Call it once, after all rows have been added. */
    public PartCells finishCells() {
        List<Summary> added = new ArrayList<>();
        runUnlessFailed(() -> added.addAll(aggregator
                .pool()
                .runJobs(
                        IntStream.range(0, summaries.size()).boxed().toList(),
                        summary -> writers.get(summary)
                                .finishSummary(summaries.get(summary).copyShape(false), TimeRanges.NONE))));
        return new PartCells(!hasFailed, added);
    }

    /** Returns {@code round} with the cells of all its {@code parts}. If one is incomplete it has none, so its commit makes their days invalid. */
    public SnapshotChange.Tiering attachCells(SnapshotChange.Tiering round, List<PartCells> parts) {
        if (index.summaries().isEmpty() || !parts.stream().allMatch(this::hasAllCells)) {
            return round;
        }
        return round.withSummaries(index.withSummaries(IntStream.range(0, summaries.size())
                .mapToObj(summary -> appendFiles(
                        summaries.get(summary),
                        Transforms.mapList(parts, part -> part.summaries().get(summary))))
                .toList()));
    }

    /** A node that found the index damaged has no summaries, whereas this one may have it cached. */
    private boolean hasAllCells(PartCells part) {
        return part.isComplete() && part.summaries().size() == summaries.size();
    }

    private static Summary appendFiles(Summary summary, List<Summary> additions) {
        List<Summary.Grain> grains = new ArrayList<>(summary.grains());
        for (Summary addition : additions) {
            for (int grain = 0; grain < grains.size(); grain++) {
                grains.set(
                        grain,
                        grains.get(grain)
                                .replaceFiles(
                                        List.of(), addition.grains().get(grain).files()));
            }
        }
        return summary.withCells(summary.times(), List.copyOf(grains));
    }

    private List<FileRows> listFileRows(SnapshotChange.Tiering part) {
        Map<ArchiveFile, RoaringBitmap> deletedRows = new HashMap<>(part.deletedRows());
        List<FileRows> inputs = new ArrayList<>();
        for (WrittenFile added : part.addedFiles()) {
            RoaringBitmap deleted = Objects.requireNonNullElseGet(deletedRows.remove(added.file()), RoaringBitmap::new);
            inputs.add(FileRows.ofLiveRows(added.file(), () -> deleted));
        }
        deletedRows.forEach(
                (file, deleted) -> inputs.add(FileRows.ofNewDeletes(aggregator.reader(), file, () -> deleted)));
        return inputs;
    }

    private void runUnlessFailed(Runnable step) {
        if (hasFailed || summaries.isEmpty()) {
            return;
        }
        try {
            step.run();
        } catch (RuntimeException e) {
            hasFailed = true;
            Futures.checkInterrupted();
            LOGGER.warn("Table {} is tiered without the cells of its summaries", table.name(), e);
        }
    }
}
