package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.SqlClient;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every change sent to one table, in the order of its bucket. Each bucket has one writer, so the change at each offset is
 * known before it is sent, and a cut's end offsets determine exactly which rows a query must return.
 */
final class WriteHistory {
    static final int BUCKET_COUNT = 48;
    private static final int KEY_COUNT = 240;
    private static final Instant FIRST_TIME = Instant.parse("2024-03-01T00:00:00Z");

    private final String table;
    private final boolean isKeyed;
    private final List<Bucket> buckets =
            Stream.generate(Bucket::new).limit(BUCKET_COUNT).toList();
    private final Map<Integer, Integer> bucketsByKey = new TreeMap<>();

    /** @param amount null for a delete */
    record Change(int key, @Nullable Long amount, @Nullable Instant time) {
        static Change createRow(int key, long amount) {
            return new Change(key, amount, amount % 11 == 0 ? null : FIRST_TIME.plusSeconds(amount % 400_000));
        }
    }

    private static final class Bucket {
        final List<Change> sentChanges = new ArrayList<>();
        /** The highest end offset that was acknowledged or that a finished query has read. */
        int committedEnd;
    }

    /** Creates the table with one row for each key, which shows the bucket of each key. */
    WriteHistory(SqlClient client, String table, boolean isKeyed) throws SQLException {
        this.table = table;
        this.isKeyed = isKeyed;
        client.execute(
                "CREATE TABLE %s (id integer %s, amount bigint, changed_at timestamptz) WITH (buckets = %d, %s time_column = 'changed_at')"
                        .formatted(
                                table,
                                isKeyed ? "PRIMARY KEY" : "NOT NULL",
                                BUCKET_COUNT,
                                isKeyed ? "" : "bucket_key = 'id',"));
        client.execute(
                "INSERT INTO %s SELECT id, 0, NULL FROM generate_series(0, %d) AS id".formatted(table, KEY_COUNT - 1));
        for (List<String> row : client.queryRows("SELECT id, _bucket FROM " + table + " ORDER BY _offset")) {
            int key = Integer.parseInt(row.get(0));
            bucketsByKey.put(key, Integer.parseInt(row.get(1)));
            List<Change> changes = List.of(Change.createRow(key, 0));
            recordSent(changes);
            recordAcknowledged(changes);
        }
        assertThat(bucketsByKey).hasSize(KEY_COUNT);
    }

    String getTable() {
        return table;
    }

    boolean isKeyed() {
        return isKeyed;
    }

    List<Integer> listKeysOfWriter(int writerIndex, int writerCount) {
        return bucketsByKey.keySet().stream()
                .filter(key -> bucketsByKey.get(key) % writerCount == writerIndex)
                .toList();
    }

    synchronized void recordSent(List<Change> changes) {
        changes.forEach(change -> getBucket(change).sentChanges.add(change));
    }

    synchronized void recordAcknowledged(List<Change> changes) {
        changes.stream().map(this::getBucket).forEach(bucket -> bucket.committedEnd = bucket.sentChanges.size());
    }

    /** Returns the lowest end offsets that a query starting now may read. */
    synchronized int[] getCommittedEnds() {
        return buckets.stream().mapToInt(bucket -> bucket.committedEnd).toArray();
    }

    /** Returns the query whose rows {@link #checkRead} takes. */
    String getQuery() {
        return "SELECT _bucket, _offset, id, amount, extract(epoch FROM changed_at)::bigint FROM " + table;
    }

    /** Checks that a query's cut is fresh (P1), and that its rows are exactly that prefix of every bucket (P2, P3). */
    void checkRead(int[] minimumEnds, int[] endOffsets, List<List<String>> rows) {
        Set<String> expectedRows = new HashSet<>();
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            List<Change> changes = recordRead(bucket, minimumEnds[bucket], endOffsets[bucket]);
            Set<Integer> newerKeys = new HashSet<>();
            for (int offset = changes.size() - 1; offset >= 0; offset--) {
                Change change = changes.get(offset);
                if ((newerKeys.add(change.key()) || !isKeyed) && change.amount() != null) {
                    Long time = change.time() == null ? null : change.time().getEpochSecond();
                    expectedRows.add(Arrays.asList(bucket, offset, change.key(), change.amount(), time)
                            .toString());
                }
            }
        }
        List<String> unexpectedRows = rows.stream()
                .map(List::toString)
                .filter(row -> !expectedRows.remove(row))
                .toList();
        assertThat(unexpectedRows)
                .as("duplicate, superseded or unknown rows of %s", table)
                .isEmpty();
        assertThat(expectedRows).as("missing rows of %s", table).isEmpty();
    }

    private synchronized List<Change> recordRead(int index, int minimumEnd, int endOffset) {
        Bucket bucket = buckets.get(index);
        assertThat(endOffset)
                .as("end offset of bucket %d of %s", index, table)
                .isBetween(minimumEnd, bucket.sentChanges.size());
        bucket.committedEnd = Math.max(bucket.committedEnd, endOffset);
        return List.copyOf(bucket.sentChanges.subList(0, endOffset));
    }

    private Bucket getBucket(Change change) {
        return buckets.get(bucketsByKey.get(change.key()));
    }
}
