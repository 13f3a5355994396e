package com.sonmar.tiering.summary;

import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.SnapshotTotals;
import com.sonmar.archive.summary.Summary;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.ArchivedTimes;
import com.sonmar.incremental.time.TimeRanges;
import java.util.List;

/** Decides, for one snapshot, whether a summary that queries demand is worth its cells and its CPU time in each round. */
record SummaryBudget(CellEstimator estimator, SummaryLimits limits, ArchiveSnapshot snapshot) {
    /** The cells of a small table may be large beside it. */
    private static final long MIN_SIZE_LIMIT_BYTES = 1 << 30;

    /** A quarter of the CPU time in which a round writes a row. */
    private static final double MAX_ROW_NANOS = 100;

    /** At a low ingest rate, the cells may instead take this part of one core. */
    private static final double MIN_CORE_FRACTION = 0.25;

    private static final long RATE_PERIOD_MICROS = 10 * SummaryTimes.MINUTE;

    // A model of the CPU time of a round, fitted to a profile of SummaryBenchmark.
    private static final double COLUMN_NANOS = 6;
    private static final double DIMENSION_NANOS = 7;
    private static final double MEASURE_NANOS = 4;
    private static final double STATE_NANOS = 60;

    /** Returns the rows that the first step of a backfill of {@code times} reads. */
    ArchivedTimes planFirstStep(TimeRanges times) {
        return ArchivedTimes.planFiles(snapshot, BackfillSteps.findStep(snapshot, times, limits.stepRowCount()));
    }

    /** Returns whether {@code rows} have at most {@code maxFraction} cells each, and a bucket's cells merge in memory. */
    boolean hasFewCells(ArchivedTimes rows, Summary summary, double maxFraction) {
        CellEstimator.Estimate estimate = estimateCells(rows, summary);
        return estimate.rowCount() > 0
                && estimate.cellCount() <= maxFraction * estimate.rowCount()
                && estimate.maxBucketCellCount() <= limits.getMaxCellCount() / 2.0;
    }

    /** Returns whether the dimensions of {@code summary} determine those of {@code wider} in a sample of {@code rows}. */
    boolean hasSameKeys(ArchivedTimes rows, Summary summary, Summary wider) {
        return estimator.sampleKeys(rows, summary.definition()).equals(estimator.sampleKeys(rows, wider.definition()));
    }

    /** A step with few rows may have as many cells as a full one, so that sparse times do not leave gaps in the coverage. */
    boolean admitsStep(ArchivedTimes rows, Summary summary) {
        CellEstimator.Estimate estimate = estimateCells(rows, summary);
        return estimate.cellCount() <= limits.maxCellFraction() * Math.max(estimate.rowCount(), limits.stepRowCount());
    }

    /** Returns whether rounds can afford {@code definitions} at {@code rowsPerSecond}. They are sampled from {@code rows}. */
    boolean admitsRounds(ArchivedTimes rows, List<SummaryDefinition> definitions, double rowsPerSecond) {
        double rowNanos = COLUMN_NANOS
                * (1
                        + definitions.stream()
                                .flatMap(SummaryDefinition::listFields)
                                .distinct()
                                .count());
        for (SummaryDefinition definition : definitions) {
            // Each file's cells are merged into those of the round.
            double fileRowCount = DataFileWriter.MAX_ROW_COUNT / 2.0;
            rowNanos += DIMENSION_NANOS * (1 + definition.dimensions().size())
                    + MEASURE_NANOS * definition.measures().size()
                    + STATE_NANOS
                            * (definition.dimensions().size()
                                    + definition.measures().size())
                            * estimator.sampleKeys(rows, definition).estimateKeyCount(fileRowCount)
                            / fileRowCount;
        }
        return rowNanos <= MAX_ROW_NANOS || rowNanos * rowsPerSecond <= MIN_CORE_FRACTION * 1e9;
    }

    /** Returns the size of the summaries that queries have demanded, as a fraction of their limit. */
    double computeSizeFraction(List<Summary> summaries) {
        long tableBytes = snapshot.findTotals().map(SnapshotTotals::sizeInBytes).orElse(0L);
        return summaries.stream()
                        .filter(summary -> !summary.declared())
                        .mapToLong(summary -> summary.computeTotals().sizeInBytes())
                        .sum()
                / Math.max(MIN_SIZE_LIMIT_BYTES, limits.maxSizeFraction() * tableBytes);
    }

    private CellEstimator.Estimate estimateCells(ArchivedTimes rows, Summary summary) {
        return estimator.estimateCells(
                rows, summary.definition(), summary.grains().getFirst().bucketMicros());
    }

    /** Returns the present ingest rate. */
    double estimateRowsPerSecond() {
        long nowMicros = BackfillSteps.readClockMicros();
        return ArchivedTimes.planFiles(snapshot, TimeRanges.of(nowMicros - RATE_PERIOD_MICROS, nowMicros))
                        .estimateRowCount()
                * 1e6
                / RATE_PERIOD_MICROS;
    }
}
