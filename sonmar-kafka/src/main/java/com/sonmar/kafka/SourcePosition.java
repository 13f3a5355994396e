package com.sonmar.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The position of a Debezium event in the log of its database. */
record SourcePosition(Map<String, String> valuesByField) {
    private static final String SEQUENCE_FIELD = "sequence";

    /**
     * The fields of {@code source} for PostgreSQL, SQL Server, Oracle and MySQL, the most significant first. MySQL's {@code row} is
     * not among them, because it restarts at 0 for each event of a compressed transaction, which has one {@code pos}.
     */
    private static final List<String> FIELDS = List.of(
            SEQUENCE_FIELD, "lsn", "commit_lsn", "change_lsn", "event_serial_no", "commit_scn", "scn", "file", "pos");

    /** PostgreSQL's sequence starts with the LSN of the previous commit, which orders interleaved transactions. */
    private static final Pattern COMMIT_LSN = Pattern.compile("\\[\"(\\d+)\",");

    /** Orders decimal numbers, hexadecimal numbers of one width, and numbered file names. */
    private static final Comparator<String> VALUE_ORDER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    private static final int MAX_VALUE_LENGTH = 100;

    /** Returns null if {@code source} has no position. */
    static @Nullable SourcePosition parsePosition(JsonNode source) {
        Map<String, String> values = new HashMap<>();
        for (String field : FIELDS) {
            JsonNode value = source.path(field);
            String text = value.isIntegralNumber() || value.isTextual() ? value.asText() : "";
            if (field.equals(SEQUENCE_FIELD)) {
                Matcher commit = COMMIT_LSN.matcher(text);
                text = commit.lookingAt() ? commit.group(1) : "";
            } else if (field.equals("pos") && value.asLong() <= 0) {
                // MariaDB 11.4 logs no position for the events within a transaction.
                text = "";
            }
            if (!text.isEmpty() && text.length() <= MAX_VALUE_LENGTH) {
                values.put(field, text);
            }
        }
        return values.isEmpty() ? null : new SourcePosition(Map.copyOf(values));
    }

    /** Compares the fields that both positions have, and returns -1, 0 or 1. */
    int comparePosition(SourcePosition other) {
        return compareFields(other, FIELDS);
    }

    /** Returns whether this position is earlier than {@code other} both with and without the sequence, which a restart can lower. */
    boolean isCertainlyBefore(SourcePosition other) {
        return comparePosition(other) < 0 && compareFields(other, FIELDS.subList(1, FIELDS.size())) < 0;
    }

    /**
     * Returns whether a position that the whole database shares is lower than in {@code other}. A binlog position is local to a server,
     * and {@code change_lsn} and {@code scn} can decrease within a transaction.
     */
    boolean hasLowerGlobalPosition(SourcePosition other) {
        return compareFields(other, List.of("lsn", "commit_lsn")) < 0
                || (compareFields(other, List.of("commit_scn")) < 0 && compareFields(other, List.of("scn")) < 0);
    }

    /**
     * Returns whether a position in commit order is lower than in {@code other}. {@code lsn} and {@code scn} are not in that order. A change
     * without a sequence is of a connector's first transaction, which is the first to commit.
     */
    boolean isCommittedBefore(SourcePosition other) {
        String lsn = getLsn();
        String otherCommitLsn = other.valuesByField.get(SEQUENCE_FIELD);
        return !hasSequence() && lsn != null && otherCommitLsn != null
                ? VALUE_ORDER.compare(lsn, otherCommitLsn) < 0
                : compareFields(other, List.of(SEQUENCE_FIELD, "commit_lsn", "commit_scn", "file", "pos")) < 0;
    }

    @Nullable
    String getLsn() {
        return valuesByField.get("lsn");
    }

    /** The first transaction that a connector streams has no sequence. */
    boolean hasSequence() {
        return valuesByField.containsKey(SEQUENCE_FIELD);
    }

    private int compareFields(SourcePosition other, List<String> fields) {
        for (String field : fields) {
            String left = valuesByField.get(field);
            String right = other.valuesByField.get(field);
            if (left != null && right != null && !left.equals(right)) {
                return Integer.signum(VALUE_ORDER.compare(left, right));
            }
        }
        return 0;
    }
}
