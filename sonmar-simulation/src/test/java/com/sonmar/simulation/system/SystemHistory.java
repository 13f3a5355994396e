package com.sonmar.simulation.system;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.simulation.system.SimulatedGateway.QueryResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the SQL clients of a simulation sent and got back. Times are the scheduler's, in nanoseconds. */
final class SystemHistory {
    enum Outcome {
        ACKNOWLEDGED,
        REFUSED,
        UNKNOWN
    }

    enum Kind {
        /** The values are the rows' amounts, each of which is used once in a simulation. */
        INSERT,
        /** The value is the key. */
        DELETE,
        INCREMENT,
        /** The value is the file's number. */
        IMPORT,
        /** TRUNCATE, or DROP TABLE and CREATE TABLE of the same name. */
        CLEAR,
        /** A message of {@link TransactionWorkload}, whose value is its amount, or of {@link ErasureWorkload}, whose value is its group. */
        TRANSACTION
    }

    /** A statement with all its retries. */
    record Write(Kind kind, String table, List<Long> values, long startNanos, long endNanos, Outcome outcome) {
        boolean isAcknowledgedBefore(long nanos) {
            return outcome == Outcome.ACKNOWLEDGED && endNanos < nanos;
        }
    }

    /**
     * A query that succeeded.
     *
     * @param original the read whose cut it names, or null if it took a fresh one
     */
    record Read(
            Query query,
            long startNanos,
            long endNanos,
            QueryResult result,
            @Nullable Read original) {
        TableDefinition getDefinition() {
            return result.catalog().getTable(query.table()).definition();
        }

        @Override
        public String toString() {
            return "%s from %d to %d ms at %s"
                    .formatted(query.toSql(), startNanos / 1_000_000, endNanos / 1_000_000, result.cut());
        }
    }

    /** All tables of {@link TransactionWorkload} at one cut, and the positions that some of their snapshots cover. */
    record Audit(long startNanos, QueryResult result, Map<String, List<Long>> snapshotPositionsByTable) {
        @Override
        public String toString() {
            return "the audit from %d ms at %s".formatted(startNanos / 1_000_000, result.cut());
        }
    }

    /** @param retentionStartNanos the start of the statement that took the cut, or the end of one that held its pin throughout */
    record Failure(String sql, long retentionStartNanos, long endNanos, SonmarException error) {
        @Override
        public String toString() {
            return "%s failed at %d ms with %s: %s"
                    .formatted(sql, endNanos / 1_000_000, error.getState(), error.getMessage());
        }
    }

    final List<Write> writes = new ArrayList<>();
    final List<Read> reads = new ArrayList<>();
    final List<Audit> audits = new ArrayList<>();
    final List<Failure> failures = new ArrayList<>();

    List<Write> listWrites(Kind kind, String table) {
        return writes.stream()
                .filter(write -> write.kind() == kind && write.table().equals(table))
                .toList();
    }

    List<Read> listFreshReads() {
        return reads.stream().filter(read -> read.original() == null).toList();
    }
}
