package com.sonmar.ingest.append;

import com.google.common.primitives.Longs;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.TableKeys;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/** Builds and sends the commit requests of parts. */
public final class CommitRequests {
    /** With more keys of one table, a request names all of its rows instead. */
    private static final int MAX_KEY_HASH_COUNT = 65_536;

    private CommitRequests() {}

    /** Returns the keys of {@code parts}, which are of the table with {@code tableId}. */
    public static TableKeys collectKeys(long tableId, List<Part> parts) {
        long keyCount = Part.countKeys(parts);
        return keyCount == 0 || keyCount > MAX_KEY_HASH_COUNT
                ? TableKeys.ofAllRows(tableId)
                : new TableKeys(
                        tableId,
                        Longs.concat(parts.stream().map(Part::keyHashes).toArray(long[][]::new)));
    }

    public static void addWrittenKeys(CommitRequest.Builder request, List<Part> parts) {
        parts.stream()
                .collect(Collectors.groupingBy(part -> part.table().id(), TreeMap::new, Collectors.toList()))
                .forEach((tableId, tableParts) -> request.addWrittenKeys(collectKeys(tableId, tableParts)));
    }

    /** Commits {@code request}. A cancellation while it is in flight makes the result unknown. */
    public static CommitResult sendRequest(LogClient log, CommitRequest request) {
        Futures.checkInterrupted();
        return waitForResult(log.commit(request));
    }

    public static SonmarException createUnknownOutcomeError(String cause) {
        return SqlState.STATEMENT_COMPLETION_UNKNOWN.toException(
                "the outcome of the commit is unknown, and the transaction is stored whole or not at all: %s", cause);
    }

    static CommitResult waitForResult(Future<CommitResult> result) {
        try {
            return result.get();
        } catch (InterruptedException e) {
            return new CommitResult.Unknown(Futures.toCancellation(e).getMessage());
        } catch (ExecutionException e) {
            throw SonmarException.from(e);
        }
    }
}
