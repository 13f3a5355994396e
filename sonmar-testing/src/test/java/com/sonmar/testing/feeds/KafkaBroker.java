package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.net.PortRange;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Time;

/** An Apache Kafka broker with its controller, in this process and on loopback. A second listener requires TLS, a client certificate and SASL. */
final class KafkaBroker implements AutoCloseable {
    static final String LOGIN_MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule";

    static final String KEY_STORE_PASSWORD = "key-store-secret";

    private final Path keyStore;
    private final PortRange ports = PortRange.reserve();
    private final Uuid clusterId = Uuid.randomUuid();
    private final Path dataDirectory;
    private final Properties serverProperties = new Properties();
    private final Admin admin;
    private KafkaRaftServer server;

    KafkaBroker(Path directory) throws IOException, InterruptedException {
        keyStore = createKeyStore(directory.resolve("broker.p12"));
        dataDirectory = directory.resolve("data");
        String configuration = """
   process.roles=broker,controller
   node.id=1
   listeners=PLAINTEXT://%s,SASL_SSL://%s,CONTROLLER://127.0.0.1:%3$d
   controller.quorum.voters=1@127.0.0.1:%3$d
   controller.listener.names=CONTROLLER
   listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL
   log.dirs=%4$s
   ssl.keystore.location=%6$s
                ssl.keystore.password=%7$s
                ssl.truststore.location=%6$s
                ssl.truststore.password=%7$s
                listener.name.sasl_ssl.ssl.client.auth=required
                sasl.enabled.mechanisms=PLAIN
   listener.name.sasl_ssl.plain.sasl.jaas.config=%5$s required user_reader="broker-secret";
   transaction.state.log.replication.factor=1
   transaction.state.log.min.isr=1
   transaction.state.log.num.partitions=1
   broker.session.timeout.ms=120000
   log.cleaner.backoff.ms=100
   log.cleaner.dedupe.buffer.size=2097152
   """.formatted(
                        getAddress(),
                        getSaslAddress(),
                        ports.getBasePort() + 2,
                        dataDirectory,
                        LOGIN_MODULE,
                        keyStore,
                        KEY_STORE_PASSWORD);
        serverProperties.load(new StringReader(configuration));
        formatStorage(serverProperties, directory.resolve("server.properties"));
        server = startServer(serverProperties);
        admin = Admin.create(Map.of("bootstrap.servers", getAddress()));
    }

    /** Writes a key with a self-signed certificate for the loopback address. */
    static Path createKeyStore(Path file) throws IOException, InterruptedException {
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=broker",
                        "-ext",
                        "san=ip:127.0.0.1",
                        "-keystore",
                        file.toString(),
                        "-storepass",
                        KEY_STORE_PASSWORD)
                .start();
        assertThat(keytool.waitFor()).isZero();
        return file;
    }

    /** Returns the file with the broker's key, which is also the only client key that it trusts. */
    Path getKeyStore() {
        return keyStore;
    }

    String getAddress() {
        return "127.0.0.1:" + ports.getBasePort();
    }

    String getSaslAddress() {
        return "127.0.0.1:" + (ports.getBasePort() + 1);
    }

    Admin getAdmin() {
        return admin;
    }

    /** Returns when every partition has a leader. */
    void createTopic(String name, int partitionCount) throws Exception {
        admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 1)))
                .all()
                .get();
        waitForLeaders(name, partitionCount);
    }

    void addPartitions(String topic, int totalCount) throws Exception {
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(totalCount)))
                .all()
                .get();
        waitForLeaders(topic, totalCount);
    }

    /** Closes segments of partition 0 with copies of {@code filler}, until compaction has removed all before {@code firstOffset}. */
    void compactTopic(String topic, Duration deleteRetention, ProducerRecord<String, String> filler, long firstOffset)
            throws Exception {
        compactTopic(topic, deleteRetention, filler, record -> record.offset() < firstOffset);
    }

    /** Compacts partition 0 until the first poll has no record that {@code isObsolete} accepts. */
    void compactTopic(
            String topic,
            Duration deleteRetention,
            ProducerRecord<String, String> filler,
            Predicate<ConsumerRecord<String, String>> isObsolete)
            throws Exception {
        List<AlterConfigOp> changes = Stream.of(
                        new ConfigEntry("cleanup.policy", "compact"),
                        new ConfigEntry("segment.ms", "1"),
                        new ConfigEntry("min.cleanable.dirty.ratio", "0"),
                        new ConfigEntry("delete.retention.ms", Long.toString(deleteRetention.toMillis())))
                .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
                .toList();
        admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), changes))
                .all()
                .get();
        try (KafkaConsumer<String, String> consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", getAddress()), new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition(topic, 0)));
            await().atMost(Duration.ofMinutes(1)).until(() -> {
                sendRecords(Stream.of(new ProducerRecord<>(topic, 0, filler.key(), filler.value())));
                consumer.seekToBeginning(consumer.assignment());
                var records = consumer.poll(Duration.ofSeconds(5));
                return !records.isEmpty() && Streams.stream(records).noneMatch(isObsolete);
            });
        }
    }

    /** Gives partition 0 of {@code topic} an empty log in a new leader epoch, as the election of an empty replica does. */
    void restartWithEmptyLog(String topic) throws IOException {
        server.shutdown();
        server.awaitShutdown();
        try (var files =
                Files.newDirectoryStream(dataDirectory.resolve(topic + "-0"), "{0*,leader-epoch-checkpoint}")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
        server = startServer(serverProperties);
        waitForLeaders(topic, 1);
    }

    /** Creates a topic whose only replica is on a second broker, which the result stops. Call it at most once. */
    AutoCloseable startLeaderOfNewTopic(String topic) throws Exception {
        Properties properties = new Properties();
        properties.putAll(serverProperties);
        properties.putAll(Map.of(
                "process.roles",
                "broker",
                "node.id",
                "2",
                "listeners",
                "PLAINTEXT://127.0.0.1:" + (ports.getBasePort() + 3),
                "log.dirs",
                dataDirectory + "-2"));
        formatStorage(properties, dataDirectory.resolveSibling("server-2.properties"));
        KafkaRaftServer leader = startServer(properties);
        admin.createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(2)))))
                .all()
                .get();
        waitForLeaders(topic, 1);
        return () -> {
            leader.shutdown();
            leader.awaitShutdown();
            // Otherwise the controller could assign it partitions of later topics.
            admin.unregisterBroker(2).all().get();
        };
    }

    private void formatStorage(Properties properties, Path file) throws IOException {
        try (var writer = Files.newBufferedWriter(file)) {
            properties.store(writer, null);
        }
        StorageTool.execute(
                new String[] {"format", "--cluster-id=" + clusterId, "--config=" + file},
                new PrintStream(OutputStream.nullOutputStream()));
    }

    private static KafkaRaftServer startServer(Properties properties) {
        KafkaRaftServer started = new KafkaRaftServer(KafkaConfig.fromProps(properties), Time.SYSTEM);
        started.startup();
        return started;
    }

    private void waitForLeaders(String name, int partitionCount) {
        Map<TopicPartition, OffsetSpec> request = IntStream.range(0, partitionCount)
                .boxed()
                .collect(Collectors.toMap(partition -> new TopicPartition(name, partition), _ -> OffsetSpec.latest()));
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .untilAsserted(() -> admin.listOffsets(request).all().get());
    }

    KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
        Map<String, Object> properties = new HashMap<>(
                Map.of("bootstrap.servers", getAddress(), "compression.type", "lz4", "batch.size", 256 << 10));
        properties.putAll(overrides);
        return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    }

    void sendRecords(Stream<ProducerRecord<String, String>> records) {
        Queue<Exception> failures = new ConcurrentLinkedQueue<>();
        try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
            records.forEach(record -> producer.send(
                    record, (_, failure) -> Optional.ofNullable(failure).ifPresent(failures::add)));
        }
        assertThat(failures).isEmpty();
    }

    void sendBytes(String topic, int partition, byte[]... values) {
        try (KafkaProducer<byte[], byte[]> producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", getAddress()), new ByteArraySerializer(), new ByteArraySerializer())) {
            for (byte[] value : values) {
                Futures.getResult(producer.send(new ProducerRecord<>(topic, partition, null, value)));
            }
        }
    }

    void sendValues(String topic, int partition, String... values) {
        sendRecords(Arrays.stream(values).map(value -> new ProducerRecord<>(topic, partition, null, value)));
    }

    @Override
    public void close() {
        try (ports) {
            admin.close();
            server.shutdown();
            server.awaitShutdown();
        }
    }
}
