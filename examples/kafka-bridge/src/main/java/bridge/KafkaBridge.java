package bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Copies every event into a Kafka topic. Each transaction holds a batch of events and the offset of its last one. */
public final class KafkaBridge {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    /** The JSON of a large conference's event exceeds Kafka's default limits of 1 MiB. */
    private static final int MAX_RECORD_BYTES = 16 << 20;

    private KafkaBridge() {}

    public static void main(String[] arguments) throws Exception {
        String urls = System.getenv("CALLSWITCH_URL");
        String token = System.getenv("CALLSWITCH_TOKEN");
        if (arguments.length != 2 || urls == null || token == null) {
            throw new IllegalArgumentException(
                    "Usage: KafkaBridge BOOTSTRAP_SERVERS TOPIC, with CALLSWITCH_URL and CALLSWITCH_TOKEN set");
        }
        String servers = arguments[0];
        String topic = arguments[1];
        String name = "kafka-" + topic;
        String cursorTopic = topic + "-cursor";
        var builder =
                CallswitchClient.builder().gatewayUrls(urls.split(",", -1)).token(token);
        Optional.ofNullable(System.getenv("CALLSWITCH_CA_CERTIFICATE"))
                .map(Path::of)
                .ifPresent(builder::caCertificate);
        try (var client = builder.build();
                var producer = new KafkaProducer<>(
                        Map.<String, Object>of(
                                "bootstrap.servers",
                                servers,
                                "transactional.id",
                                name,
                                "max.request.size",
                                MAX_RECORD_BYTES),
                        new StringSerializer(),
                        new ByteArraySerializer())) {
            createTopics(servers, topic, cursorTopic);
            client.getSubscriptions()
                    .createSubscription(name, Filter.ALL, Subscription.Start.EARLIEST)
                    .join();
            // This fences the previous instance and ends its transaction, so the cursor cannot change afterwards.
            producer.initTransactions();
            var consumer = client.consumeSubscription(name).batchLimits(5000, Duration.ZERO);
            // The subscription's own cursor may be of an earlier Kafka cluster, so an empty topic needs a seek.
            readCursor(servers, producer, topic, cursorTopic)
                    .ifPresentOrElse(
                            consumer::afterOffset,
                            () -> client.sendGatewayRequest(
                                            "POST", "/v1/subscriptions/" + name + "/seek", Map.of("start", "earliest"))
                                    .join());
            System.out.println("Copying events to " + topic);
            consumer.startBatches((events, _) -> writeBatch(producer, topic, cursorTopic, events))
                    .getCompletion()
                    .join();
        }
    }

    private static void createTopics(String servers, String topic, String cursorTopic) throws Exception {
        try (Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", servers))) {
            Set<String> existingNames = admin.listTopics().names().get();
            admin.createTopics(Stream.of(
                                    new NewTopic(topic, Optional.of(1), Optional.empty())
                                            .configs(Map.of("max.message.bytes", String.valueOf(MAX_RECORD_BYTES))),
                                    new NewTopic(cursorTopic, Optional.of(1), Optional.empty())
                                            .configs(Map.of("cleanup.policy", "compact", "segment.bytes", "4194304")))
                            .filter(newTopic -> !existingNames.contains(newTopic.name()))
                            .toList())
                    .all()
                    .get();
        }
    }

    /** Returns the last committed offset. Throws if only one of the topics was ever written, because events would be repeated or omitted. */
    private static OptionalLong readCursor(
            String servers, KafkaProducer<?, ?> producer, String topic, String cursorTopic) throws Exception {
        try (Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", servers));
                var consumer = new KafkaConsumer<>(
                        Map.<String, Object>of(
                                "bootstrap.servers",
                                servers,
                                "isolation.level",
                                "read_committed",
                                "auto.offset.reset",
                                "earliest"),
                        new StringDeserializer(),
                        new StringDeserializer())) {
            OptionalLong cursor = readValues(admin, consumer, producer.partitionsFor(cursorTopic))
                    .mapToLong(Long::parseLong)
                    .max();
            boolean topicWritten = readValues(admin, consumer, producer.partitionsFor(topic))
                            .findAny()
                            .isPresent()
                    || consumer.beginningOffsets(consumer.assignment()).values().stream()
                            .anyMatch(offset -> offset > 0);
            if (topicWritten != cursor.isPresent()) {
                throw new IllegalStateException(
                        topicWritten
                                ? cursorTopic + " has no cursor for the records of " + topic + ". Use a new topic."
                                : cursorTopic + " has a cursor, but " + topic + " is empty. Delete " + cursorTopic
                                        + " too.");
            }
            return cursor;
        }
    }

    /** Lazily reads the committed values of all of a topic's partitions. */
    private static Stream<String> readValues(
            Admin admin, KafkaConsumer<String, String> consumer, List<PartitionInfo> partitions) throws Exception {
        // Unlike the consumer's own end offsets, these include a transaction whose commit marker is still in transit.
        var endOffsets = admin.listOffsets(partitions.stream()
                        .collect(toMap(
                                info -> new TopicPartition(info.topic(), info.partition()), _ -> OffsetSpec.latest())))
                .all()
                .get();
        consumer.assign(endOffsets.keySet());
        return Stream.generate(() -> consumer)
                .takeWhile(_ -> endOffsets.entrySet().stream()
                        .anyMatch(end ->
                                consumer.position(end.getKey()) < end.getValue().offset()))
                .flatMap(_ -> StreamSupport.stream(consumer.poll(POLL_TIMEOUT).spliterator(), false))
                .map(ConsumerRecord::value);
    }

    /** The commit fails if any send has failed, which ends the process. */
    private static void writeBatch(
            KafkaProducer<String, byte[]> producer, String topic, String cursorTopic, List<Event> events) {
        producer.beginTransaction();
        for (Event event : events) {
            var _ = producer.send(new ProducerRecord<>(topic, event.getCallId(), event.getBytes()));
        }
        var _ = producer.send(new ProducerRecord<>(
                cursorTopic,
                "offset",
                Long.toString(events.getLast().getOffset()).getBytes(UTF_8)));
        producer.commitTransaction();
    }
}
