package io.callswitch.comparison.kafka;

import io.callswitch.comparison.broker.Broker;
import io.callswitch.comparison.broker.Servers;
import io.callswitch.comparison.broker.Tuning;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.serialization.IntegerSerializer;

/** One Kafka topic with producers that divide the keys, and a thread for each consumer. */
public final class KafkaBroker implements Broker {
    private static final String TOPIC = "calls";
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final int ADMIN_TIMEOUT_SECONDS = 20;

    private final Tuning tuning;
    private final Servers servers;
    private final List<TopicPartition> partitions;
    private final List<KafkaProducer<Integer, byte[]>> producers;
    private final ExecutorService consumerThreads = Executors.newCachedThreadPool();

    /** Starts the servers and creates the topic. */
    public KafkaBroker(Tuning tuning, Servers servers) {
        this.tuning = tuning;
        this.servers = servers;
        partitions = IntStream.range(0, tuning.getPositiveInteger("partitions"))
                .mapToObj(index -> new TopicPartition(TOPIC, index))
                .toList();
        KafkaServers.startServers(tuning, servers);
        servers.waitUntil(
                "register all brokers",
                () -> sendAdminRequest(admin -> admin.describeCluster().nodes()).size() == Servers.COUNT);
        createTopic();
        producers = Stream.generate(() -> new KafkaProducer<>(
                        createClientConfig("producer"), new IntegerSerializer(), new ByteArraySerializer()))
                .limit(tuning.getPositiveInteger("producers"))
                .toList();
    }

    @Override
    public void startConsumer(int index, Consumer<byte[]> handler) {
        // A pause between polls trades latency for larger, cheaper fetches.
        long pauseNanos = TimeUnit.MILLISECONDS.toNanos(tuning.getInteger("poll_pause_ms"));
        Map<String, Object> config = createClientConfig("consumer");
        config.put("group.id", "application-" + index);
        config.put("auto.offset.reset", "earliest");
        var consumer = new KafkaConsumer<>(config, new ByteBufferDeserializer(), new ByteArrayDeserializer());
        consumer.assign(partitions);
        // Blocks until the group's coordinator is ready, which would otherwise take part of the warm-up.
        partitions.forEach(consumer::position);
        consumerThreads.execute(() -> {
            try {
                while (!consumerThreads.isShutdown()) {
                    consumer.poll(POLL_TIMEOUT).forEach(event -> handler.accept(event.value()));
                    LockSupport.parkNanos(pauseNanos);
                }
            } finally {
                consumer.close(CloseOptions.timeout(Duration.ZERO));
            }
        });
    }

    @Override
    public void publishEvent(int id, int key, byte[] event) {
        // An event whose send fails is counted as undelivered.
        var _ = producers.get(key % producers.size()).send(new ProducerRecord<>(TOPIC, key, event));
    }

    @Override
    public int getProducerCount() {
        return producers.size();
    }

    @Override
    public int findLeaderIndex() {
        var topics = servers.retryRequest(
                "describe the topic",
                () -> sendAdminRequest(
                        admin -> admin.describeTopics(List.of(TOPIC)).allTopicNames()));
        return Objects.requireNonNull(topics.get(TOPIC))
                .partitions()
                .getFirst()
                .leader()
                .id();
    }

    @Override
    public void close() {
        producers.forEach(producer -> producer.close(Duration.ZERO));
        consumerThreads.close();
    }

    /** The first partition's leader is not the active controller, which production clusters run apart from brokers. */
    private void createTopic() {
        int controllerIndex = servers.retryRequest(
                        "find the controller",
                        () -> sendAdminRequest(
                                admin -> admin.describeMetadataQuorum().quorumInfo()))
                .leaderId();
        Map<Integer, List<Integer>> replicasByPartition = new HashMap<>();
        for (int partition = 0; partition < partitions.size(); partition++) {
            int leaderIndex = controllerIndex + 1 + partition;
            replicasByPartition.put(
                    partition,
                    IntStream.range(0, Servers.COUNT)
                            .mapToObj(replica -> (leaderIndex + replica) % Servers.COUNT)
                            .toList());
        }
        NewTopic topic = new NewTopic(TOPIC, replicasByPartition).configs(tuning.getSection("topic"));
        servers.retryRequest(
                "create the topic",
                () -> sendAdminRequest(
                        admin -> admin.createTopics(List.of(topic)).topicId(TOPIC)));
    }

    private <T> T sendAdminRequest(Function<Admin, KafkaFuture<T>> request) throws Exception {
        Admin admin = Admin.create(
                Map.<String, Object>of("bootstrap.servers", Servers.joinValues(servers::getClientAddress)));
        try {
            return request.apply(admin).get(ADMIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } finally {
            admin.close(Duration.ZERO);
        }
    }

    private Map<String, Object> createClientConfig(String section) {
        Map<String, Object> config = new HashMap<>(tuning.getSection("client"));
        config.putAll(tuning.getSection(section));
        config.put("bootstrap.servers", Servers.joinValues(servers::getClientAddress));
        return config;
    }
}
