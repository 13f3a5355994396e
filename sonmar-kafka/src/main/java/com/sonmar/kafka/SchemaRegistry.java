package com.sonmar.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.kafka.client.ClientSecrets;
import com.sonmar.kafka.client.HttpFetcher;
import com.sonmar.kafka.client.SourceOptions;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The schemas of Avro records in Confluent's framing: a zero byte, the schema's ID in four bytes, and the datum. One thread uses it. */
final class SchemaRegistry {
    static final int HEADER_BYTES = 5;

    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final long MAX_CACHED_CHARACTERS = 8 << 20;
    private static final int SCHEMA_NOT_FOUND_CODE = 40_403;
    private static final JsonMapper JSON = new JsonMapper();

    private final String url;
    private final Supplier<Optional<String>> authorization;

    /** A schema never changes. */
    private final Map<Integer, Supplier<Schema>> schemasById = new HashMap<>();

    private long cachedCharacterCount;

    SchemaRegistry(String url, SourceOptions options, ClientSecrets secrets) {
        this.url = CharMatcher.is('/').trimTrailingFrom(url);
        authorization = () -> options.findValue("schema_registry_authorization").map(secrets::resolveValue);
    }

    /** Returns null if {@code value} lacks the framing. */
    static @Nullable Integer findSchemaId(byte @Nullable [] value) {
        return value == null || value.length < HEADER_BYTES || value[0] != 0
                ? null
                : ByteBuffer.wrap(value).getInt(1);
    }

    /**
     * Returns the schemas of {@code records} by ID, without those that do not exist. It throws if the registry cannot tell. The supplier of
     * an unusable schema throws the reason for rejecting its records. Any thread may use the result.
     */
    Map<Integer, Supplier<Schema>> loadSchemas(List<ConsumerRecord<byte[], byte[]>> records) {
        if (cachedCharacterCount > MAX_CACHED_CHARACTERS) {
            schemasById.clear();
            cachedCharacterCount = 0;
        }
        return records.stream()
                .map(record -> findSchemaId(record.value()))
                .filter(Objects::nonNull)
                .distinct()
                .filter(id -> schemasById.computeIfAbsent(id, this::fetchSchema) != null)
                .collect(ImmutableMap.toImmutableMap(id -> id, id -> Objects.requireNonNull(schemasById.get(id))));
    }

    private @Nullable Supplier<Schema> fetchSchema(int id) {
        if (id < 0) {
            return null;
        }
        HttpResponse<byte[]> response = sendRequest(id);
        try {
            JsonNode reply = response.statusCode() == 200 || response.statusCode() == 404
                    ? JSON.readTree(response.body())
                    : MissingNode.getInstance();
            if (reply.path("error_code").asInt() == SCHEMA_NOT_FOUND_CODE) {
                return null;
            }
            if (!reply.path("schema").isTextual()) {
                throw createError(id, "HTTP status " + response.statusCode() + " without a schema");
            }
            String text = reply.path("schema").asText();
            cachedCharacterCount += text.length();
            if (!reply.path("schemaType").asText("AVRO").equals("AVRO")
                    || !reply.path("references").isEmpty()) {
                return createUnusableSchema(id, "only Avro schemas without references are supported");
            }
            return parseSchema(id, text);
        } catch (IOException e) {
            throw createError(id, "the reply is not valid JSON");
        }
    }

    /** Names do not affect the encoding, and registries accept some that Avro's specification forbids. */
    private static Supplier<Schema> parseSchema(int id, String text) {
        try {
            Schema schema = new Schema.Parser(NameValidator.NO_VALIDATION)
                    .setValidateDefaults(false)
                    .parse(text);
            return () -> schema;
        } catch (RuntimeException e) {
            // The parser reports some invalid schemas with NullPointerException or IllegalArgumentException.
            return createUnusableSchema(id, String.valueOf(e.getMessage()));
        }
    }

    private static Supplier<Schema> createUnusableSchema(int id, String reason) {
        return () -> {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("cannot use schema %d: %s", id, reason);
        };
    }

    private HttpResponse<byte[]> sendRequest(int id) {
        try {
            return HttpFetcher.fetchResponse(
                    url + "/schemas/ids/" + id, authorization.get().orElse(null), TIMEOUT);
        } catch (IOException e) {
            throw createError(id, String.valueOf(e.getMessage()));
        }
    }

    private SonmarException createError(int id, String reason) {
        return SqlState.IO_ERROR.toException("cannot read schema %d from %s: %s", id, url, reason);
    }
}
