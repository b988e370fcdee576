import asyncio
import time

from support import SdkTest, create_event, create_ready, format_messages, record_offsets, wait_until

from callswitch import Client

CLOSING = {"type": "closing", "code": "unavailable", "reason": "draining", "retry_ms": 1}


def start_stream(*messages):
    return lambda request: request.start_stream(*messages)


def send_problem(*problem):
    return lambda request: request.send_problem(*problem)


class ResumptionTest(SdkTest):
    async def test_resumes_after_disconnect_at_any_byte(self):
        def format_event(offset):
            return format_messages(create_event(offset, type="future.type", text="é"))

        def respond(request):
            offset = int(request.query["after_offset"]) + 1
            request.start_stream(create_ready(0), create_event(offset - 1), {"type": "future_message"})
            content = format_event(offset) + format_event(offset + 1)
            request.writer.write(
                b"%x\r\n%s" % (len(content), content[: len(format_event(offset)) + len(node.requests)])
            )
            request.disconnect()

        node, client = await self.connect_node(respond)
        offsets = []
        client.consume_events(record_offsets(offsets), after_offset=100)
        await node.wait_for_request(len(format_event(101)))

        self.assertEqual(offsets, list(range(101, 101 + len(offsets))))
        self.assertGreaterEqual(len(offsets), len(format_event(101)))

    async def test_resumes_from_heartbeat_through_proxy_errors_and_stops_on_cursor_expired(self):
        node, client = await self.connect_node(
            start_stream({**CLOSING, "retry_ms": 600_000}),
            lambda request: request.send_response(503, "application/problem+json", b'{"status": 503}'),
            start_stream(create_ready(0), {"type": "heartbeat", "scanned_offset": 9}, CLOSING),
            lambda request: request.send_response(404, "text/plain", b"No route"),
            send_problem(410, "cursor_expired", "expired"),
        )

        await self.assert_fails("cursor_expired", "expired", client.consume_events(print).wait_until_stopped())
        self.assertEqual(node.requests[-1].query["after_offset"], "9")

    async def test_leaves_silent_gateway(self):
        node, client = await self.connect_node(start_stream(create_ready(3), create_event(1)))
        client.consume_subscription("a", record_offsets([]), idle_timeout=0.5)
        request = await node.wait_for_request(1)

        self.assertEqual((request.query["after_offset"], request.query["resume_epoch"]), ("1", "3"))
        self.assertEqual(request.query["instance_id"], node.requests[0].query["instance_id"])

    async def test_moves_only_to_configured_gateway(self):
        foreign = await self.start_node()
        node, client = await self.connect_node(
            start_stream(create_ready(0), {**CLOSING, "gateway_url": foreign.url}), start_stream(create_ready(0))
        )
        client.consume_events(print)
        await node.wait_for_request(1)

        self.assertEqual(foreign.requests, [])

    async def test_superseded_consumer_stops(self):
        node, client = await self.connect_node(start_stream(create_ready(), {"type": "superseded", "reason": "seek"}))
        consumer = client.consume_subscription("a", print)

        await self.assert_fails("consumer_superseded", "rejected", consumer.wait_until_stopped())
        self.assertEqual(len(node.requests), 1)

    async def test_resumes_at_cursor_that_has_passed_received_events(self):
        node, client = await self.connect_node(
            start_stream(create_ready(), create_event(1), CLOSING),
            send_problem(409, "cursor_conflict", "rejected"),
            start_stream(create_ready(2, 5), create_event(6)),
        )
        offsets = []
        client.consume_subscription("a", record_offsets(offsets))
        await wait_until("both events are handled", lambda: offsets == [1, 6])

        self.assertNotIn("after_offset", node.requests[2].query)

    async def test_extends_timeout_while_gateway_validates_stored_offset(self):
        def respond(request):
            if request.path == "/healthz":
                request.send_json()
            else:
                asyncio.get_running_loop().call_later(0.5, request.start_stream, create_ready(1, 5))

        _, client = await self.connect_node(respond)
        consumer = client.consume_subscription("a", print, after_offset=5, idle_timeout=0.2)
        await asyncio.wait_for(consumer.wait_until_ready(), 60)

        self.assertEqual(consumer.processed_offset, 5)

    async def test_reads_ready_although_buffer_is_full(self):
        events = [create_event(offset) for offset in range(1, 8194)]
        node, client = await self.connect_node(
            start_stream(create_ready(), *events[:-3]), start_stream(create_ready(2))
        )
        is_unblocked = asyncio.Event()
        consumer = client.consume_subscription("a", lambda _: is_unblocked.wait(), idle_timeout=60)
        request = await node.wait_for_request(0)
        await wait_until("a keepalive shows the backlog", lambda: node.acks)
        request.send_messages(*events[-3:], CLOSING)
        await node.wait_for_request(1)
        is_unblocked.set()

        await wait_until("every event is handled", lambda: consumer.processed_offset == len(events))


class OwnershipTest(SdkTest):
    async def test_starts_no_handler_after_session_timeout_until_keepalive_is_confirmed(self):
        node, client = await self.connect_node(start_stream(create_ready(), create_event(1), create_event(2)))
        confirm_ack, node.respond_to_ack = node.respond_to_ack, lambda _: None
        offsets = []

        async def handle_event(event):
            offsets.append(event["offset"])
            if len(offsets) == 1:
                time.sleep(4.6)  # noqa: ASYNC251

        client.consume_subscription("a", handle_event, standby=True, idle_timeout=60)
        await wait_until("an acknowledgment is repeated", lambda: len(node.acks) >= 2)
        self.assertEqual(offsets, [1])
        node.respond_to_ack = confirm_ack
        await wait_until("the second event is handled", lambda: offsets == [1, 2])

    async def test_consumer_with_backlog_detects_successor(self):
        node, client = await self.connect_node(start_stream(create_ready(), *map(create_event, range(1, 2000))))
        node.respond_to_ack = send_problem(409, "consumer_superseded", "rejected")
        consumer = client.consume_subscription("a", lambda _: asyncio.sleep(0.05), ack_interval=600, idle_timeout=600)

        await self.assert_fails("consumer_superseded", "rejected", consumer.wait_until_stopped())
        self.assertLess(consumer.processed_offset, 1999)

    async def test_stop_during_reconnect_acknowledges_under_new_epoch(self):
        node, client = await self.connect_node(start_stream(create_ready(), create_event(1)), lambda _: None)
        offsets = []
        consumer = client.consume_subscription("a", record_offsets(offsets), ack_interval=600, idle_timeout=60)
        await wait_until("the event is handled", lambda: offsets)
        confirm_ack, node.respond_to_ack = node.respond_to_ack, send_problem(409, "consumer_superseded", "rejected")
        node.requests[0].disconnect()
        request = await node.wait_for_request(1)
        consumer.stop()
        await wait_until("the old epoch is refused", lambda: node.acks)
        node.respond_to_ack = confirm_ack
        request.start_stream(create_ready(2, 1), create_event(2))
        await consumer.wait_until_stopped()

        self.assertEqual((offsets, node.acks[-1]["consumer_epoch"], node.acks[-1]["offset"]), ([1], 2, 1))

    async def test_stop_fails_if_handled_events_cannot_be_acknowledged(self):
        node, client = await self.connect_node(start_stream(create_ready(), create_event(1)))
        node.respond_to_ack = send_problem(409, "consumer_superseded", "rejected")

        async def stop_consumer(_):
            consumer.stop()

        consumer = client.consume_subscription("a", stop_consumer, standby=True, idle_timeout=60)

        await self.assert_fails("consumer_superseded", "rejected", consumer.wait_until_stopped())

    async def test_holds_partition_while_gateway_validates_loaded_offset(self):
        node, client = await self.connect_node(start_stream(create_ready(1, 3), create_event(4)), lambda _: None)
        offsets = []

        async def load_offset(partition, cursor):
            return partition + cursor + 2

        client.consume_subscription(
            "a", record_offsets(offsets), standby=True, load_offset=load_offset, idle_timeout=60
        )
        request = await node.wait_for_request(1)
        await wait_until("a keepalive arrives", lambda: node.acks)
        self.assertEqual((request.query["after_offset"], request.query["standby"]), ("5", "false"))
        self.assertEqual((node.acks[0]["offset"], node.requests[0].writer.is_closing()), (0, False))
        request.start_stream(create_ready(2, 5), create_event(6))

        await wait_until("only the later event is handled", lambda: offsets == [6])

    async def test_rejects_loaded_offset_that_is_no_integer(self):
        _, client = await self.connect_node(start_stream(create_ready(), create_event(1)))
        consumer = client.consume_subscription("a", print, load_offset=lambda *_: asyncio.sleep(0, "5"))

        with self.assertRaisesRegex(ValueError, "load_offset"):
            await consumer.wait_until_ready()

    async def test_acknowledges_unmatched_range_of_consecutive_heartbeats(self):
        heartbeats = [{"type": "heartbeat", "scanned_offset": offset, "unmatched_event_count": 4} for offset in (5, 9)]
        node, client = await self.connect_node(start_stream(create_ready(), *heartbeats))
        client.consume_subscription("a", print, idle_timeout=60)
        await wait_until("the heartbeats are acknowledged", lambda: node.acks)

        self.assertEqual((node.acks[0]["offset"], node.acks[0]["unmatched_event_count"]), (9, 8))

    async def test_close_acknowledges_handled_events(self):
        node = await self.start_node(start_stream(create_ready(), create_event(1)))
        offsets = []
        async with Client([node.url], "token") as client:
            client.consume_subscription("a", record_offsets(offsets), ack_interval=600, idle_timeout=60)
            await wait_until("the event is handled", lambda: offsets)

        self.assertEqual(node.acks[-1]["offset"], 1)
