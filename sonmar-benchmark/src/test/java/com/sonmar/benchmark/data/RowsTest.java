package com.sonmar.benchmark.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowsTest {
    private static final OrderStream STREAM = new OrderStream(1, 1000, 0, 0, 0, 100);

    @Test
    void concatenatedPartsEqualTheWhole() {
        Rows expected = generateRows(0, 300);
        Rows actual = Rows.concatenate(List.of(generateRows(0, 70), generateRows(70, 70), generateRows(70, 300)));
        assertThat(actual.getRowCount()).isEqualTo(300);
        Table.ORDERS
                .getFields()
                .forEach(field -> assertThat(actual.getColumn(field)).isEqualTo(expected.getColumn(field)));
        assertThat(IntStream.range(0, 300).filter(actual::isDelete).toArray())
                .isNotEmpty()
                .isEqualTo(IntStream.range(0, 300).filter(expected::isDelete).toArray());
    }

    private static Rows generateRows(int start, int end) {
        Rows rows = new Rows(Table.ORDERS, end - start);
        IntStream.range(start, end).forEach(index -> STREAM.appendChange(rows, index));
        return rows;
    }
}
