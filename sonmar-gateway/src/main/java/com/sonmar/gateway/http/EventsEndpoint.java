package com.sonmar.gateway.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.Privilege;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.gateway.security.User;
import com.sonmar.gateway.session.RoleSettings;
import com.sonmar.gateway.session.SessionServices;
import com.sonmar.ingest.CommitOutcome;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.metadata.Catalog;
import com.sun.net.httpserver.Headers;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.util.function.Consumer;

/** {@code POST /v1/tables/{table}/events}. */
record EventsEndpoint(SessionServices services) {
    /** A body of up to this size is kept until its commit if there is room, so that it can be decoded without a cut round first. */
    private static final int MAX_RETAINED_BYTES = 2 << 20;

    /** Returns the reply once the rows of {@code body} are committed. */
    ObjectNode writeEvents(User user, String tableName, Headers headers, InputStream body) {
        long startNanos = System.nanoTime();
        if (!headers.containsKey("Content-Length") && !headers.containsKey("Transfer-Encoding")) {
            // The HTTP server takes the end of the stream for the end of the headers, so this may be a truncated
            // request.
            throw new HttpFailure(
                    HttpURLConnection.HTTP_LENGTH_REQUIRED,
                    SqlState.PROTOCOL_VIOLATION,
                    "the request has neither Content-Length nor Transfer-Encoding");
        }
        ContentEncoding encoding = getEncoding(headers);
        InputFormat format = getFormat(headers);
        RoleSettings settings = new RoleSettings(services, user);
        String timeZone = format instanceof InputFormat.ArrowStream ? "UTC" : settings.getTimeZone();
        Upload upload = new Upload(
                user, tableName, encoding, format, new WriteOptions(timeZone, headers.getFirst("Idempotency-Key")));
        RequestTimeout timeout = new RequestTimeout(settings.getStatementTimeout());
        try (UploadMemory memory = new UploadMemory()) {
            InputStream input = timeout.guardBody(body);
            CommitOutcome outcome = headers.getFirst("Content-Length") instanceof String length
                            && Longs.tryParse(length) instanceof Long byteCount
                            && byteCount >= 0
                            && byteCount <= MAX_RETAINED_BYTES
                            && memory.tryReserveBody(byteCount)
                    ? writeAtCachedCatalog(upload, new BufferedInputStream(input, byteCount.intValue() + 1))
                    : writeBody(upload, input, readFreshCatalog(), _ -> {});
            long rowCount = outcome.rowCounts().getFirst();
            services.metrics().recordWrite(startNanos, rowCount);
            ObjectNode reply = JsonNodeFactory.instance.objectNode().put("rows", rowCount);
            return outcome.isDuplicate() ? reply.put("duplicate", true) : reply;
        } catch (SonmarException e) {
            throw switch (e.getState()) {
                case UNDEFINED_TABLE -> new HttpFailure(HttpURLConnection.HTTP_NOT_FOUND, e.getState(), e.getMessage());
                case OBJECT_NOT_IN_PREREQUISITE_STATE ->
                    new HttpFailure(HttpURLConnection.HTTP_CONFLICT, e.getState(), e.getMessage());
                case PROGRAM_LIMIT_EXCEEDED ->
                    new HttpFailure(HttpURLConnection.HTTP_ENTITY_TOO_LARGE, e.getState(), e.getMessage());
                default -> timeout.explainError(e);
            };
        } finally {
            timeout.close();
        }
    }

    private record Upload(
            User user, String tableName, ContentEncoding encoding, InputFormat format, WriteOptions options) {}

    /**
     * The commit shard refuses a commit whose catalog is stale. Any other result of a stale catalog, which is an error or an empty
     * write, needs a fresh cut to confirm it. If there was DDL, the body is decoded again.
     */
    private CommitOutcome writeAtCachedCatalog(Upload upload, BufferedInputStream body) {
        body.mark(MAX_RETAINED_BYTES + 1);
        Catalog cached = services.cutResolver().getCatalog();
        Catalog fresh;
        try {
            CommitOutcome outcome = writeBody(upload, body, cached, catalog -> {
                if (catalog.getContentVersion() != cached.getContentVersion()
                        && !findWritableTable(upload, catalog).equals(findWritableTable(upload, cached))) {
                    throw SqlState.SERIALIZATION_FAILURE.toException(
                            "relation \"%s\" was changed before the write was applied", upload.tableName());
                }
            });
            if (outcome.rowCounts().getFirst() == 0 && upload.options().idempotencyKey() == null) {
                findWritableTable(upload, readFreshCatalog());
            }
            return outcome;
        } catch (SonmarException e) {
            // Class 5 reports the state of the cluster.
            if (e.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN
                    || e.getState().getCode().startsWith("5")) {
                throw e;
            }
            fresh = readFreshCatalog();
            if (fresh.getContentVersion() == cached.getContentVersion()) {
                throw e;
            }
        }
        try {
            body.reset();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return writeBody(upload, body, fresh, _ -> {});
    }

    private CommitOutcome writeBody(Upload upload, InputStream body, Catalog catalog, Consumer<Catalog> catalogCheck) {
        try (WriteTransaction transaction = services.writeService().beginTransaction()) {
            try (InputStream input = upload.encoding().decodeBody(body)) {
                transaction.add(
                        new WriteCommand.Load(findWritableTable(upload, catalog), upload.format(), input),
                        upload.options());
            }
            transaction.addCatalogCheck(catalogCheck);
            return transaction.commit(0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Catalog readFreshCatalog() {
        try (PinnedCut cut = services.cutResolver().resolveFreshCut()) {
            return cut.getCatalog();
        }
    }

    private TableDefinition findWritableTable(Upload upload, Catalog catalog) {
        if (catalog.getSchemaOf(upload.tableName()).isTemporary()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "cannot access the temporary table \"%s\" of a SQL session", upload.tableName());
        }
        TableDefinition table = catalog.getTable(upload.tableName()).definition();
        RoleSettings settings = new RoleSettings(services, upload.user());
        services.getPermissions(settings.getUser()).checkPrivilege(table, Privilege.WRITE);
        settings.checkWritable("an upload");
        return table;
    }

    private static ContentEncoding getEncoding(Headers headers) {
        String encoding = headers.getFirst("Content-Encoding");
        return ContentEncoding.parseHeader(encoding)
                .orElseThrow(
                        () -> toUnsupportedType("Content-Encoding \"" + encoding + "\" is not supported; use gzip"));
    }

    private static InputFormat getFormat(Headers headers) {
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
