import asyncio

from support import SdkTest, create_event, create_ready, record_offsets, wait_until

from callswitch import get_partition_context


class HandlerTest(SdkTest):
    async def start_consumer(self, messages, handler, **options):
        self.node, client = await self.connect_node(lambda request: request.start_stream(create_ready(), *messages))
        return client.consume_subscription("a", handler, idle_timeout=60, retry_delay=0.01, **options)

    def get_acked_offset(self):
        return max((ack.get("offset", 0) for ack in self.node.acks), default=0)

    async def test_retries_only_failed_event_and_stops_before_it(self):
        for concurrency in (1, 8):
            offsets = []

            async def fail_second_event(event, offsets=offsets):
                offsets.append(event["offset"])
                if event["offset"] == 2:
                    raise KeyError("second")

            events = map(create_event, (1, 2, 3))
            consumer = await self.start_consumer(events, fail_second_event, max_attempts=3, concurrency=concurrency)

            with self.assertRaisesRegex(KeyError, "second"):
                await consumer.wait_until_stopped()
            self.assertEqual((offsets, self.get_acked_offset()), ([1, 2, 2, 2], 1))

    async def test_passes_timed_out_event_to_dead_letter_handler(self):
        dead_letters = []

        async def save_dead_letter(event, error):
            dead_letters.append((event["offset"], error.code))
            if event["offset"] == 2:
                raise OSError("full")

        consumer = await self.start_consumer(
            map(create_event, (1, 2)),
            lambda _: asyncio.sleep(600),
            handler_timeout=0.2,
            on_dead_letter=save_dead_letter,
        )

        with self.assertRaisesRegex(OSError, "full"):
            await consumer.wait_until_stopped()
        self.assertEqual((dead_letters, self.get_acked_offset()), ([(1, "handler_timeout"), (2, "handler_timeout")], 1))

    async def test_stop_during_retry_delay_leaves_event_unhandled(self):
        async def stop_and_fail(_):
            consumer.stop()
            raise KeyError

        consumer = await self.start_consumer([create_event(1)], stop_and_fail, max_attempts=2)
        await consumer.wait_until_stopped()

        self.assertEqual(self.get_acked_offset(), 0)

    async def test_slow_call_delays_only_itself_and_its_successors(self):
        lineage = {"sources": [{"interaction_id": "c1"}, {"interaction_id": "c2"}], "targets": []}
        join = create_event(4, "c4", type="call.joined", data=lineage)
        events = [create_event(1), create_event(2, "c2"), create_event(3, "c3"), join, create_event(5, "c4")]
        offsets = []
        is_unblocked = asyncio.Event()

        async def handle_event(event):
            if event["offset"] == 1:
                await is_unblocked.wait()
            offsets.append(event["offset"])

        await self.start_consumer(events, handle_event, concurrency=8)
        await wait_until("calls are acknowledged", lambda: any("calls" in ack for ack in self.node.acks))
        self.assertEqual([ack["calls"] for ack in self.node.acks if "calls" in ack], [{"c2": 2, "c3": 3}])
        self.assertEqual((offsets, self.get_acked_offset()), ([2, 3], 0))
        is_unblocked.set()

        await wait_until("the rest follows in order", lambda: offsets == [2, 3, 1, 4, 5])

    async def test_reads_message_that_frees_call_behind_more_events_than_it_buffers(self):
        barrier = {"type": "barriers", "call_ids": ["c1"], "complete_offset": 0}
        stale_release = {"type": "barriers", "call_ids": [], "complete_offset": 0}
        offsets = []
        messages = [barrier, *map(create_event, range(1, 10_001)), stale_release, create_event(10_001, "c2")]
        consumer = await self.start_consumer(messages, record_offsets(offsets), concurrency=8, partition=0)
        await wait_until("the other call is handled", lambda: offsets)
        self.assertEqual((offsets, consumer.processed_offset), ([10_001], 0))
        self.assertEqual(self.node.requests[0].headers["callswitch-barriers"], "client")
        self.node.requests[0].send_messages({**stale_release, "complete_offset": 10_001})

        await wait_until("the call is handled", lambda: offsets == [10_001, *range(1, 10_001)])

    async def test_acknowledges_only_awaited_call_ahead_of_slow_one(self):
        request = {"type": "ack_request", "through_offset": 3, "call_ids": ["c3"]}
        is_unblocked = asyncio.Event()

        async def handle_event(event):
            if event["offset"] == 1:
                await is_unblocked.wait()

        messages = [create_event(1), create_event(2, "c2"), create_event(3, "c3"), request]
        await self.start_consumer(messages, handle_event, concurrency=8, ack_interval=600)
        calls = await wait_until("a call is acknowledged", lambda: [a["calls"] for a in self.node.acks if "calls" in a])
        is_unblocked.set()

        self.assertEqual(calls, [{"c3": 3}])

    async def test_handler_that_never_suspends_lets_event_loop_run(self):
        seen_counts = set()
        offsets = []

        async def handle_event(event):
            offsets.append(get_partition_context().processed_offset)
            sum(range(100_000))

        await self.start_consumer(map(create_event, range(1, 201)), handle_event)
        await wait_until("all are handled", lambda: seen_counts.add(len(offsets)) or len(offsets) == 200)

        self.assertEqual(offsets, list(range(200)))
        self.assertGreater(len(seen_counts), 2)
