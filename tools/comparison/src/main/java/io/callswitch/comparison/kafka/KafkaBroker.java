package io.callswitch.comparison.kafka;

import io.callswitch.comparison.broker.Broker;
import io.callswitch.comparison.broker.PeerSites;
import io.callswitch.comparison.broker.Servers;
import io.callswitch.comparison.broker.Tuning;
import io.callswitch.launcher.LaunchException;
import io.callswitch.transport.affinity.ThreadPinning;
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
    private final PeerSites sites;
    private final List<List<String>> addressesBySite;
    private final List<TopicPartition> partitions;
    private final List<KafkaProducer<Integer, byte[]>> producers;
    private final ExecutorService consumerThreads = Executors.newCachedThreadPool();

    /** Starts the servers and creates the topic. */
    public KafkaBroker(Tuning tuning, Servers servers, PeerSites sites) {
        this.tuning = tuning;
        this.servers = servers;
        this.sites = sites;
        addressesBySite = IntStream.range(0, sites.getNames().size())
                .mapToObj(site -> IntStream.range(0, Servers.COUNT)
                        .mapToObj(index -> sites.connectToServer(site, index, servers.getSiteAddress(index, site)))
                        .toList())
                .toList();
        partitions = IntStream.range(0, tuning.getPositiveInteger("partitions"))
                .mapToObj(index -> new TopicPartition(TOPIC, index))
                .toList();
        KafkaServers.startServers(tuning, servers, addressesBySite);
        servers.waitUntil(
                "register all brokers",
                () -> sendAdminRequest(admin -> admin.describeCluster().nodes()).size() == Servers.COUNT);
        createTopic();
        producers = IntStream.range(0, sites.getCount() * tuning.getPositiveInteger("producers"))
                .mapToObj(index -> new KafkaProducer<>(
                        createClientConfig("producer", index), new IntegerSerializer(), new ByteArraySerializer()))
                .toList();
    }

    @Override
    public void startConsumer(int index, Consumer<byte[]> handler) {
        // A pause between polls trades latency for larger, cheaper fetches.
        long pauseNanos = TimeUnit.MILLISECONDS.toNanos(tuning.getInteger("poll_pause_ms"));
        Map<String, Object> config = createClientConfig("consumer", index);
        config.put("group.id", "application-" + index);
        config.put("auto.offset.reset", "earliest");
        var consumer = new KafkaConsumer<>(config, new ByteBufferDeserializer(), new ByteArrayDeserializer());
        consumer.assign(partitions);
        // Blocks until the group's coordinator is ready, which would otherwise take part of the warm-up.
        partitions.forEach(consumer::position);
        consumerThreads.execute(() -> {
            ThreadPinning.registerEventLoop();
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
        var _ = producers.get(selectProducer(key)).send(new ProducerRecord<>(TOPIC, key, event));
    }

    @Override
    public int getProducerCount() {
        return producers.size();
    }

    @Override
    public int selectProducer(int key) {
        return key % (producers.size() / sites.getCount()) * sites.getCount() + sites.selectPublishingSite(key);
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
            int leaderIndex = sites.isEmpty() ? controllerIndex + 1 + partition : findLeaderSite();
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

    private int findLeaderSite() {
        String site = tuning.getString("leader_site");
        if (!sites.getNames().contains(site)) {
            throw new LaunchException(
                    tuning.name() + ": leader_site must be one of " + sites.getNames() + ", but is " + site + ".");
        }
        return sites.getNames().indexOf(site);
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

    /** The clients of each kind take the sites in turn. */
    private Map<String, Object> createClientConfig(String section, int clientIndex) {
        Map<String, Object> config = new HashMap<>(tuning.getSection("client"));
        config.putAll(tuning.getSection(section));
        if (sites.isEmpty()) {
            config.put("bootstrap.servers", Servers.joinValues(servers::getClientAddress));
        } else {
            int siteIndex = clientIndex % sites.getCount();
            config.put("bootstrap.servers", String.join(",", addressesBySite.get(siteIndex)));
            config.put("client.rack", KafkaServers.formatSiteName(siteIndex));
        }
        return config;
    }
}
