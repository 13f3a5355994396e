package com.sonmar.gateway.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.TextFormat;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * Writes SQL values as JSON. Timestamps of both types are RFC 3339 in UTC. Numerics, and all else that JSON has no
 * exact form for, are strings in PostgreSQL's text format.
 */
final class JsonValueWriter {
    private final JsonGenerator json;
    private final TextFormat textFormat = new TextFormat("UTC");

    JsonValueWriter(JsonGenerator json) {
        this.json = json;
    }

    void writeValue(DataType type, Vector vector, int row) throws IOException {
        if (vector.isNull(row)) {
            json.writeNull();
            return;
        }
        switch (type.kind()) {
            case BOOLEAN -> json.writeBoolean(getLong(vector, row) != 0);
            case SMALLINT, INTEGER, BIGINT, OID -> json.writeNumber(getLong(vector, row));
            // Jackson quotes NaN and the infinities.
            case REAL -> json.writeNumber((float) ((DoubleVector) vector).values()[row]);
            case DOUBLE -> json.writeNumber(((DoubleVector) vector).values()[row]);
            case TIMESTAMP, TIMESTAMPTZ ->
                json.writeString(Instant.EPOCH
                        .plus(getLong(vector, row), ChronoUnit.MICROS)
                        .toString());
            case JSON, JSONB -> json.writeRawValue(textFormat.format(type, vector, row));
            case ARRAY ->
                writeArray(requireNonNull(type.elementType()), (List<?>) ((ObjectVector) vector).values()[row]);
            default -> json.writeString(textFormat.format(type, vector, row));
        }
    }

    private void writeArray(DataType elementType, List<?> elements) throws IOException {
        VectorBuilder builder = new VectorBuilder(elementType, elements.size());
        elements.forEach(builder::appendObject);
        Vector vector = builder.build();
        json.writeStartArray();
        for (int index = 0; index < vector.size(); index++) {
            writeValue(elementType, vector, index);
        }
        json.writeEndArray();
    }

    private static long getLong(Vector vector, int row) {
        return ((LongVector) vector).values()[row];
    }
}
