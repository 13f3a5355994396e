package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.TEXT;

import com.google.common.base.Strings;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.functions.numeric.NumberTemplate;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.scalar.ScalarFunction.Signature;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import com.sonmar.functions.scalar.ScalarFunction.TypeRule;
import com.sonmar.functions.time.DateTemplate;
import com.sonmar.functions.time.SqlTimeZone;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions that convert values of any type to text, and that format or parse timestamps by a template. */
final class FormattingFunctions {
    private static final Pattern SPECIFIER = Pattern.compile("%(?:(\\d{1,6})\\$)?(-?)(\\d{0,6})(.?)", Pattern.DOTALL);

    /** A compiled template takes about 80 bytes for each character. */
    private static final int MAX_TEMPLATE_LENGTH = 4096;

    private FormattingFunctions() {}

    static void register(FunctionRegistry registry) {
        defineVariadic(registry, "concat", (texts, limit) -> limit.joinTexts(texts.stream(), ""));
        defineVariadic(
                registry,
                "concat_ws",
                (texts, limit) -> texts.getFirst() instanceof String separator
                        ? limit.joinTexts(texts.stream().skip(1), separator)
                        : null);
        defineVariadic(
                registry,
                "format",
                (texts, limit) -> texts.getFirst() instanceof String template ? format(template, texts, limit) : null);
        registry.define("quote_ident")
                .withParameters(TEXT)
                .withResult(TEXT)
                .implementBoxed(row -> Identifiers.quoteIdentifier(row.getText(0)));
        TypeRule acceptOneAsText = types -> types.size() == 1 ? new Signature(List.of(TEXT), TEXT) : null;
        registry.define("quote_literal")
                .withTypeRule(acceptOneAsText)
                .implementBoxed(row -> quoteLiteral(row.getText(0)));
        registry.define("quote_nullable")
                .withTypeRule(acceptOneAsText)
                .withTraits(Trait.ACCEPTS_NULL)
                .implementBoxed(row -> convertArgument("L", Objects.toString(row.findObject(0), null)));
        for (String name : List.of("num_nulls", "num_nonnulls")) {
            registry.define(name)
                    .withTypeRule(types -> types.isEmpty() ? null : acceptAnyTypes(types, DataType.INTEGER))
                    .withTraits(Trait.ACCEPTS_NULL, Trait.NEVER_FAILS)
                    .implementBoxed(row -> IntStream.range(0, row.getArgumentCount())
                            .filter(i -> (row.findObject(i) == null) == name.equals("num_nulls"))
                            .count());
        }
        registerNumberTemplates(registry);
        for (DataType type : List.of(DataType.TIMESTAMP, DataType.TIMESTAMPTZ)) {
            registry.define("to_char")
                    .withParameters(type, TEXT)
                    .withResult(TEXT)
                    .withTraits(DateArithmeticFunctions.getTraits(type))
                    .implement(site -> Kernels.specializeOn(site, 1, text -> {
                        DateTemplate template = new DateTemplate(checkTemplate(text));
                        SqlTimeZone zone = DateArithmeticFunctions.getZone(site, type);
                        return Kernels.mapRows(
                                TEXT, row -> text.toString().isEmpty() ? null : template.format(row.getLong(0), zone));
                    }));
        }
        registry.define("to_timestamp")
                .withParameters(TEXT, TEXT)
                .withResult(DataType.TIMESTAMPTZ)
                .withTraits(Trait.USES_TIME_ZONE)
                .implement(site -> Kernels.specializeOn(site, 1, text -> {
                    DateTemplate template = new DateTemplate(checkTemplate(text));
                    SqlTimeZone zone = site.getTimeZone();
                    return Kernels.mapRows(
                            DataType.TIMESTAMPTZ, row -> template.parse(TypeKind.TIMESTAMPTZ, row.getText(0), zone));
                }));
        registry.define("to_date")
                .withParameters(TEXT, TEXT)
                .withResult(DataType.DATE)
                .implement(site -> Kernels.specializeOn(site, 1, text -> {
                    DateTemplate template = new DateTemplate(checkTemplate(text));
                    return Kernels.mapRows(
                            DataType.DATE, row -> template.parse(TypeKind.DATE, row.getText(0), SqlTimeZone.UTC));
                }));
    }

    /** Returns the signature that keeps {@code types}, except that an untyped argument becomes text. */
    static Signature acceptAnyTypes(List<DataType> types, DataType result) {
        return new Signature(
                types.stream()
                        .map(type -> type.equals(DataType.UNKNOWN) ? TEXT : type)
                        .toList(),
                result);
    }

    private static void registerNumberTemplates(FunctionRegistry registry) {
        for (DataType type :
                List.of(DataType.INTEGER, DataType.BIGINT, DataType.NUMERIC, DataType.REAL, DataType.DOUBLE)) {
            registry.define("to_char")
                    .withParameters(type, TEXT)
                    .withResult(TEXT)
                    .implement(site -> Kernels.specializeOn(site, 1, text -> {
                        NumberTemplate template = new NumberTemplate(checkTemplate(text));
                        return Kernels.mapRows(
                                TEXT,
                                row -> row.getObject(0) instanceof Double number
                                        ? template.format(number, type.equals(DataType.REAL) ? 6 : 15)
                                        : template.format(Numerics.toBigDecimal(type, row.getObject(0))));
                    }));
        }
        registry.define("to_char")
                .withParameters(DataType.INTERVAL, TEXT)
                .withResult(TEXT)
                .implement(site -> Kernels.specializeOn(site, 1, text -> {
                    DateTemplate template = new DateTemplate(checkTemplate(text));
                    return Kernels.mapRows(
                            TEXT, row -> text.toString().isEmpty() ? null : template.format(row.getInterval(0)));
                }));
    }

    private static String checkTemplate(Object template) {
        String text = template.toString();
        if (text.length() > MAX_TEMPLATE_LENGTH) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "a template of %d characters exceeds the limit of %d", text.length(), MAX_TEMPLATE_LENGTH);
        }
        return text;
    }

    /** Defines a function of the output texts of one or more arguments. */
    private static void defineVariadic(
            FunctionRegistry registry,
            String name,
            BiFunction<List<@Nullable String>, ResultLimit, @Nullable String> function) {
        registry.define(name)
                .withTraits(Trait.ACCEPTS_NULL, Trait.USES_TIME_ZONE)
                .withTypeRule(types -> types.isEmpty() ? null : acceptAnyTypes(types, TEXT))
                .implement(site -> {
                    TextFormat format = new TextFormat(site.context());
                    return Kernels.mapNullableRows(TEXT, row -> {
                        List<@Nullable String> texts = new ArrayList<>();
                        long length = 0;
                        for (int i = 0; i < row.getArgumentCount(); i++) {
                            texts.add(format.format(new Value(site.getType(i), row.findObject(i))));
                            length += Strings.nullToEmpty(texts.getLast()).length();
                            row.getResultLimit().checkSize(length);
                        }
                        return function.apply(texts, row.getResultLimit());
                    });
                });
    }

    private static String format(String template, List<@Nullable String> arguments, ResultLimit limit) {
        StringBuilder result = new StringBuilder();
        Matcher specifier = SPECIFIER.matcher(template);
        int index = 0;
        while (specifier.find()) {
            specifier.appendReplacement(result, "");
            if (specifier.group().equals("%%")) {
                result.append('%');
                continue;
            }
            index = specifier.group(1) == null ? index + 1 : Integer.parseInt(specifier.group(1));
            if (index < 1 || index >= arguments.size()) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException("format() has no argument %d", index);
            }
            String text = convertArgument(specifier.group(4), arguments.get(index));
            String padding = StringFunctions.repeat(
                    " ",
                    Integer.parseInt("0" + specifier.group(3))
                            - text.codePoints().count());
            limit.appendText(result, specifier.group(2).isEmpty() ? padding + text : text + padding);
        }
        return specifier.appendTail(result).toString();
    }

    private static String convertArgument(String conversion, @Nullable String text) {
        return switch (conversion) {
            case "s" -> text == null ? "" : text;
            case "L" -> text == null ? "NULL" : quoteLiteral(text);
            case "I" -> {
                if (text == null) {
                    throw SqlState.NULL_VALUE_NOT_ALLOWED.toException(
                            "null values cannot be formatted as an SQL identifier");
                }
                yield Identifiers.quoteIdentifier(text);
            }
            case "*" ->
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "format() with a width from an argument is not supported");
            default ->
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "unrecognized format() type specifier \"%s\"", conversion);
        };
    }

    private static String quoteLiteral(String text) {
        return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
    }
}
