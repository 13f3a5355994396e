package com.sonmar.archive;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** The format of offsets files and import ledgers: a record's components and a {@code version}, as a JSON object. */
final class JsonFiles {
    private static final ObjectMapper MAPPER =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    private static final String VERSION_FIELD = "version";
    private static final int VERSION = 1;

    private JsonFiles() {}

    static void write(ObjectStore store, String location, Record content) {
        ObjectNode json = MAPPER.createObjectNode().put(VERSION_FIELD, VERSION);
        json.setAll(MAPPER.<ObjectNode>valueToTree(content));
        store.write(location, EmbeddedChecksum.JSON.addChecksum(json.toString().getBytes(StandardCharsets.UTF_8)));
    }

    static <T extends Record> T read(ObjectStore store, String location, Class<T> type) {
        try {
            JsonNode json = MAPPER.readTree(EmbeddedChecksum.JSON.verifyChecksum(location, store.read(location)));
            if (json.path(VERSION_FIELD).asInt() != VERSION) {
                throw SqlState.DATA_CORRUPTED.toException(
                        "%s has format version %s, but %d was expected", location, json.get(VERSION_FIELD), VERSION);
            }
            return MAPPER.treeToValue(json, type);
        } catch (IOException e) {
            throw new SonmarException(SqlState.DATA_CORRUPTED, location + " is malformed: " + e.getMessage(), e);
        }
    }
}
