package com.sonmar.testing.gateway;

import static com.sonmar.testing.gateway.WireClient.createMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.BinaryFormat;
import com.sonmar.functions.format.ByteOutput;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sends mutated conversations to a gateway, which must reply with whole messages, no internal error and no hang. */
class ProtocolFuzzTest {
    private static final int CONVERSATION_COUNT = Integer.getInteger("fuzz.count", 3000);
    private static final int CONCURRENT_CONNECTION_COUNT = 8;
    private static final short ZERO = 0;
    private static final short ONE = 1;
    private static final List<Integer> BOUNDARY_NUMBERS =
            List.of(0, 1, 3, 4, 0x7fff, 0xffff, -1, -2, Integer.MAX_VALUE, Integer.MIN_VALUE);
    private static final List<String> TYPED_VALUES = List.of(
            "boolean=t",
            "smallint=1",
            "integer=1",
            "bigint=1",
            "real=1.5",
            "float8=1.5",
            "numeric=-12345.678",
            "text=é",
            "date=2024-02-29",
            "time=12:00:01",
            "timestamp=2024-02-29 12:00",
            "timestamptz=2024-02-29T12:00:00.5+01:00",
            "interval=1 mon 2 days 03:04",
            "uuid=00000000-0000-0000-0000-000000000007",
            "bytea=\\x00ff",
            "json=[1]",
            "jsonb={\"a\": [1e3]}",
            "oid=7",
            "regtype[]={}",
            "integer[]={1,NULL}",
            "text[]={a,\"b c\"}");

    @Test
    void survivesMutatedConversations() throws Exception {
        try (TestCluster cluster = TestCluster.start()) {
            cluster.execute("CREATE TABLE t (id integer, note text)");
            Set<String> states = IntStream.range(0, CONVERSATION_COUNT)
                    .boxed()
                    .gather(Gatherers.mapConcurrent(
                            CONCURRENT_CONNECTION_COUNT, seed -> runConversation(cluster, seed)))
                    .flatMap(List::stream)
                    .collect(Collectors.toSet());
            assertThat(states)
                    .as("the errors of framing, names, SQL, encoding, and text and binary values")
                    .contains("08P01", "26000", "34000", "42601", "22021", "22P02", "22P03");
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> cluster.queryRows("TABLE pg_stat_activity").size() == 1);
        }
    }

    /** Returns the SQLSTATE of each error. */
    private static List<String> runConversation(TestCluster cluster, int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<byte[]> messages = new ArrayList<>(List.of(WireClient.STARTUP));
        for (int i = 0; i < 2; i++) {
            messages.addAll(createExchange(random));
        }
        for (int i = random.nextInt(3); i >= 0; i--) {
            mutateMessages(messages, random);
        }
        try (WireClient client = new WireClient(cluster, TestCluster.FIRST_GATEWAY)) {
            client.sendBytes(Bytes.concat(messages.toArray(byte[][]::new)));
            List<String> errors = client.readToEnd().stream()
                    .filter(reply -> reply.type() == 'E')
                    .map(reply -> new String(reply.body(), StandardCharsets.UTF_8))
                    .toList();
            assertThat(errors).as("the errors of seed %d", seed).noneMatch(error -> error.contains("\0CXX"));
            return errors.stream()
                    .map(error -> error.substring(error.indexOf("\0C") + 2).substring(0, 5))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("seed " + seed, e);
        }
    }

    private static List<byte[]> createExchange(SplittableRandom random) {
        return switch (random.nextInt(6)) {
            case 0 -> List.of(createMessage('Q', "BEGIN; SAVEPOINT a; DECLARE p CURSOR FOR SELECT 1; FETCH 2 FROM p"));
            case 1 ->
                List.of(
                        createMessage('Q', "COPY t FROM STDIN (FORMAT csv)"),
                        createMessage('d', "1,\"a\"\n".getBytes(StandardCharsets.UTF_8)),
                        createMessage('c'));
            case 2 -> createExtendedQuery("INSERT INTO t VALUES (1, $1::text)", random);
            default -> createExtendedQuery("SELECT $1, $1::text FROM generate_series(1, 3)", random);
        };
    }

    private static List<byte[]> createExtendedQuery(String sql, SplittableRandom random) {
        List<String> typedValue = Splitter.on('=').splitToList(TYPED_VALUES.get(random.nextInt(TYPED_VALUES.size())));
        DataType type = SqlParser.parseType(typedValue.getFirst());
        short format = (short) random.nextInt(2);
        ByteOutput value = new ByteOutput();
        if (format == 0) {
            value.writeUtf8(typedValue.getLast());
        } else {
            BinaryFormat.write(
                    type, VectorBuilder.repeat(new TextFormat("UTC").parse(type, typedValue.getLast()), 1), 0, value);
        }
        byte[] bytes = Arrays.copyOf(value.getBytes(), value.size());
        bytes = random.nextBoolean() ? mutateBytes(bytes, random) : bytes;
        return List.of(
                createMessage('P', "s", sql, ONE, TypeOids.getOid(type)),
                createMessage('D', "Ss"),
                createMessage('B', "p", "s", ONE, format, ONE, bytes.length, bytes, ONE, format),
                createMessage('D', "Pp"),
                createMessage('E', "p", 2),
                createMessage('H'),
                createMessage('E', "p", 0),
                createMessage('C', "Ss"),
                createMessage('S'));
    }

    private static void mutateMessages(List<byte[]> messages, SplittableRandom random) {
        int index = random.nextInt(messages.size());
        switch (random.nextInt(6)) {
            case 0 -> messages.remove(index);
            case 1 -> messages.add(random.nextInt(messages.size()), messages.get(index));
            case 2 -> Collections.swap(messages, index, random.nextInt(messages.size()));
            default -> messages.set(index, mutateBytes(messages.get(index), random));
        }
    }

    private static byte[] mutateBytes(byte[] original, SplittableRandom random) {
        byte[] bytes = original.clone();
        int index = random.nextInt(bytes.length);
        switch (random.nextInt(4)) {
            case 0 -> bytes[index] = (byte) random.nextInt();
            case 1 -> bytes[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            case 2 ->
                System.arraycopy(
                        Ints.toByteArray(BOUNDARY_NUMBERS.get(random.nextInt(BOUNDARY_NUMBERS.size()))),
                        0,
                        bytes,
                        index,
                        Math.min(Integer.BYTES, bytes.length - index));
            default -> bytes = Arrays.copyOf(bytes, index + 1 + random.nextInt(3));
        }
        return bytes;
    }
}
