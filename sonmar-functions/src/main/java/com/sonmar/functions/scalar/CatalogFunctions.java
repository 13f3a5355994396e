package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.NUMERIC;
import static com.sonmar.common.type.DataType.OID;
import static com.sonmar.common.type.DataType.TEXT;

import com.google.common.base.Enums;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The primitives of the system information functions, which the binder defines in SQL. */
final class CatalogFunctions {
    private static final List<String> SIZE_UNITS = List.of("bytes", "kB", "MB", "GB", "TB", "PB");
    private static final BigDecimal MAX_SIZE_IN_UNIT = BigDecimal.valueOf(10 * 1024 - 1);

    private CatalogFunctions() {}

    static void register(FunctionRegistry registry) {
        // The array holds the sorted keys of a map, and then their values.
        registry.defineBoxed("map lookup", List.of(TEXT, DataType.ofArray(TEXT)), TEXT, row -> {
            List<?> map = row.getList(1);
            int index = Collections.binarySearch(map.subList(0, map.size() / 2), row.getObject(0), Value::compare);
            return index < 0 ? null : map.get(map.size() / 2 + index);
        });
        registry.defineBoxed("raise error", List.of(TEXT, TEXT), TEXT, CatalogFunctions::raiseError);
        registry.define("deferred error")
                .withParameters(TEXT, TEXT)
                .withResult(TEXT)
                .withTraits(Trait.VOLATILE)
                .implementBoxed(CatalogFunctions::raiseError);
        registry.defineBoxed(
                "parse_ident",
                List.of(TEXT),
                DataType.ofArray(TEXT),
                row -> ArrayFunctions.toTextArray(Identifiers.parseQualifiedName(row.getText(0)).stream(), row));
        registry.define("format_type")
                .withParameters(OID, INTEGER)
                .withResult(TEXT)
                .withTraits(Trait.ACCEPTS_NULL, Trait.NEVER_FAILS)
                .implementBoxed(CatalogFunctions::formatType);
        registry.defineBoxed("pg_size_pretty", List.of(NUMERIC), TEXT, row -> formatSize(row.getDecimal(0)));
        // Each result row is a pair of an element and its index.
        registry.defineBoxed(
                "information_schema._pg_expandarray rows",
                List.of(DataType.ofArray(INTEGER)),
                DataType.ofArray(DataType.ofArray(INTEGER)),
                row -> IntStream.range(0, row.getList(0).size())
                        .mapToObj(index -> Arrays.asList(row.getList(0).get(index), index + 1L))
                        .toList());
    }

    private static @Nullable String formatType(Row row) {
        if (row.findObject(0) == null) {
            return null;
        }
        DataType type = TypeOids.findType(row.getInt(0));
        if (type == null || row.getInt(0) == 0) {
            return type == null ? "???" : "-";
        }
        int modifier = row.findObject(1) == null ? -1 : row.getInt(1);
        if (row.getInt(0) == TypeOids.getOid(TypeOids.NAME)) {
            return "name";
        }
        DataType element = Objects.requireNonNullElse(type.elementType(), type);
        return formatModifier(element, modifier) + (type.elementType() == null ? "" : "[]");
    }

    /** Prints the modifier without checking that it is valid for {@code type}. */
    private static String formatModifier(DataType type, int modifier) {
        String name = type.toString();
        int bits = modifier - TypeOids.MODIFIER_OFFSET;
        return modifier < 0
                ? name
                : switch (type.kind()) {
                    case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE -> name;
                    // The scale is a signed field of 11 bits.
                    case NUMERIC ->
                        bits < 0 ? name : name + "(" + (bits >>> Short.SIZE) + "," + (bits << 21 >> 21) + ")";
                    case VARCHAR -> bits <= 0 ? name : name + "(" + bits + ")";
                    default -> name.replaceFirst("^\\w+", "$0(" + modifier + ")");
                };
    }

    private static String formatSize(BigDecimal byteCount) {
        BigDecimal size = byteCount;
        int unit = 0;
        while (size.abs().compareTo(MAX_SIZE_IN_UNIT) > 0 && unit < SIZE_UNITS.size() - 1) {
            unit++;
            size = byteCount.divide(BigDecimal.valueOf(1L << (10 * unit)), 0, RoundingMode.HALF_UP);
        }
        return size.toPlainString() + " " + SIZE_UNITS.get(unit);
    }

    private static Object raiseError(Row row) {
        throw Enums.getIfPresent(SqlState.class, row.getText(0))
                .or(SqlState.INVALID_PARAMETER_VALUE)
                .toException("%s", row.getText(1));
    }
}
