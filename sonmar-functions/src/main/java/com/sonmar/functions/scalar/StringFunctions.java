package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.BOOLEAN;
import static com.sonmar.common.type.DataType.BYTEA;
import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.TEXT;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.sonmar.common.batch.GrowthLimit;
import com.sonmar.common.batch.VectorTooLargeException;
import com.sonmar.common.batch.WideValues;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.format.Utf8;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.functions.scalar.ScalarFunction.Signature;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import java.util.List;

/** String functions. Positions count characters from 1, and letter case follows the C locale. */
final class StringFunctions {
    private static final long MAX_RESULT_LENGTH = 1 << 26;

    private StringFunctions() {}

    static void register(FunctionRegistry registry) {
        for (DataType type : List.of(TEXT, BYTEA)) {
            registry.define("||")
                    .withParameters(type, type)
                    .withResult(type)
                    .withTraits(Trait.NEVER_FAILS)
                    .implementBoxed(StringFunctions::concatenate);
            registry.define("octet_length")
                    .withParameters(type)
                    .withResult(INTEGER)
                    .implement(_ -> Kernels.mapBytesToLongs((_, start, end) -> end - start));
            registry.define("md5")
                    .withParameters(type)
                    .withResult(TEXT)
                    .implementBoxed(
                            row -> Hashing.md5().hashBytes(row.getBytes(0)).toString());
        }
        registry.define("||")
                .withTypeRule(types -> types.size() == 2
                                && types.stream().noneMatch(type -> type.kind() == TypeKind.ARRAY)
                                && types.stream()
                                        .anyMatch(type ->
                                                TypeCoercion.canCast(type, TEXT, Expression.CastContext.IMPLICIT))
                        ? new Signature(List.of(TEXT, TEXT), TEXT)
                        : null)
                .implementBoxed(StringFunctions::concatenate);
        registry.define("length", "char_length", "character_length")
                .withParameters(TEXT)
                .withResult(INTEGER)
                .withTraits(Trait.NEVER_FAILS)
                .implement(_ -> Kernels.mapBytesToLongs(Utf8::countCharacters));
        registry.define("length")
                .withParameters(BYTEA)
                .withResult(INTEGER)
                .implement(_ -> Kernels.mapBytesToLongs((_, start, end) -> end - start));
        define(registry, "lower", TEXT, row -> Ascii.toLowerCase(row.getText(0)), TEXT);
        define(registry, "upper", TEXT, row -> Ascii.toUpperCase(row.getText(0)), TEXT);
        define(
                registry,
                "reverse",
                TEXT,
                row -> new StringBuilder(row.getText(0)).reverse().toString(),
                TEXT);
        define(registry, "starts_with", BOOLEAN, row -> row.getText(0).startsWith(row.getText(1)), TEXT, TEXT);
        define(
                registry,
                "replace",
                TEXT,
                row -> replaceAll(row.getText(0), row.getText(1), row.getText(2)),
                TEXT,
                TEXT,
                TEXT);
        registry.define("position", "strpos")
                .withParameters(TEXT, TEXT)
                .withResult(INTEGER)
                .withTraits(Trait.NEVER_FAILS)
                .implementBoxed(row -> {
                    int index = row.getText(0).indexOf(row.getText(1));
                    return index < 0 ? 0 : row.getText(0).codePointCount(0, index) + 1;
                });
        registry.define("split_part")
                .withParameters(TEXT, TEXT, INTEGER)
                .withResult(TEXT)
                .implementBoxed(StringFunctions::getField);
        registry.define("repeat")
                .withParameters(TEXT, INTEGER)
                .withResult(TEXT)
                .implementBoxed(row -> repeat(row.getText(0), row.getLong(1)));
        for (DataType[] types : List.of(new DataType[] {TEXT}, new DataType[] {TEXT, TEXT})) {
            define(registry, "ltrim", TEXT, row -> trimStart(row.getText(0), row), types);
            define(registry, "rtrim", TEXT, row -> trimEnd(row.getText(0), row), types);
            define(registry, "btrim", TEXT, row -> trimEnd(trimStart(row.getText(0), row), row), types);
        }
        for (DataType[] types : List.of(new DataType[] {TEXT, INTEGER}, new DataType[] {TEXT, INTEGER, TEXT})) {
            registry.define("lpad")
                    .withParameters(types)
                    .withResult(TEXT)
                    .implementBoxed(row -> getPadding(row) + getPrefix(row.getText(0), row.getLong(1)));
            registry.define("rpad")
                    .withParameters(types)
                    .withResult(TEXT)
                    .implementBoxed(row -> getPrefix(row.getText(0), row.getLong(1)) + getPadding(row));
        }
        registerSubstrings(registry);
    }

    private static void registerSubstrings(FunctionRegistry registry) {
        for (DataType[] types : List.of(new DataType[] {TEXT, INTEGER}, new DataType[] {TEXT, INTEGER, INTEGER})) {
            registry.define("substring", "substr")
                    .withParameters(types)
                    .withResult(TEXT)
                    .implement(_ -> Kernels.mapBytes(TEXT, (data, start, end, row, output) -> {
                        long length = row.getArgumentCount() > 2 ? row.getLong(2) : Long.MAX_VALUE / 2;
                        if (length < 0) {
                            throw SqlState.SUBSTRING_ERROR.toException("negative substring length not allowed");
                        }
                        output.appendBytes(
                                data,
                                Utf8.skipCharacters(data, start, end, row.getLong(1) - 1),
                                Utf8.skipCharacters(data, start, end, row.getLong(1) - 1 + length));
                    }));
        }
        registry.define("left")
                .withParameters(TEXT, INTEGER)
                .withResult(TEXT)
                .withTraits(Trait.NEVER_FAILS)
                .implement(_ -> Kernels.mapBytes(
                        TEXT,
                        (data, start, end, row, output) -> output.appendBytes(
                                data,
                                start,
                                Utf8.skipCharacters(
                                        data,
                                        start,
                                        end,
                                        row.getLong(1)
                                                + (row.getLong(1) < 0 ? Utf8.countCharacters(data, start, end) : 0)))));
        // PostgreSQL negates the count in 32 bits, so the lowest integer skips no character.
        registry.define("right")
                .withParameters(TEXT, INTEGER)
                .withResult(TEXT)
                .withTraits(Trait.NEVER_FAILS)
                .implement(_ -> Kernels.mapBytes(
                        TEXT,
                        (data, start, end, row, output) -> output.appendBytes(
                                data,
                                Utf8.skipCharacters(
                                        data,
                                        start,
                                        end,
                                        (row.getLong(1) < 0 ? 0 : Utf8.countCharacters(data, start, end))
                                                - (int) row.getLong(1)),
                                end)));
    }

    private static void define(
            FunctionRegistry registry,
            String name,
            DataType result,
            Kernels.RowFunction function,
            DataType... parameters) {
        registry.define(name)
                .withParameters(parameters)
                .withResult(result)
                .withTraits(Trait.NEVER_FAILS)
                .implementBoxed(function);
    }

    private static ByteString concatenate(Row row) {
        return new ByteString(Bytes.concat(row.getBytes(0), row.getBytes(1)));
    }

    private static String getField(Row row) {
        if (row.getLong(2) == 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException("field position must not be zero");
        }
        Iterable<String> fields = row.getText(1).isEmpty()
                ? List.of(row.getText(0))
                : Splitter.on(row.getText(1)).split(row.getText(0));
        long index = row.getLong(2) + (row.getLong(2) < 0 ? Iterables.size(fields) : -1);
        return index < 0 ? "" : Iterables.get(fields, (int) index, "");
    }

    private static String trimStart(String text, Row row) {
        String characters = row.getArgumentCount() > 1 ? row.getText(1) : " ";
        int start = 0;
        while (start < text.length() && characters.indexOf(text.codePointAt(start)) >= 0) {
            start = text.offsetByCodePoints(start, 1);
        }
        return text.substring(start);
    }

    private static String trimEnd(String text, Row row) {
        return new StringBuilder(trimStart(new StringBuilder(text).reverse().toString(), row))
                .reverse()
                .toString();
    }

    private static String getPadding(Row row) {
        String fill = row.getArgumentCount() > 2 ? row.getText(2) : " ";
        long length = row.getLong(1) - row.getText(0).codePoints().count();
        return fill.isEmpty()
                ? ""
                : getPrefix(repeat(fill, Math.ceilDiv(length, fill.codePoints().count())), length);
    }

    static String getPrefix(String text, long characterCount) {
        return text.substring(
                0, text.offsetByCodePoints(0, Math.clamp(characterCount, 0, text.codePointCount(0, text.length()))));
    }

    private static String replaceAll(String text, String target, String replacement) {
        StringBuilder result = new StringBuilder();
        int start = 0;
        for (int index = target.isEmpty() ? -1 : text.indexOf(target);
                index >= 0;
                index = text.indexOf(target, start)) {
            result.append(text, start, index).append(replacement);
            start = index + target.length();
            checkAddedLength(result.length() - start);
        }
        return start == 0 ? text : result.append(text, start, text.length()).toString();
    }

    static String repeat(String text, long count) {
        checkAddedLength(text.length() * count);
        return text.repeat((int) Math.max(count, 0));
    }

    /** Call it before adding {@code length} characters to the arguments' own. */
    static void checkAddedLength(long length) {
        if (length > MAX_RESULT_LENGTH) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "requested length %d exceeds the limit of %d", length, MAX_RESULT_LENGTH);
        }
        if (length > GrowthLimit.MAX_GROWTH_BYTES) {
            throw new VectorTooLargeException();
        }
        WideValues.reportGrowth(length, 1, List.of());
    }
}
