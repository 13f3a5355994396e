package com.sonmar.gateway.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.error.AfterCommit;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.gateway.security.User;
import com.sonmar.gateway.session.GatewaySession;
import com.sonmar.gateway.session.SessionServices;
import com.sonmar.pgwire.MessageMemory;
import com.sonmar.pgwire.ReadDetector;
import com.sonmar.pgwire.ResultColumn;
import com.sonmar.pgwire.StallWatchdog;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.Statement;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/query}: one statement in a session of its own. The result is buffered, so that status 200 means that it is whole. */
record QueryEndpoint(SessionServices services, HttpApi.Limits limits) {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** @param tag null for a result set */
    private record Outcome(@Nullable String tag, boolean isChange, boolean isDuplicate) {}

    private record RowOutput(JsonGenerator json, ResultBuffer buffer, RequestTimeout timeout) {}

    /** The reply is valid until {@code resultBudget} is closed. */
    HttpReply runQuery(User user, HttpExchange exchange, MemoryBudget resultBudget) throws IOException {
        String length = exchange.getRequestHeaders().getFirst("Content-Length");
        // A chunked body's length is unknown until it has been read.
        byte[] prefix = exchange.getRequestBody().readNBytes(MessageMemory.MAX_UNRESERVED_BYTES + 1);
        long maxBodyBytes = prefix.length <= MessageMemory.MAX_UNRESERVED_BYTES
                ? prefix.length
                : Math.min(limits.maxRequestBytes(), length == null ? Long.MAX_VALUE : Long.parseLong(length));
        try (var _ = MessageMemory.reserveForMessage(maxBodyBytes, () -> ReadDetector.isReadJson(prefix))) {
            JsonNode request = readRequest(prefix, exchange.getRequestBody());
            return runRequest(user, exchange, request, new ResultBuffer(resultBudget));
        }
    }

    private HttpReply runRequest(User user, HttpExchange exchange, JsonNode request, ResultBuffer output)
            throws IOException {
        String sql = getText(request, "sql");
        String cut = request.hasNonNull("cut") ? getText(request, "cut") : "";
        String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
        Map<String, String> settings = Maps.filterValues(
                Map.of("sonmar.cut", cut, "sonmar.idempotency_key", Objects.requireNonNullElse(key, "")),
                value -> !value.isEmpty());
        boolean isCommitted = false;
        try (var _ = services.sessions().trackHttpStatement(user, exchange.getRemoteAddress(), sql);
                GatewaySession session = new GatewaySession(services, user, settings, new RequestClient());
                JsonGenerator json = MAPPER.createGenerator(output);
                RequestTimeout timeout = new RequestTimeout(session.getStatementTimeout())) {
            session.startLogEntry(sql);
            Outcome outcome;
            try {
                session.reserveStatementMemory(sql);
                Statement statement = RequestStatements.parseStatement(sql, cut);
                KeyedCommand command = key != null && RequestStatements.isKeyedCommand(statement, key)
                        ? new KeyedCommand(services, user, key, sql)
                        : null;
                if (command != null) {
                    session.clearIdempotencyKey();
                }
                json.writeStartObject();
                RowOutput rowOutput = new RowOutput(json, output, timeout);
                if (command != null && command.recordStart().orElse(null) instanceof String earlierTag) {
                    writeRows(List.of(), BatchStream.of(List.of()), rowOutput);
                    outcome = new Outcome(earlierTag, true, true);
                } else {
                    outcome =
                            completeStatement(session, executeStatement(session, statement, sql, exchange), rowOutput);
                    if (command != null) {
                        command.recordTag(requireNonNull(outcome.tag()));
                    }
                }
            } catch (SonmarException e) {
                SonmarException error = timeout.explainError(e);
                session.logFailure(error);
                throw error;
            }
            isCommitted = outcome.isChange();
            if (outcome.tag() != null) {
                json.writeStringField("tag", outcome.tag());
            }
            if (outcome.isDuplicate()) {
                json.writeBooleanField("duplicate", true);
            }
            json.writeStringField("cut", session.getLastCutToken());
            json.writePOJOField("tables", session.listLastScannedTables());
            json.writeEndObject();
        } catch (RuntimeException e) {
            throw isCommitted ? AfterCommit.toError(e) : e;
        }
        return output.toReply();
    }

    /** The commit comes last, since a result that is too large must leave nothing written. */
    private Outcome completeStatement(GatewaySession session, StatementResult result, RowOutput output)
            throws IOException {
        switch (result) {
            case StatementResult.Rows rows -> {
                writeRows(rows.columns(), rows.batches(), output);
                if (rows.isChange()) {
                    session.reportWriteGroup();
                    session.commitWriteGroup();
                }
                return new Outcome(null, rows.isChange(), false);
            }
            case StatementResult.Completion completion -> {
                writeRows(List.of(), BatchStream.of(List.of()), output);
                String tag =
                        session.hasWriteGroup() ? session.commitWriteGroup().getFirst() : completion.tag();
                return new Outcome(tag, true, session.isLastCommitDuplicate());
            }
        }
    }

    /** Cancels a query whose client disconnects. A write goes on, since its client need not wait for the reply. */
    private static StatementResult executeStatement(
            GatewaySession session, Statement statement, String sql, HttpExchange exchange) {
        boolean isRead = statement instanceof DataStatement data && data.kind().isRead();
        try (var _ = isRead ? DisconnectWatcher.watchClient(exchange) : null) {
            return session.createStatement(statement, sql).execute(List.of());
        }
    }

    private JsonNode readRequest(byte[] prefix, InputStream body) throws IOException {
        byte[] bytes = prefix;
        if (prefix.length > MessageMemory.MAX_UNRESERVED_BYTES) {
            try (StallWatchdog watchdog = MessageMemory.watchMessage()) {
                bytes = Bytes.concat(
                        prefix, watchdog.readBytes(body, Math.max(0, limits.maxRequestBytes() + 1 - prefix.length)));
            }
        }
        if (bytes.length > limits.maxRequestBytes()) {
            throw new HttpFailure(
                    HttpURLConnection.HTTP_ENTITY_TOO_LARGE,
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the request body exceeds the limit of " + limits.maxRequestBytes() + " bytes");
        }
        JsonNode request;
        try {
            request = MAPPER.readTree(bytes);
        } catch (JsonProcessingException e) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.toException(
                    "the request body is not valid JSON: %s", e.getOriginalMessage());
        }
        request.fieldNames().forEachRemaining(name -> {
            if (!name.equals("sql") && !name.equals("cut")) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "unknown field \"%s\"; expected \"sql\" or \"cut\"", name);
            }
        });
        return request;
    }

    private static String getText(JsonNode request, String fieldName) {
        JsonNode field = request.path(fieldName);
        if (!field.isTextual()) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "the request body must be a JSON object whose field \"%s\" is a string", fieldName);
        }
        return field.textValue();
    }

    private void writeRows(List<ResultColumn> columns, BatchStream batches, RowOutput output) throws IOException {
        JsonGenerator json = output.json();
        try (batches) {
            json.writePOJOField(
                    "columns", columns.stream().map(ResultColumn::name).toList());
            json.writePOJOField(
                    "types",
                    columns.stream().map(column -> column.type().toString()).toList());
            json.writeArrayFieldStart("rows");
            JsonValueWriter values = new JsonValueWriter(json);
            for (Batch batch = batches.readNext(); batch != null; batch = batches.readNext()) {
                output.timeout().throwIfExpired();
                for (int row = 0; row < batch.rowCount(); row++) {
                    json.writeStartArray();
                    for (int column = 0; column < columns.size(); column++) {
                        values.writeValue(columns.get(column).type(), batch.getColumn(column), row);
                    }
                    json.writeEndArray();
                    if (output.buffer().getSizeInBytes() > limits.maxResultBytes()) {
                        throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                                "the result exceeds the limit of %d bytes; add a LIMIT or use the PostgreSQL protocol",
                                limits.maxResultBytes());
                    }
                }
            }
            json.writeEndArray();
        }
    }
}
