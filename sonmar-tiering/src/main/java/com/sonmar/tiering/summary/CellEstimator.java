package com.sonmar.tiering.summary;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterators;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.FileBatch;
import com.sonmar.archive.RowGroup;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.ArchivedTimes;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Estimates the cells of one table's summaries from a sample of the dimensions, and from the row counts of the files. */
final class CellEstimator {
    private static final int SAMPLED_ROW_GROUP_COUNT = 2;
    private static final int MAX_SAMPLE_COUNT = 1024;

    private final ArchiveReader reader;
    private final Cache<List<SummaryDefinition.Field>, KeyFrequencies> samples = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_SAMPLE_COUNT)
            .expireAfterWrite(Duration.ofMinutes(10))
            .build();

    /** @param maxBucketCellCount the cells of the bucket that has the most */
    record Estimate(double rowCount, double cellCount, double maxBucketCellCount) {}

    CellEstimator(ArchiveReader reader) {
        this.reader = reader;
    }

    /** Spreads the rows of each file evenly over the buckets that it spans. */
    Estimate estimateCells(ArchivedTimes rows, SummaryDefinition definition, long bucketMicros) {
        NavigableMap<Long, Double> densityChanges = new TreeMap<>();
        for (ArchiveFile file : rows.files()) {
            TimeRanges span = SummaryTimes.fromRanges(List.of(file.sortRange()))
                    .intersect(SummaryTimes.SUPPORTED)
                    .alignOutward(bucketMicros);
            if (!span.isEmpty()) {
                double bucketRowCount = (double) file.rowCount() * bucketMicros / span.getLength();
                densityChanges.merge(span.getStart(0), bucketRowCount, Double::sum);
                densityChanges.merge(span.getEnd(0), -bucketRowCount, Double::sum);
            }
        }
        double rowCount = 0;
        double cellCount = 0;
        double maxBucketCellCount = 0;
        double bucketRowCount = 0;
        TimeRanges buckets = rows.times().alignOutward(bucketMicros);
        for (Map.Entry<Long, Double> change : densityChanges.entrySet()) {
            bucketRowCount = Math.max(0, bucketRowCount + change.getValue());
            long end = Objects.requireNonNullElse(densityChanges.higherKey(change.getKey()), change.getKey());
            long bucketCount =
                    buckets.intersect(TimeRanges.of(change.getKey(), end)).getLength() / bucketMicros;
            if (bucketCount > 0) {
                double bucketCellCount = sampleKeys(rows, definition).estimateKeyCount(bucketRowCount);
                rowCount += bucketCount * bucketRowCount;
                cellCount += bucketCount * bucketCellCount;
                maxBucketCellCount = Math.max(maxBucketCellCount, bucketCellCount);
            }
        }
        return new Estimate(rowCount, cellCount, maxBucketCellCount);
    }

    /** Unless the dimensions were sampled recently, it reads a row group of each of the largest files of {@code rows}. */
    KeyFrequencies sampleKeys(ArchivedTimes rows, SummaryDefinition definition) {
        return samples.get(definition.dimensions(), dimensions -> {
            TableDefinition table = rows.table();
            List<Integer> columns = Transforms.mapList(dimensions, field -> field.findIndex(table));
            List<ArchiveFile> files = rows.files().stream()
                    .sorted(Comparator.comparingInt(ArchiveFile::rowCount).reversed())
                    .limit(SAMPLED_ROW_GROUP_COUNT)
                    .toList();
            List<Iterator<FileBatch>> rowGroups = TaskGroup.mapConcurrently(files, SAMPLED_ROW_GROUP_COUNT, file -> {
                List<RowGroup> candidates = reader.listRowGroups(table, file, ScanBounds.ALL);
                return reader.readRowGroup(table, file, candidates.get(candidates.size() / 2), columns);
            });
            return KeyFrequencies.countKeys(
                    Transforms.mapList(columns, table::getColumnType),
                    Iterators.transform(Iterators.concat(rowGroups.iterator()), FileBatch::batch));
        });
    }
}
