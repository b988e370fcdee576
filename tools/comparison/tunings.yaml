# The peers' configurations. docs/contributors/peer-benchmark.md describes the keys; journal/decisions/peer-tuning.md has the measurements.
tunings:
  # Kafka's defaults and its start script's JVM options, with buffers and batches that do not limit the rate.
  kafka:
    system: kafka
    partitions: 3
    leader_site: central
    producers: 1
    poll_pause_ms: 0
    jvm_options: -Xms1g -Xmx1g -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:InitiatingHeapOccupancyPercent=35
    server.offsets.topic.num.partitions: 3
    server.socket.send.buffer.bytes: -1
    server.socket.receive.buffer.bytes: -1
    server.replica.socket.receive.buffer.bytes: -1
    server.replica.fetch.max.bytes: 8388608
    topic.min.insync.replicas: 2
    producer.acks: all
    producer.enable.idempotence: true
    producer.batch.size: 524288
    producer.buffer.memory: 268435456
    producer.send.buffer.bytes: -1
    consumer.auto.commit.interval.ms: 1000
    consumer.max.poll.records: 50000
    consumer.max.partition.fetch.bytes: 8388608
    consumer.receive.buffer.bytes: -1

  kafka-unsynced:
    extends: kafka
    partitions: 1
    producer.linger.ms: 2
    # A broker handles one request of a connection at a time, so further ones would only queue as smaller batches.
    producer.max.in.flight.requests.per.connection: 1

  kafka-unsynced-low-cpu:
    extends: kafka
    partitions: 1
    producer.linger.ms: 10

  kafka-unsynced-high-rate:
    extends: kafka
    producer.linger.ms: 10
    producer.max.in.flight.requests.per.connection: 1
    producer.compression.type: lz4
    producer.batch.size: 8000000
    producer.max.request.size: 8388608
    topic.max.message.bytes: 8388608

  kafka-synced:
    extends: kafka
    topic.flush.messages: 1
    partitions: 1
    producer.linger.ms: 0
    producer.max.in.flight.requests.per.connection: 1

  kafka-synced-low-cpu:
    extends: kafka-synced
    producer.linger.ms: 10

  kafka-synced-high-rate:
    extends: kafka-unsynced-high-rate
    topic.flush.messages: 1

  # One producer cannot carry the largest site's events, since it sends one batch for each round trip and commit.
  kafka-synced-sites:
    extends: kafka-synced
    producers: 3

  kafka-synced-failover:
    extends: kafka-synced
    server.broker.session.timeout.ms: 500
    server.broker.heartbeat.interval.ms: 100
    server.replica.fetch.backoff.ms: 50
    server.replica.fetch.wait.max.ms: 100
    server.replica.socket.timeout.ms: 250
    client.request.timeout.ms: 250
    client.socket.connection.setup.timeout.ms: 250
    client.socket.connection.setup.timeout.max.ms: 250
    client.retry.backoff.ms: 20
    client.retry.backoff.max.ms: 50
    consumer.fetch.max.wait.ms: 100

  nats:
    system: nats
    executable: /usr/sbin/nats-server
    streams: 3
    consumer_replicas: 3
    consumer_memory_storage: false
    ack_policy: all
    pull_expiry_ms: 30000
    publish_timeout_ms: 5000
    ack_wait_ms: 30000
    max_pending_publishes: 12000

  nats-unsynced:
    extends: nats
    consumer_memory_storage: true
    environment.GOGC: 400

  # The upper bound of NATS, with a weaker guarantee: cursors are neither acknowledged nor replicated.
  nats-unacknowledged:
    extends: nats-unsynced
    consumer_replicas: 1
    ack_policy: none

  nats-unsynced-failover:
    extends: nats
    # After a fault, a cumulative acknowledgment could cover messages that never arrived.
    ack_policy: explicit
    pull_expiry_ms: 1000
    publish_timeout_ms: 1000
    ack_wait_ms: 5000
