package com.sonmar.archive;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import com.sonmar.common.schema.TableDefinition;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Identifies a table's rows apart from its log. It changes with each import, erasure and removal of expired rows, and only then.
 *
 * @param changes the last of those that led to this version, oldest first
 */
public record ContentVersion(long id, List<Change> changes) {
    static final String CHANGES_PROPERTY = "sonmar.content-changes.v1";

    private static final int MAX_CHANGE_COUNT = 8;
    private static final IntegerRange NULL_TIMES = new IntegerRange(Long.MIN_VALUE, Long.MIN_VALUE);

    /** Added or removed rows with times from {@code minTime} to {@code maxTime}, inclusive. {@code Long.MIN_VALUE} stands for NULL. */
    public record Change(long previousId, long minTime, long maxTime) {}

    static ContentVersion fromSummary(Map<String, String> summary) {
        return new ContentVersion(
                computeId(summary.getOrDefault(ArchiveSnapshot.LEDGER_PROPERTY, "")),
                Splitter.on(';')
                        .omitEmptyStrings()
                        .splitToStream(summary.getOrDefault(CHANGES_PROPERTY, ""))
                        .map(change -> Splitter.on(',')
                                .splitToStream(change)
                                .mapToLong(Long::parseLong)
                                .toArray())
                        .map(fields -> new Change(fields[0], fields[1], fields[2]))
                        .toList());
    }

    static long computeId(String ledgerLocation) {
        return Hashing.sha256()
                .hashString(ledgerLocation, StandardCharsets.UTF_8)
                .asLong();
    }

    /** Returns the changes after {@code earlier}, or nothing if that is neither this version nor a recent predecessor. */
    public Optional<List<Change>> findChangesSince(ContentVersion earlier) {
        List<Change> later = changes.stream()
                .dropWhile(change -> change.previousId != earlier.id)
                .toList();
        return later.isEmpty() && id != earlier.id ? Optional.empty() : Optional.of(later);
    }

    /** Returns the {@link #CHANGES_PROPERTY} of the snapshot that applies {@code next} to one with this version. */
    String formatChangesAfter(TableDefinition table, SnapshotChange next) {
        List<Change> all = new ArrayList<>(changes);
        if (next.isContentChange()) {
            IntegerRange times = findChangedTimes(table, next);
            all.add(new Change(id, times.min(), times.max()));
        }
        return all.stream()
                .skip(Math.max(0, all.size() - MAX_CHANGE_COUNT))
                .map(change -> change.previousId + "," + change.minTime + "," + change.maxTime)
                .collect(Collectors.joining(";"));
    }

    /** Returns a range that has the time of each row that {@code change} adds or removes. */
    private static IntegerRange findChangedTimes(TableDefinition table, SnapshotChange change) {
        if (!(table.timeColumn() instanceof Integer timeColumn)) {
            return new IntegerRange(Long.MIN_VALUE, Long.MAX_VALUE);
        }
        if (change instanceof SnapshotChange.Erasure erasure) {
            return erasure.times();
        }
        IntegerRange times = Stream.concat(
                        change.addedFiles().stream().map(WrittenFile::file), change.removedFiles().stream())
                .map(ArchiveFile::sortRange)
                .reduce(IntegerRange.EMPTY, IntegerRange::merge);
        if (change instanceof SnapshotChange.Retention retention) {
            // A file of several days is rewritten, but only its expired rows change.
            return new IntegerRange(
                    times.min(), Math.min(times.max(), LongMath.saturatedSubtract(retention.firstRetainedTime(), 1)));
        }
        boolean mayChangeNulls = table.columns().get(timeColumn).nullable()
                && (change.removedFiles().stream().anyMatch(file -> file.day() == null)
                        || change.addedFiles().stream()
                                .anyMatch(added ->
                                        added.statistics().get(timeColumn).nullCount() > 0));
        return mayChangeNulls ? times.merge(NULL_TIMES) : times;
    }
}
