package com.sonmar.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.sort.RowComparator;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderedBytesTest {
    private static final Map<DataType, List<Object>> VALUES_BY_TYPE = Map.of(
            DataType.BIGINT,
            List.of(Long.MIN_VALUE, -1L, 0L, 255L, 256L, Long.MAX_VALUE),
            DataType.DOUBLE,
            List.of(Double.NEGATIVE_INFINITY, -1.5, -0.0, 0.0, Double.MIN_VALUE, Double.POSITIVE_INFINITY, Double.NaN),
            DataType.BYTEA,
            Stream.of("", "\0", "\0\0", "\0\1", "\1", "a", "a\0", "ab", "é")
                    .<Object>map(ByteString::ofUtf8)
                    .toList(),
            DataType.NUMERIC,
            Stream.of(
                            "-100",
                            "-10.5",
                            "-10",
                            "-0.01",
                            "0",
                            "0.00",
                            "0.001",
                            "0.1",
                            "1.0",
                            "1.00",
                            "1.05",
                            "10",
                            "99999999999999999999")
                    .<Object>map(BigDecimal::new)
                    .toList(),
            DataType.INTERVAL,
            List.of(
                    new Interval(0, 0, -1),
                    new Interval(0, 0, 0),
                    new Interval(0, 1, -5),
                    new Interval(1, 0, 0),
                    new Interval(0, 30, 0)));

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void bytesSortLikeValuesAndEndWithThem(boolean descending, boolean nullsFirst) {
        SortKey key = new SortKey(0, descending, nullsFirst);
        VALUES_BY_TYPE.forEach((type, objects) -> {
            VectorBuilder builder = new VectorBuilder(type, 0);
            objects.forEach(builder::appendObject);
            builder.appendNull();
            Vector values = builder.build();
            RowComparator comparator = RowComparator.create(Batch.of(values), Batch.of(values), List.of(key));

            for (int row = 0; row < values.size(); row++) {
                byte[] bytes = encodeValue(values, row, key);
                for (int other = 0; other < values.size(); other++) {
                    assertThat(Integer.signum(Arrays.compareUnsigned(bytes, encodeValue(values, other, key))))
                            .as("%s and %s", values.getObject(row), values.getObject(other))
                            .isEqualTo(Integer.signum(comparator.compareRows(row, other)));
                }

                ByteBuffer input = ByteBuffer.wrap(bytes);
                VectorBuilder decoded = new VectorBuilder(type, 1);
                if (OrderedBytes.tryReadValue(input, type, key, decoded)) {
                    assertThat(decoded.build().getObject(0)).isEqualTo(values.getObject(row));
                }
                assertThat(input.remaining()).isZero();
            }
        });
    }

    private static byte[] encodeValue(Vector values, int row, SortKey key) {
        OrderedBytes bytes = new OrderedBytes();
        bytes.writeValue(values, row, key);
        return bytes.toByteArray();
    }
}
