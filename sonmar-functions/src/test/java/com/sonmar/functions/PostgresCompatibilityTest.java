package com.sonmar.functions;

import static com.sonmar.common.type.DataType.DATE;
import static com.sonmar.common.type.DataType.DOUBLE;
import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.INTERVAL;
import static com.sonmar.common.type.DataType.NUMERIC;
import static com.sonmar.common.type.DataType.TEXT;
import static com.sonmar.common.type.DataType.TIMESTAMP;
import static com.sonmar.common.type.DataType.TIMESTAMPTZ;
import static com.sonmar.functions.SampleValues.getLiterals;
import static com.sonmar.functions.SampleValues.split;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.PostgresComparison.Literal;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.BinaryFormat;
import com.sonmar.functions.format.ByteOutput;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.functions.scalar.FunctionRegistry;
import com.sonmar.functions.scalar.ScalarFunction;
import com.sonmar.functions.time.SqlTimeZone;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares functions, casts and formats with a real PostgreSQL. */
class PostgresCompatibilityTest {
    private static final int MAX_COMBINATION_COUNT = 120;
    private static final List<String> ZONES =
            List.of("UTC", "america/new_york", "Australia/Lord_Howe", "GMT+05:30", "-3.5");

    private static PostgresComparison postgres;

    private final Random random = new Random(1);

    @BeforeAll
    static void startPostgres() throws SQLException {
        postgres = new PostgresComparison();
    }

    @AfterAll
    static void stopPostgres() throws SQLException {
        postgres.close();
    }

    @BeforeEach
    void resetTimeZone() throws SQLException {
        postgres.setTimeZone("America/New_York");
    }

    @AfterEach
    void assertNoDifferences() {
        assertThat(postgres.takeDifferences()).isEmpty();
    }

    @Test
    void matchesEveryFixedOverload() {
        String names =
                "+ - * / % & | # << >> || -> ->> #> #>> @> <@ ? abs sign floor ceil round trunc div sqrt ln log scale trim_scale age make_date make_time date_bin "
                        + "length octet_length md5 lower upper reverse starts_with replace strpos split_part ltrim rtrim btrim substr left quote_ident quote_literal jsonb_typeof "
                        + "ascii chr initcap translate string_to_array to_hex bit_length sha256 gcd lcm justify_hours justify_days justify_interval "
                        + "jsonb_set jsonb_insert jsonb_strip_nulls jsonb_pretty jsonb_array_length json_array_length json_typeof";
        for (String name : names.split(" ")) {
            for (ScalarFunction overload : FunctionRegistry.getOverloads(name)) {
                if (overload.parameterKinds() != null
                        && !(name.equals("age") && overload.parameterKinds().size() == 1)) {
                    compareCalls(
                            name,
                            overload.parameterKinds().stream()
                                    .map(kind -> getLiterals(
                                            kind == TypeKind.ARRAY ? SampleValues.TEXT_ARRAY : DataType.of(kind)))
                                    .toList());
                }
            }
        }
    }

    @Test
    void matchesOperatorsOnMixedTypes() {
        List<Literal> numbers = getLiteralsOf(
                type -> Numerics.isExact(type.kind()) || type.getRepresentation() == Representation.DOUBLE);
        List<Literal> dates =
                getLiteralsOf(type -> List.of(DATE, TIMESTAMP, TIMESTAMPTZ).contains(type));
        List<Literal> strings = getLiteralsOf(type -> type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR);
        for (int round = 0; round < 4; round++) {
            for (String name :
                    List.of("=", "<>", "<", "<=", ">", ">=", "is distinct from", "nullif", "greatest", "least")) {
                Stream.of(numbers, dates, strings).forEach(literals -> compareCalls(name, List.of(literals, literals)));
            }
            Stream.of("+", "-", "*", "/", "%").forEach(name -> compareCalls(name, List.of(numbers, numbers)));
        }
        Stream.of("floor", "ceil", "round", "trunc", "abs", "sign")
                .forEach(name -> compareCalls(name, List.of(numbers)));
    }

    @Test
    void matchesNumericFunctionsOnRandomValues() {
        List<Literal> numbers = Stream.generate(() -> new Literal(
                        NUMERIC,
                        BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(20))
                                .toPlainString()))
                .limit(100)
                .toList();
        List<Literal> exponents = split(NUMERIC, "0|1|2|-3|0.5|-1.25|10.001|100");
        Stream.of("/", "%", "log").forEach(name -> compareCalls(name, List.of(numbers, numbers)));
        Stream.of("sqrt", "ln").forEach(name -> compareCalls(name, List.of(numbers)));
        compareCalls("exp", List.of(exponents));
        compareCalls("power", List.of(split(NUMERIC, "0|1|-2|0.5|1.05|12.345|1000"), exponents));
        compareCalls("width_bucket", List.of(exponents, exponents, exponents, getLiterals(INTEGER)));
    }

    @Test
    void matchesCasts() {
        for (Literal literal : getLiteralsOf(_ -> true)) {
            for (DataType target : SampleValues.TEXTS.keySet()) {
                // Sonmar's numeric has no NaN or infinity; ExpressionCompilerTest checks the refusal.
                if (target.kind() != TypeKind.NUMERIC
                        || !("NaN".equals(literal.text()) || "-Infinity".equals(literal.text()))) {
                    compareCast(literal, target);
                }
            }
        }
    }

    @Test
    void matchesTextInput() {
        Map<DataType, String> inputs = Map.of(
                INTEGER,
                " 12 |+7|1.0|1e3|-|2147483648|99999999999999999999|0x10",
                SampleValues.MONEY,
                "1.005|-.5|5.|1e2|9999999999.995|1,5|.|--1|000000000000000000001",
                DOUBLE,
                "1e400|1e-400|inf|1d| .5 |123456789012345678|0.00001",
                TIMESTAMPTZ,
                "2024-01-05T10:00:00.1234565Z|2024-01-05 10:00:00+0530|2024-01-05 10:00 -8|2024-1-5 1:2:3 pm Europe/Paris|20240105T101112|2024/01/05 10:00 PST|Jan 5, 2024|05-Jan-2024 10:00"
                        + "|Fri, 05 Jan 2024 10:00:00 GMT|12/25/2024|25/12/2024|2024-02-30|2024-01-05 25:00|2024-01-05 23:59:60|2024-01-05 10:00+16|2024-01-05 10:00 Mars/Base|epoch|2024-01-05 +02|2024-01-05 10:00 UTC+3|0000-01-01|2024-01",
                INTERVAL,
                "1.5 years|1.5 mons|1.5 weeks|60.000s|1h30m|1 2:03:04|-1-2|5|@ 3 days ago|P1Y2M3DT4H5M6.5S|1 day 1 day|1:60|3000000000 days|1 fortnight|- 1 hour",
                DataType.JSONB,
                "{\"a\":1e2,\"b\":-0}|\"\\u00e9\\n\\u0001\"|\"\\u0000\"|\"\\ud800\"|[1,]|01|1 2|{a:1}",
                SampleValues.TEXT_ARRAY,
                "{ a b , \"c\\\"d\" }|{a,}|{a|{null,\"null\"}|{ }");
        inputs.forEach((type, texts) -> split(TEXT, texts).forEach(literal -> compareCast(literal, type)));
        for (int i = 0; i < 500; i++) {
            compareCast(new Literal(TEXT, Double.toString(Double.longBitsToDouble(random.nextLong()))), DOUBLE);
            compareCast(new Literal(TEXT, Float.toString(Float.intBitsToFloat(random.nextInt()))), DataType.REAL);
        }
    }

    @Test
    void matchesBinaryFormat() throws SQLException {
        for (Literal literal : getLiteralsOf(_ -> true)) {
            if (literal.text() != null) {
                Value value = postgres.parse(literal);
                ByteOutput output = new ByteOutput();
                BinaryFormat.write(value.type(), VectorBuilder.repeat(value, 1), 0, output);
                String sendFunction =
                        postgres.queryText("SELECT typsend FROM pg_type WHERE oid = " + TypeOids.getOid(value.type()));
                assertThat(HexFormat.of().formatHex(output.toByteArray()))
                        .as(literal.toSql())
                        .isEqualTo(postgres.queryText("SELECT encode(" + sendFunction + literal.toSql() + ", 'hex')"));
                assertThat(BinaryFormat.parse(value.type(), output.toByteArray()))
                        .isEqualTo(value);
            }
        }
    }

    @Test
    void matchesDateFunctionsInEachZone() throws SQLException {
        List<Literal> units = split(
                TEXT,
                "milliseconds|second|minute|hour|day|week|month|quarter|year|decade|century|millennium|dow|isodow|doy|isoyear|epoch|timezone|timezone_minute");
        List<Literal> zones = split(TEXT, "utc|Asia/Kathmandu|America/Sao_Paulo|EST|CET|+02|UTC-03:30|nowhere");
        for (String zone : ZONES) {
            assertThat(SqlTimeZone.of(zone).getName()).isEqualTo(postgres.setTimeZone(zone));
            for (DataType type : List.of(DATE, TIMESTAMP, TIMESTAMPTZ)) {
                compareCalls(
                        "date_trunc",
                        List.of(
                                units,
                                getLiterals(type).stream()
                                        .filter(literal -> literal.text() != null)
                                        .toList()));
                compareCalls("timezone", List.of(zones.subList(0, 7), getLiterals(type)));
            }
            compareCalls(
                    "date_trunc",
                    List.of(units.subList(0, 12), split(TIMESTAMPTZ, SampleValues.TEXTS.get(TIMESTAMPTZ)), zones));
            for (DataType type : List.of(DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
                List<Literal> values = split(type, SampleValues.TEXTS.get(type));
                compareCalls("date_part", List.of(units, values));
                for (List<Literal> pair : sampleCombinations(List.of(units, values))) {
                    String field = pair.get(0).text();
                    postgres.compare(
                            "extract(" + field + " FROM " + pair.get(1).toSql() + ")",
                            pair.subList(1, 2),
                            arguments ->
                                    FunctionResolver.resolveExtract(field, type).createCall(arguments));
                }
            }
            for (List<Literal> pair : sampleCombinations(List.of(getLiterals(TIMESTAMPTZ), getLiterals(DATE)))) {
                postgres.compare(
                        pair.get(0).toSql() + "::date = " + pair.get(1).toSql(),
                        pair,
                        arguments -> createCall("=", Expressions.cast(arguments.get(0), DATE), arguments.get(1)));
            }
        }
    }

    @Test
    void matchesEpochBuckets() {
        List<Literal> widths = Stream.concat(
                        split(INTEGER, "60|7|-3|0").stream(), split(DataType.ofNumeric(2, 1), "0.5").stream())
                .toList();
        for (List<Literal> pair : sampleCombinations(List.of(getLiterals(TIMESTAMPTZ), widths))) {
            String width = pair.get(1).toSql();
            postgres.compare(
                    "floor(extract(epoch FROM " + pair.get(0).toSql() + ") / " + width + ") * " + width,
                    pair,
                    arguments -> {
                        Expression epoch = FunctionResolver.resolveExtract("epoch", TIMESTAMPTZ)
                                .createCall(arguments.subList(0, 1));
                        return createCall(
                                "*", createCall("floor", createCall("/", epoch, arguments.get(1))), arguments.get(1));
                    });
        }
    }

    @Test
    void matchesPatternsAndTemplates() {
        List<Literal> texts = split(TEXT, SampleValues.TEXTS.get(TEXT));
        Stream.of("~~", "!~~*")
                .forEach(name -> compareCalls(name, List.of(texts, split(TEXT, "%|_|w%|%b%c%|na_ve _!|a\\,b%|%_,c"))));
        Stream.of("~", "!~*", "substring")
                .forEach(name -> compareCalls(
                        name, List.of(texts, split(TEXT, "^w|[a-c]+$|\\yab|(b),*|a.*?,|[[:space:]]\\w|("))));
        Stream.of("lpad", "rpad")
                .forEach(name -> compareCalls(name, List.of(texts, split(INTEGER, "-1|0|2|9"), texts)));
        compareCalls("right", List.of(texts, split(INTEGER, "-2147483648|-2147483647|-9|-1|0|2|9|2147483647")));
        compareCalls(
                "format",
                List.of(
                        split(TEXT, "%s-%s|%I %L|%2$5s%1$-4s%%|%s%s%s|%z"),
                        getLiterals(TEXT),
                        getLiterals(DataType.BOOLEAN)));
        Stream.of("concat", "||")
                .forEach(name ->
                        compareCalls(name, List.of(texts, getLiteralsOf(type -> type.kind() != TypeKind.ARRAY))));
        Stream.of("= any", "<> all", "< any")
                .forEach(name -> compareCalls(name, List.of(getLiterals(TEXT), getLiterals(SampleValues.TEXT_ARRAY))));
        compareCalls(
                "to_char",
                List.of(
                        getLiterals(TIMESTAMPTZ),
                        split(
                                TEXT,
                                "YYYY-MM-DD\"T\"HH24:MI:SS.US OF|FMDay, FMDDth Month yyyy BC|Dy mon HH12 am MS|IYYY-IW-ID Q WW W DDD D J SSSS YY")));
        for (String call : List.of(
                "2024-03-10 02:30:00.5|YYYY-MM-DD HH24:MI:SS.US",
                "20240105|YYYYMMDD",
                "5 Jan 24 12:10 AM|DD Mon YY HH:MI AM",
                "2024-02-30|YYYY-MM-DD",
                "x|YYYY",
                "2024-01|YYYY-MM-DD")) {
            Stream.of("to_date", "to_timestamp")
                    .forEach(name -> compareCalls(
                            name, split(TEXT, call).stream().map(List::of).toList()));
        }
    }

    @Test
    void matchesConstructorsAndArrayFunctions() {
        List<Literal> numbers = split(INTEGER, "1|2|12|-1");
        List<Literal> seconds = split(DOUBLE, "0|1.5|59.9999999|-1|1700000000.123456");
        List<Literal> arrays = getLiterals(SampleValues.TEXT_ARRAY);
        List<Literal> year = split(INTEGER, "2024");
        List<Literal> positive = numbers.subList(0, 3);
        compareCalls("make_timestamptz", List.of(year, numbers, numbers, numbers, numbers, seconds));
        compareCalls(
                "make_timestamptz",
                List.of(
                        year,
                        positive,
                        positive,
                        positive,
                        positive,
                        seconds,
                        split(TEXT, "+02|-03:30|Asia/Tokyo|PST")));
        compareCalls("make_interval", List.of(numbers, numbers, numbers, numbers, numbers, numbers, seconds));
        compareCalls("to_timestamp", List.of(seconds));
        compareCalls("width_bucket", List.of(getLiterals(DOUBLE), seconds, seconds, numbers));
        compareCalls("power", List.of(split(DOUBLE, "0|1|-4|4|1e300|NaN"), split(DOUBLE, "0|0.5|-2|3|NaN")));
        Stream.of("@>", "<@", "&&", "=", "<").forEach(name -> compareCalls(name, List.of(arrays, arrays)));
        Stream.of("array_length", "array_lower").forEach(name -> compareCalls(name, List.of(arrays, numbers)));
        compareCalls("array_to_string", List.of(arrays, getLiterals(TEXT)));
    }

    @Test
    void matchesResolutionOfUntypedLiterals() {
        for (String name : List.of("+", "-", "*", "=", "<")) {
            compareCalls(name, List.of(split(SampleValues.MONEY, "19.99"), split(DataType.UNKNOWN, "1.005|x")));
            compareCalls(name, List.of(split(INTEGER, "7"), split(DataType.UNKNOWN, "2|1.5")));
            for (DataType type : List.of(DATE, TIMESTAMPTZ)) {
                compareCalls(name, List.of(split(type, "2024-01-05"), split(DataType.UNKNOWN, "1 day")));
            }
        }
    }

    private static List<Literal> getLiteralsOf(Predicate<DataType> filter) {
        return SampleValues.TEXTS.keySet().stream()
                .filter(filter)
                .flatMap(type -> getLiterals(type).stream())
                .toList();
    }

    private static Expression createCall(String name, Expression... arguments) {
        return FunctionResolver.createCall(name, List.of(arguments));
    }

    private static void compareCast(Literal literal, DataType target) {
        postgres.compare(
                literal.toSql() + "::" + target,
                List.of(literal),
                arguments -> TypeCoercion.coerce(arguments.getFirst(), target, CastContext.EXPLICIT));
    }

    private void compareCalls(String name, List<List<Literal>> candidates) {
        for (List<Literal> literals : sampleCombinations(candidates)) {
            List<String> operands = literals.stream().map(Literal::toSql).toList();
            String sql = name.matches("\\w+") || operands.size() == 1
                    ? name + "(" + String.join(", ", operands) + ")"
                    : String.join(" " + name + " ", operands);
            postgres.compare(sql, literals, arguments -> FunctionResolver.createCall(name, arguments));
        }
    }

    private List<List<Literal>> sampleCombinations(List<List<Literal>> candidates) {
        List<List<Literal>> all = Lists.cartesianProduct(candidates);
        return all.size() <= MAX_COMBINATION_COUNT
                ? all
                : random.ints(MAX_COMBINATION_COUNT, 0, all.size())
                        .mapToObj(all::get)
                        .toList();
    }
}
