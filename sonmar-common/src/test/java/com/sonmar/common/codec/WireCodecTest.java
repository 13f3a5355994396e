package com.sonmar.common.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WireCodecTest {
    private static final Tree TREE = new Branch(Arrays.asList(
            Marker.SECOND,
            null,
            new Branch(List.of()),
            new Scalars(true, Integer.MIN_VALUE, Long.MIN_VALUE, -0.0, "größe", null, Duration.ofNanos(-1)),
            new Scalars(false, Integer.MAX_VALUE, Long.MAX_VALUE, Double.NaN, "", 0, Duration.ofDays(2)),
            new Containers(
                    Map.of(-1, List.of(Value.ofText("a"), Value.ofNull(DataType.ofArray(DataType.DATE)))),
                    Set.of(Marker.FIRST),
                    new TableDefinition(7, "events", List.of(), List.of(), 16, List.of(), null)),
            new OtherTypes(new UUID(1, 2), new BigDecimal("1.50"), (short) 3)));

    private sealed interface Tree {}

    private sealed interface Leaf extends Tree {}

    private enum Marker implements Leaf {
        FIRST,
        SECOND
    }

    private record Branch(List<@Nullable Tree> children) implements Tree {}

    private record Scalars(
            boolean flag,
            int count,
            long offset,
            double ratio,
            String name,
            @Nullable Integer index,
            Duration timeout) implements Leaf {}

    private record Containers(Map<Integer, List<Value>> values, Set<Marker> markers, TableDefinition table)
            implements Leaf {}

    private record OtherTypes(UUID id, BigDecimal amount, short code) implements Leaf {}

    @Test
    void preservesNestedValuesAndNulls() {
        assertThat(WireCodec.decode(WireCodec.encode(TREE, Tree.class), Tree.class))
                .isEqualTo(TREE);
    }

    @Test
    void preservesArrays() {
        long[][] counts = {{0, -1, Long.MAX_VALUE}, {}};
        byte[][] blocks = {new byte[5000], {1}};

        assertThat(WireCodec.decode(WireCodec.encode(counts, long[][].class), long[][].class))
                .isDeepEqualTo(counts);
        assertThat(WireCodec.decode(WireCodec.encode(blocks, byte[][].class), byte[][].class))
                .isDeepEqualTo(blocks);
    }

    @Test
    void refusesAMessageOfAnotherStructure() {
        byte[] bytes = WireCodec.encode(1, Integer.class);

        assertThatThrownBy(() -> WireCodec.decode(bytes, Marker.class)).hasMessageContaining("another version");
    }

    @Test
    void refusesEveryTruncation() {
        byte[] bytes = WireCodec.encode(TREE, Tree.class);
        for (int length = 0; length < bytes.length; length++) {
            byte[] truncated = Arrays.copyOf(bytes, length);
            assertThatThrownBy(() -> WireCodec.decode(truncated, Tree.class))
                    .isInstanceOfSatisfying(
                            SonmarException.class,
                            failure -> assertThat(failure.getState()).isEqualTo(SqlState.DATA_CORRUPTED));
        }
    }
}
