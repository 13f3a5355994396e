package com.sonmar.kafka.debezium.decode;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The position of a Debezium event in the log of its database. */
public record SourcePosition(Map<String, String> valuesByField) {
    private static final String SEQUENCE_FIELD = "sequence";

    /**
     * The fields of {@code source} for PostgreSQL, SQL Server, Oracle and MySQL, the most significant first. MySQL's {@code row} is
     * not among them, because it restarts at 0 for each event of a compressed transaction, which has one {@code pos}.
     */
    private static final List<String> FIELDS = List.of(
            SEQUENCE_FIELD, "lsn", "commit_lsn", "change_lsn", "event_serial_no", "commit_scn", "scn", "file", "pos");

    /** PostgreSQL's sequence starts with the LSN of the previous commit, which orders interleaved transactions. */
    private static final Pattern COMMIT_LSN = Pattern.compile("\\[\"(\\d+)\",");

    /** A read of an incremental snapshot has its LSN only in the sequence. */
    private static final Pattern FIRST_TRANSACTION_LSN = Pattern.compile("\\[null,\"(\\d{1,20})\"]");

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
        Matcher firstTransaction =
                FIRST_TRANSACTION_LSN.matcher(source.path(SEQUENCE_FIELD).asText());
        if (firstTransaction.matches()) {
            values.putIfAbsent("lsn", firstTransaction.group(1));
        }
        return values.isEmpty() || values.keySet().equals(Set.of("file"))
                ? null
                : new SourcePosition(Map.copyOf(values));
    }

    /** Compares the fields that both positions have, and returns -1, 0 or 1. */
    public int comparePosition(SourcePosition other) {
        return compareFields(other, FIELDS);
    }

    /** Returns whether this position is earlier than {@code other} both with and without the sequence, which a restart can lower. */
    public boolean isCertainlyBefore(SourcePosition other) {
        return comparePosition(other) < 0 && compareFields(other, FIELDS.subList(1, FIELDS.size())) < 0;
    }

    /**
     * Returns whether a position that the whole database shares is lower than in {@code other}. A binlog position is local to a server,
     * and {@code change_lsn} and {@code scn} can decrease within a transaction.
     */
    public boolean hasLowerGlobalPosition(SourcePosition other) {
        return compareFields(other, List.of("lsn", "commit_lsn")) < 0
                || (compareFields(other, List.of("commit_scn")) < 0 && compareFields(other, List.of("scn")) < 0);
    }

    /**
     * Returns whether a position in commit order is lower than in {@code other}. {@code lsn} and {@code scn} are not in that order. An event
     * without a sequence is of an initial snapshot or of the first transaction after it, so its {@code lsn} is compared with the other's previous commit.
     */
    public boolean isCommittedBefore(SourcePosition other) {
        String lsn = getLsn();
        String otherLsn = other.getLsn();
        String commitLsn = valuesByField.get(SEQUENCE_FIELD);
        String otherCommitLsn = other.valuesByField.get(SEQUENCE_FIELD);
        if (commitLsn == null && lsn != null && otherCommitLsn != null) {
            return VALUE_ORDER.compare(lsn, otherCommitLsn) < 0;
        }
        if (commitLsn != null && otherCommitLsn == null && otherLsn != null) {
            return VALUE_ORDER.compare(commitLsn, otherLsn) < 0 && compareFields(other, List.of("lsn")) <= 0;
        }
        return compareFields(other, List.of(SEQUENCE_FIELD, "commit_lsn", "commit_scn", "file", "pos")) < 0;
    }

    /** Returns whether no two changes of a key share this position, as the rows of a binlog event do. */
    public boolean identifiesChange() {
        return valuesByField.containsKey("lsn") || valuesByField.containsKey("event_serial_no");
    }

    @Nullable
    public String getLsn() {
        return valuesByField.get("lsn");
    }

    /** The first transaction that a connector streams has no sequence. */
    public boolean hasSequence() {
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
