package com.sonmar.gateway.http;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.Privilege;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.gateway.security.User;
import com.sonmar.gateway.session.FirstAttempt;
import com.sonmar.gateway.session.SessionServices;
import com.sonmar.ingest.UniqueKeys;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.metadata.Catalog;
import com.sun.net.httpserver.Headers;
import java.io.InputStream;
import java.net.HttpURLConnection;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/tables/{table}/events}. */
record EventsEndpoint(SessionServices services) {
    /** Returns the row count once every row of {@code body} is acknowledged. */
    long writeEvents(User user, String tableName, Headers headers, InputStream body) {
        long startNanos = System.nanoTime();
        if (!headers.containsKey("Content-Length") && !headers.containsKey("Transfer-Encoding")) {
            // The HTTP server takes the end of the stream for the end of the headers, so this may be a truncated
            // request.
            throw new HttpFailure(
                    HttpURLConnection.HTTP_LENGTH_REQUIRED,
                    SqlState.PROTOCOL_VIOLATION,
                    "the request has neither Content-Length nor Transfer-Encoding");
        }
        InputFormat format = getFormat(headers);
        String key = headers.getFirst("Idempotency-Key");
        try {
            Catalog catalog = readCatalog();
            WriteOptions options = new WriteOptions("UTC", key, null, null, catalog.getVersion());
            long rowCount = services.writeService()
                    .execute(
                            new WriteCommand.Load(findWritableTable(user, catalog, tableName, key), format, body),
                            options);
            services.metrics().recordWrite(startNanos, rowCount);
            return rowCount;
        } catch (SonmarException e) {
            throw switch (e.getState()) {
                case UNDEFINED_TABLE -> new HttpFailure(HttpURLConnection.HTTP_NOT_FOUND, e.getState(), e.getMessage());
                case PROGRAM_LIMIT_EXCEEDED ->
                    new HttpFailure(HttpURLConnection.HTTP_ENTITY_TOO_LARGE, e.getState(), e.getMessage());
                default -> e;
            };
        }
    }

    private Catalog readCatalog() {
        try (PinnedCut cut = services.cutResolver().resolveFreshCut()) {
            return cut.getCatalog();
        }
    }

    /** The names in a retry denote the columns that they denoted in the first attempt of {@code key}. A unique key follows a column swap instead. */
    private TableDefinition findWritableTable(User user, Catalog catalog, String name, @Nullable String key) {
        TableDefinition table = catalog.getTable(name).definition();
        services.getPermissions(user).checkPrivilege(table, Privilege.WRITE);
        return FirstAttempt.findAttempt(services, catalog, table, key)
                .filter(FirstAttempt::hasChangedColumnNames)
                .map(FirstAttempt::target)
                .filter(first -> key == null
                        || !UniqueKeys.isUnique(key)
                        || catalog.listReplacedColumns(first).isEmpty())
                .orElse(table);
    }

    private static InputFormat getFormat(Headers headers) {
        String encoding = headers.getFirst("Content-Encoding");
        if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
            throw toUnsupportedType("Content-Encoding \"" + encoding + "\" is not supported");
        }
        String contentType = headers.getFirst("Content-Type");
        return InputFormat.forContentType(contentType)
                .orElseThrow(
                        () -> toUnsupportedType(
                                "Content-Type \"" + contentType
                                        + "\" is not supported; use application/x-ndjson, text/csv or application/vnd.apache.arrow.stream"));
    }

    private static HttpFailure toUnsupportedType(String message) {
        return new HttpFailure(HttpURLConnection.HTTP_UNSUPPORTED_TYPE, SqlState.FEATURE_NOT_SUPPORTED, message);
    }
}
