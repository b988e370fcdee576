# The tunings that journal/decisions/peer-tuning.md compares. Pass this file with --tunings to repeat that on other hardware.
# s: Kafka synced; u: Kafka unsynced; n: NATS; p: partitions or streams; l: linger.ms; r: consumer replicas.
tunings:
  s: {extends: kafka, topic.flush.messages: 1}
  s-p1-l0: {extends: s, partitions: 1, producer.linger.ms: 0}
  s-p1-l2: {extends: s, partitions: 1, producer.linger.ms: 2}
  s-p1-l5: {extends: s, partitions: 1, producer.linger.ms: 5}
  s-p1-l10: {extends: s, partitions: 1, producer.linger.ms: 10}
  s-p1-l20: {extends: s, partitions: 1, producer.linger.ms: 20}
  s-p3-l1: {extends: s, partitions: 3, producer.linger.ms: 1}
  s-p3-l5: {extends: s, partitions: 3, producer.linger.ms: 5}
  s-p3-l10: {extends: s, partitions: 3, producer.linger.ms: 10}
  s-p3-l20: {extends: s, partitions: 3, producer.linger.ms: 20}
  s-p12-l10: {extends: s, partitions: 12, producer.linger.ms: 10}
  u-p1-l0: {extends: kafka, partitions: 1, producer.linger.ms: 0}
  u-p1-l1: {extends: kafka, partitions: 1, producer.linger.ms: 1}
  u-p1-l2: {extends: kafka, partitions: 1, producer.linger.ms: 2}
  u-p1-l5: {extends: kafka, partitions: 1, producer.linger.ms: 5}
  u-p1-l10: {extends: kafka, partitions: 1, producer.linger.ms: 10}
  u-p3-l2: {extends: kafka, partitions: 3, producer.linger.ms: 2}
  u-p3-l5: {extends: kafka, partitions: 3, producer.linger.ms: 5}
  s-p1-l5-lz4: {extends: s-p1-l5, producer.compression.type: lz4}
  s-p1-l5-zstd: {extends: s-p1-l5, producer.compression.type: zstd}
  s-p1-l5-zgc: {extends: s-p1-l5, jvm_options: -Xms2g -Xmx2g -XX:+UseZGC -XX:+AlwaysPreTouch}
  s-p1-l5-parallel: {extends: s-p1-l5, jvm_options: -Xms2g -Xmx2g -XX:+UseParallelGC -XX:+AlwaysPreTouch}
  s-p1-l5-heap: {extends: s-p1-l5, jvm_options: -Xms4g -Xmx4g -XX:+UseG1GC -XX:+AlwaysPreTouch}
  s-p1-l5-threads: {extends: s-p1-l5, server.num.io.threads: 2, server.num.network.threads: 2}
  s-p1-l5-network: {extends: s-p1-l5, server.num.network.threads: 8}
  s-p1-l5-inflight: {extends: s-p1-l5, producer.max.in.flight.requests.per.connection: 1}
  s-p1-l5-pause: {extends: s-p1-l5, poll_pause_ms: 5}
  s-p1-l5-fetch: {extends: s-p1-l5, consumer.fetch.min.bytes: 131072, consumer.fetch.max.wait.ms: 10}
  s-p1-l0-inflight: {extends: s-p1-l0, producer.max.in.flight.requests.per.connection: 1}
  s-p3-l1-inflight: {extends: s-p3-l1, producer.max.in.flight.requests.per.connection: 1}
  s-p1-l10-inflight: {extends: s-p1-l10, producer.max.in.flight.requests.per.connection: 1}
  s-p1-l0-producers: {extends: s-p1-l0-inflight, producers: 3}
  s-p1-l0-inflight-zgc: {extends: s-p1-l0-inflight, jvm_options: -Xms2g -Xmx2g -XX:+UseZGC -XX:+AlwaysPreTouch}
  s-p1-l0-preallocate: {extends: s-p1-l0-inflight, topic.preallocate: true, topic.segment.bytes: 2147483647, topic.index.interval.bytes: 4194304}
  u-p1-l0-inflight: {extends: u-p1-l0, producer.max.in.flight.requests.per.connection: 1}
  u-p1-l2-inflight: {extends: u-p1-l2, producer.max.in.flight.requests.per.connection: 1}
  s-rate-lz4: {extends: kafka-synced-high-rate, producer.compression.type: lz4}
  s-rate-plain: {extends: kafka-synced-high-rate, producer.compression.type: none}
  n-p3-r3: {extends: nats, consumer_memory_storage: true, environment.GOGC: 400}
  n-p3-r1: {extends: n-p3-r3, consumer_replicas: 1}
  n-p1-r1: {extends: n-p3-r1, streams: 1}
  n-p3-r1-noack: {extends: n-p3-r1, ack_policy: none}
  s-failover-1000:
    extends: kafka-synced-failover
    server.broker.session.timeout.ms: 1000
    server.broker.heartbeat.interval.ms: 200
    server.replica.socket.timeout.ms: 500
    client.request.timeout.ms: 500

  # For --mode sites.
  kafka-synced-nearest-replica:
    extends: kafka-synced-sites
    server.replica.selector.class: org.apache.kafka.common.replica.RackAwareReplicaSelector
  kafka-synced-large-batches:
    extends: kafka-synced
    producer.batch.size: 8000000
    producer.max.request.size: 8388608
    topic.max.message.bytes: 8388608
