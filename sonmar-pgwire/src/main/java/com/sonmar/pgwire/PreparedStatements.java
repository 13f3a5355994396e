package com.sonmar.pgwire;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A connection's prepared statements by name. The unnamed statement has the empty name. */
public final class PreparedStatements {
    private static final int MAX_STATEMENT_COUNT = 10_000;

    private static final int BYTES_PER_STATEMENT = 1024;
    private static final int BYTES_PER_COLUMN = 128;

    /** For the texts and descriptions of all connections. A session keeps syntax trees and plans only by soft references. */
    private static final MemoryAccount NAMED_ACCOUNT = MemoryTree.PROCESS.getAccount(MemoryUse.NAMED_STATEMENTS);

    private static final PreparedTexts NAMED_TEXTS = new PreparedTexts(NAMED_ACCOUNT);

    private static final MemoryAccount UNNAMED_ACCOUNT = MemoryTree.PROCESS.getAccount(MemoryUse.UNNAMED_STATEMENTS);

    private final Map<String, Prepared> statements = new HashMap<>();
    private final Map<String, SharedReservation> reservations = new HashMap<>();
    private boolean isUnnamedBound;

    /** Whether the unnamed statement is large, and {@link #trimUnnamedStatement} has yet to decide whether to keep it. */
    private boolean isUnnamedPending;

    /** The result of a Parse message; {@code statement} is null for an empty query. */
    public record Prepared(
            String sql,
            @Nullable SessionStatement statement,
            SessionStatement.Description description,
            List<Integer> parameterOids) {}

    public void addStatement(String name, Prepared statement) {
        if (statements.size() >= MAX_STATEMENT_COUNT && !name.isEmpty()) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "a session can have at most %d prepared statements", MAX_STATEMENT_COUNT);
        }
        if (statements.containsKey(name)) {
            throw SqlState.DUPLICATE_PREPARED_STATEMENT.toException("prepared statement \"%s\" already exists", name);
        }
        if (name.isEmpty()) {
            isUnnamedBound = false;
            isUnnamedPending = statement.sql().length() > MessageMemory.MAX_UNRESERVED_BYTES;
            if (isUnnamedPending) {
                replaceReservation(name, PortalMemory.reserveImmediately(estimateBytes(statement)));
            }
        } else {
            replaceReservation(name, reserveNamedStatement(name, statement));
        }
        statements.put(name, statement);
    }

    @Nullable
    String findSql(String name) {
        return statements.get(name) instanceof Prepared prepared ? prepared.sql() : null;
    }

    /** Returns the statement for a Bind message. */
    Prepared bindStatement(String name) {
        isUnnamedBound |= name.isEmpty();
        return getStatement(name);
    }

    /** Keeps a statement's memory reserved for a portal, which may outlive it. Returns null if it has no reservation. */
    @Nullable
    MemoryReservation shareReservation(String name) {
        return reservations.get(name) instanceof SharedReservation reservation ? reservation.addReference() : null;
    }

    /** Call it at a Sync. It removes a large unnamed statement that has been used, if the heap has no room to keep it. */
    void trimUnnamedStatement() {
        if (isUnnamedBound && isUnnamedPending && statements.get("") instanceof Prepared statement) {
            isUnnamedPending = false;
            if (UNNAMED_ACCOUNT.tryReserveBytes(estimateBytes(statement)) instanceof MemoryReservation reservation) {
                replaceReservation("", reservation);
            } else {
                removeStatement("");
            }
        }
    }

    public Prepared getStatement(String name) {
        Prepared statement = statements.get(name);
        if (statement == null) {
            throw SqlState.INVALID_SQL_STATEMENT_NAME.toException("prepared statement \"%s\" does not exist", name);
        }
        return statement;
    }

    public void removeStatement(String name) {
        statements.remove(name);
        if (reservations.remove(name) instanceof MemoryReservation reservation) {
            reservation.close();
        }
    }

    public void removeAll() {
        List.copyOf(statements.keySet()).forEach(this::removeStatement);
    }

    private static MemoryReservation reserveNamedStatement(String name, Prepared statement) {
        if (NAMED_TEXTS.tryReserveText(statement.sql()) instanceof MemoryReservation text) {
            if (NAMED_ACCOUNT.tryReserveBytes(
                            estimateDescriptionBytes(statement) + PortalMemory.estimateTextBytes(name))
                    instanceof MemoryReservation description) {
                return () -> {
                    description.close();
                    text.close();
                };
            }
            text.close();
        }
        throw SqlState.OUT_OF_MEMORY.toException(
                "the prepared statements of this gateway's sessions fill their %d bytes of heap; deallocate some",
                NAMED_ACCOUNT.getLimitBytes());
    }

    private void replaceReservation(String name, MemoryReservation reservation) {
        if (reservations.put(name, new SharedReservation(reservation)) instanceof SharedReservation previous) {
            previous.close();
        }
    }

    private static long estimateBytes(Prepared statement) {
        return estimateDescriptionBytes(statement) + PortalMemory.estimateTextBytes(statement.sql());
    }

    private static long estimateDescriptionBytes(Prepared statement) {
        List<ResultColumn> columns = statement.description().columns();
        return BYTES_PER_STATEMENT
                + (long) BYTES_PER_COLUMN * (columns == null ? 0 : columns.size())
                + (long) Long.BYTES * statement.parameterOids().size();
    }
}
