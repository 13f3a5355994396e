package com.sonmar.pgwire;

import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.BinaryFormat;
import com.sonmar.functions.format.ExponentLimit;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.pgwire.PreparedStatements.Prepared;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Converts the parameter types of Parse messages and the values of Bind messages. */
final class BindParameters {
    private static final int UNSPECIFIED_OID = 0;

    /** The heap for parsing one-character elements, for each byte of an array's text. */
    private static final int HEAP_BYTES_PER_ARRAY_BYTE = 64;

    /** Its holders wait for nothing else. */
    private static final MemoryAccount ARRAY_ACCOUNT = MemoryTree.PROCESS.getAccount(MemoryUse.ARRAY_PARAMETERS);

    private BindParameters() {}

    static DataType getDeclaredType(int oid) {
        DataType type = oid == UNSPECIFIED_OID ? DataType.UNKNOWN : TypeOids.findType(oid);
        if (type == null) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "the parameter type with OID %s is not supported", Integer.toUnsignedString(oid));
        }
        return type;
    }

    /** Returns the OIDs to describe. pgjdbc rejects a change of one that it declared, even to an equivalent type. */
    static List<Integer> resolveOids(List<Integer> declaredOids, List<DataType> types) {
        return IntStream.range(0, types.size())
                .mapToObj(index -> index < declaredOids.size()
                                && getDeclaredType(declaredOids.get(index)).kind() != TypeKind.UNKNOWN
                        ? declaredOids.get(index)
                        : TypeOids.getOid(types.get(index)))
                .toList();
    }

    /** Returns the statement of {@link SessionStatement#findRetry}, unless a binary value is encoded for another type than it has there. */
    static Prepared resolveRetry(Prepared prepared, Formats formats) {
        if (prepared.statement() == null
                || !(prepared.statement().findRetry() instanceof SessionStatement.Retry retry)) {
            return prepared;
        }
        List<DataType> types = prepared.description().parameterTypes();
        formats.requireValueCount(types.size(), "parameters");
        if (IntStream.range(0, types.size())
                .anyMatch(index -> formats.isBinary(index)
                        && !types.get(index).equals(retry.parameterTypes().get(index)))) {
            return prepared;
        }
        return new Prepared(
                prepared.sql(),
                retry.statement(),
                new SessionStatement.Description(
                        retry.parameterTypes(), prepared.description().columns()),
                prepared.parameterOids());
    }

    /** Reads the values, which follow their {@code formats}. */
    static List<Value> readValues(MessageBody body, Formats formats, List<DataType> types, String timeZone) {
        int valueCount = body.readUnsignedShort();
        formats.requireValueCount(valueCount, "parameters");
        if (valueCount != types.size()) {
            throw SqlState.PROTOCOL_VIOLATION.toException(
                    "bind message supplies %d parameters, but the prepared statement requires %d",
                    valueCount, types.size());
        }
        TextFormat textFormat = new TextFormat(timeZone);
        List<Value> values = new ArrayList<>(valueCount);
        ExponentLimit exponents = new ExponentLimit();
        for (int index = 0; index < valueCount; index++) {
            DataType type = types.get(index);
            int length = body.readInt();
            if (length == -1) {
                values.add(Value.ofNull(type));
                continue;
            }
            byte[] bytes = body.readBytes(length);
            boolean isLargeArray = type.elementType() != null && length > MessageMemory.MAX_UNRESERVED_BYTES;
            try (var _ = isLargeArray ? ARRAY_ACCOUNT.reserveBytes((long) HEAP_BYTES_PER_ARRAY_BYTE * length) : null) {
                values.add(
                        formats.isBinary(index) ? BinaryFormat.parse(type, bytes) : parseText(textFormat, type, bytes));
                exponents.addValue(values.getLast().object(), length);
            } catch (SonmarException e) {
                throw new SonmarException(e.getState(), e.getMessage() + " (parameter $" + (index + 1) + ")", e);
            }
        }
        return values;
    }

    private static Value parseText(TextFormat textFormat, DataType type, byte[] bytes) {
        VectorBuilder builder = new VectorBuilder(type, 1);
        textFormat.parse(type, bytes, 0, bytes.length, builder);
        return new Value(type, builder.build().getObject(0));
    }
}
