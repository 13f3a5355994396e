package com.sonmar.functions;

import com.sonmar.common.type.DataType;
import com.sonmar.functions.PostgresComparison.Literal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Valid input texts of each type, with edge cases. */
final class SampleValues {
    static final DataType MONEY = DataType.ofNumeric(12, 2);
    static final DataType TEXT_ARRAY = DataType.ofArray(DataType.TEXT);
    static final Map<DataType, String> TEXTS = new LinkedHashMap<>();

    private static final String TIMESTAMPS =
            "2024-03-10 02:30:00|2024-11-03 01:30:00|2024-01-31 23:59:59.999999|2019-12-30T12:00:00.5|1969-12-31 23:59:59.25|2000-02-29|1850-06-01 00:00:01|0044-03-15 12:00 BC|2750-07-04 09:08:07|56971-03-01 12:59:59.999999|290000-12-31 23:00:01.5";

    static {
        TEXTS.put(DataType.BOOLEAN, "t|off");
        TEXTS.put(DataType.SMALLINT, "0|1|-3|7|32767|-32768");
        TEXTS.put(DataType.INTEGER, "0|1|-1|2|3|12|60|-5|2147483647|-2147483648");
        TEXTS.put(DataType.BIGINT, "0|-1|5|3037000500|9223372036854775807|-9223372036854775808");
        TEXTS.put(DataType.REAL, "0|-2.5|0.1|3e38|1e-40|33554448|NaN");
        TEXTS.put(DataType.DOUBLE, "0|-0|1|-2.5|0.5|4|1e23|1e308|5e-324|NaN|-Infinity");
        TEXTS.put(DataType.NUMERIC, "0|1|-2.5|0.001|60|1.05|12.345|99999.99999|1e20|-7.00");
        TEXTS.put(MONEY, "0|1|-2.5|19.99|60|0.05|9999999999.99|-9999999999.99");
        TEXTS.put(DataType.ofNumeric(5, 4), "0.0825|-1.5|9.9999");
        TEXTS.put(DataType.ofNumeric(30, 3), "1.005|-123456789012345678901234.5");
        TEXTS.put(DataType.TEXT, "|a|Web|  ab c |na\u00efve \ud83d\ude00!|a,b,,c|,|it's|user");
        TEXTS.put(DataType.ofVarchar(3), "a|Web|ab   ");
        TEXTS.put(DataType.DATE, "2024-03-10|2024-01-31|2021-01-03|1999-12-31|0044-03-15 BC");
        TEXTS.put(DataType.TIME, "00:00|12:34:56.789|24:00:00");
        TEXTS.put(DataType.TIMESTAMP, TIMESTAMPS);
        TEXTS.put(DataType.TIMESTAMPTZ, TIMESTAMPS + "|2024-11-03T05:30:00Z|2024-03-10 07:00:00+00");
        TEXTS.put(DataType.INTERVAL, "0|10 minutes|1 day|-1 mon|1 year 2 mons -3 days 04:05:06.789|-36:00:00.5");
        TEXTS.put(DataType.UUID, "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|{00EEBC999C0B4EF8BB6D6BB9BD380A11}");
        TEXTS.put(DataType.BYTEA, "|\\x00ff|a\\001\\\\");
        TEXTS.put(
                DataType.JSONB,
                "{\"bb\": 1, \"a\": [1, {\"b\": null}], \"bb\": 2.50}|{\"a\": [1.0]}|[1, \"a\", [2]]|\"a\"|1|1.0|true|null|[]");
        TEXTS.put(DataType.JSON, TEXTS.get(DataType.JSONB));
        TEXTS.put(TEXT_ARRAY, "{}|{a}|{a,1,b}|{a,-1}|{\"x y\", NULL, \"\"}");
    }

    private SampleValues() {}

    /** Returns the samples of {@code type}, and NULL. */
    static List<Literal> getLiterals(DataType type) {
        return Stream.concat(split(type, TEXTS.get(type)).stream(), Stream.of(new Literal(type, null)))
                .toList();
    }

    static List<Literal> split(DataType type, String texts) {
        return Stream.of(texts.split("\\|"))
                .map(text -> new Literal(type, text))
                .toList();
    }
}
