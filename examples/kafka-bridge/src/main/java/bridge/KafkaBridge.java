package bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Copies every event into a Kafka topic. Each transaction holds a batch of events and the offset of its last one. */
public final class KafkaBridge {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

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
        var cursorPartition = new TopicPartition(topic + "-cursor", 0);
        var builder =
                CallswitchClient.builder().gatewayUrls(urls.split(",", -1)).token(token);
        Optional.ofNullable(System.getenv("CALLSWITCH_CA_CERTIFICATE"))
                .map(Path::of)
                .ifPresent(builder::caCertificate);
        try (var client = builder.build();
                var producer = new KafkaProducer<>(
                        Map.<String, Object>of("bootstrap.servers", servers, "transactional.id", name),
                        new StringSerializer(),
                        new ByteArraySerializer())) {
            createTopics(servers, topic, cursorPartition.topic());
            client.getSubscriptions()
                    .createSubscription(name, Filter.ALL, Subscription.Start.EARLIEST)
                    .join();
            // This fences the previous instance and ends its transaction, so the cursor cannot change afterwards.
            producer.initTransactions();
            var consumer = client.consumeSubscription(name).batchLimits(5000, Duration.ZERO);
            readCursor(servers, cursorPartition).ifPresent(consumer::afterOffset);
            System.out.println("Copying events to " + topic);
            consumer.startBatches((events, _) -> writeBatch(producer, topic, cursorPartition.topic(), events))
                    .getCompletion()
                    .join();
        }
    }

    private static void createTopics(String servers, String topic, String cursorTopic) throws Exception {
        try (Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", servers))) {
            Set<String> existingNames = admin.listTopics().names().get();
            admin.createTopics(Stream.of(
                                    new NewTopic(topic, Optional.of(1), Optional.empty()),
                                    new NewTopic(cursorTopic, Optional.of(1), Optional.empty())
                                            .configs(Map.of("cleanup.policy", "compact", "segment.bytes", "4194304")))
                            .filter(newTopic -> !existingNames.contains(newTopic.name()))
                            .toList())
                    .all()
                    .get();
        }
    }

    private static OptionalLong readCursor(String servers, TopicPartition partition) throws Exception {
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
            // Unlike the consumer's own end offset, this one includes a transaction whose commit marker is still in
            // transit.
            long endOffset = admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                    .partitionResult(partition)
                    .get()
                    .offset();
            consumer.assign(List.of(partition));
            OptionalLong cursor = OptionalLong.empty();
            while (consumer.position(partition) < endOffset) {
                for (ConsumerRecord<String, String> record : consumer.poll(POLL_TIMEOUT)) {
                    cursor = OptionalLong.of(Long.parseLong(record.value()));
                }
            }
            return cursor;
        }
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
