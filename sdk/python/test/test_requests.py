import asyncio
import hashlib
import time
import uuid
from decimal import Decimal

from support import Request, SdkTest, create_event, create_ready, record_offsets, wait_until

from callswitch import Client

HANGUP = {"type": "hangup"}
ORIGINATE = {"type": "originate", "to": "200"}


def refuse(request):
    request.send_problem(503, "call_offline", "refused")


def compute_shard(request_id):
    return int.from_bytes(hashlib.sha256(b"dialer\xff" + request_id.encode()).digest()[8:16], signed=True) % 8


def send_shards(request, creation_shards, offline_shards=()):
    request.send_json(
        application="dialer", shard_count=8, creation_shards=creation_shards, offline_shards=offline_shards
    )


class RetryTest(SdkTest):
    async def test_retries_with_one_uuid_v7_and_returns_unknown_fields(self):
        node, client = await self.connect_node(
            refuse,
            Request.disconnect,
            lambda request: request.send_response(502, "text/html", b"Bad gateway"),
            lambda request: request.send_problem(504, "outcome_unknown", "unknown"),
            lambda request: request.send_json(future_field=1),
        )

        self.assertEqual(await client.send_command("c1", HANGUP), {"future_field": 1})
        (request_id,) = {request.body["request_id"] for request in node.requests}
        self.assertEqual((len(node.requests), uuid.UUID(request_id).version), (5, 7))

    async def test_names_the_tenant_of_an_operator(self):
        node, client = await self.connect_node(lambda request: request.send_json(), tenant="acme")

        await client.send_command("c1", HANGUP)
        self.assertEqual(node.requests[0].headers["callswitch-tenant"], "acme")

    async def test_does_not_retry_final_errors(self):
        for status, code, outcome in [
            (409, "call_superseded", "rejected"),
            (401, "unauthorized", "refused"),
            (410, "request_expired", "expired"),
        ]:
            problem = (status, code, outcome)
            node, client = await self.connect_node(
                lambda request, p=problem: request.send_problem(*p, successors=["c2"])
            )

            error = await self.assert_fails(code, outcome, client.send_command("c1", {**HANGUP, "request_id": "r"}))
            self.assertEqual((error.successors, error.request_id, len(node.requests)), (["c2"], "r", 1))

    async def test_refusal_after_unanswered_attempt_leaves_outcome_unknown(self):
        _, client = await self.connect_node(Request.disconnect, refuse, timeout=1)

        await self.assert_fails("outcome_unknown", "unknown", client.send_command("c1", HANGUP))

    async def test_command_that_reaches_no_node_is_refused(self):
        node, client = await self.connect_node(timeout=1)
        node.close()

        await self.assert_fails("unavailable", "refused", client.send_command("c1", HANGUP))

    async def test_leaves_unresponsive_node(self):
        nodes = [await self.start_node(), await self.start_node(Request.send_json)]
        async with Client([node.url for node in nodes], "token", attempt_timeout=0.2) as client:
            client._gateways.current_url = nodes[0].url
            await client.send_command("c1", HANGUP)

        self.assertEqual(nodes[0].requests[0].body, nodes[1].requests[0].body)

    async def test_does_not_repeat_seek_whose_outcome_is_unknown(self):
        node, client = await self.connect_node(Request.disconnect)

        await self.assert_fails("outcome_unknown", "unknown", client.seek_subscription("a", {"start": "latest"}))
        self.assertEqual(len(node.requests), 1)

    async def test_timeout_and_close_end_unanswered_command_as_unknown(self):
        node, client = await self.connect_node(attempt_timeout=60)
        command = asyncio.create_task(client.send_command("c1", HANGUP))
        await node.wait_for_request(0)
        await self.assert_fails("outcome_unknown", "unknown", client.send_command("c1", HANGUP, timeout=1))
        await client.close()

        await self.assert_fails("outcome_unknown", "unknown", command)
        await self.assert_fails("aborted", "refused", client.send_command("c1", HANGUP))

    async def test_waits_for_delay_of_overloaded_cluster(self):
        def refuse_overloaded(request):
            request.send_problem(429, "overloaded", "refused", retry_after_ms=300)

        _, client = await self.connect_node(refuse_overloaded, refuse_overloaded, Request.send_json)
        await self.assert_fails("overloaded", "refused", client.send_command("c1", HANGUP, retry_overloaded=False))
        start_time = time.monotonic()
        await client.send_command("c1", HANGUP)

        self.assertGreaterEqual(time.monotonic() - start_time, 0.3)


class InputTest(SdkTest):
    async def test_ids_and_filter_values_stay_text(self):
        node, client = await self.connect_node(Request.send_json)
        await client.get_call("a/../b?\r\nx: é")
        await client.get_snapshot({"queues": ["a&types=b", "c d"]})

        self.assertEqual(node.requests[0].path, "/v1/calls/a%2F..%2Fb%3F%0D%0Ax%3A%20%C3%A9")
        self.assertEqual(node.requests[1].query, {"queues": "a&types=b,c d"})

    async def test_invalid_input_gets_error_that_names_it(self):
        node, client = await self.connect_node()
        handler = record_offsets([])
        for pattern, run in [
            ("URL", lambda: Client(node.url, "token")),
            ("URL", lambda: Client([f"{node.url},{node.url}"], "token")),
            ("token", lambda: Client([node.url], None)),
            ("token", lambda: Client([node.url], "a\nb")),
            ("timeout", lambda: Client([node.url], "token", timeout=0)),
            ("valid id", lambda: client.get_call("..")),
            ("percent-encoded", lambda: client.send_request("GET", "/a b")),
            ("'queue'", lambda: client.get_snapshot({"queue": ["a"]})),
            ("must be a list", lambda: client.get_snapshot({"queues": "sales"})),
            ("concurrency", lambda: client.consume_events(handler, concurrency=0)),
            ("standby", lambda: client.consume_events(handler, standby=True)),
            ("after_offset", lambda: client.consume_subscription("a", handler, after_offset="5")),
        ]:
            with self.subTest(pattern), self.assertRaisesRegex((TypeError, ValueError), pattern):
                await run()
        await self.assert_fails("request_too_large", "rejected", client.send_command("c1", {"text": "é" * 40_000}))
        self.assertEqual(node.requests, [])

    async def test_numbers_are_sent_back_unchanged(self):
        content = b'{"a":[9007199254740993,0.5,-0.12345678901234567891,1E+400]}'
        node, client = await self.connect_node(lambda request: request.send_response(200, "application/json", content))
        body = await client.send_request("GET", "/")
        await client.send_request("PUT", "/", body)

        self.assertEqual([type(number) for number in body["a"]], [int, float, Decimal, Decimal])
        self.assertEqual(node.requests[1].content, content)

    async def test_continues_journal_of_conference_in_call_of_first_page(self):
        node, client = await self.connect_node(
            lambda request: request.send_json(events=[create_event(1, "c7")], has_more=True, truncated=True),
            lambda request: request.send_json(events=[create_event(2, "c7")], has_more=False, truncated=False),
        )
        journal = await client.get_journal("f1")

        self.assertEqual((len(journal.events), journal.truncated), (2, True))
        self.assertEqual(
            (node.requests[1].path, node.requests[1].query), ("/v1/calls/c7/events", {"after_sequence": "1"})
        )


class SiteTest(SdkTest):
    async def test_creates_calls_on_shards_of_site_or_beside_related_call(self):
        node, client = await self.connect_node(
            lambda request: send_shards(request, [2, 5]) if request.query else request.send_json(), site="east"
        )
        for _ in range(20):
            await client.create_call(ORIGINATE)

        self.assertLessEqual({compute_shard(r.body["request_id"]) for r in node.requests if r.content}, {2, 5})
        self.assertEqual(compute_shard(await client.generate_creation_id("c7-3f")), 7)

    async def test_replaces_only_generated_id_that_had_no_effect(self):
        for respond_first, command, expected_count in [
            (refuse, ORIGINATE, 2),
            (Request.disconnect, ORIGINATE, 1),
            (refuse, {**ORIGINATE, "request_id": "r"}, 1),
        ]:
            request_ids = []

            def respond(request, request_ids=request_ids, respond_first=respond_first):
                if request.content:
                    request_ids.append(request.body["request_id"])
                    (respond_first if len(request_ids) == 1 else Request.send_json)(request)
                else:
                    shard = compute_shard(request_ids[0])
                    send_shards(request, [(shard + 1) % 8], [shard])

            _, client = await self.connect_node(respond, attempt_timeout=30)
            await client.create_call(command)

            self.assertEqual(len(set(request_ids)), expected_count)

    async def test_fails_over_from_site_and_returns_with_stream(self):
        streams = []
        serving_sites = {"east", "west"}

        def respond(site, request):
            if request.path != "/healthz" and site not in serving_sites:
                request.send_problem(503, "unavailable", "refused")
            elif request.path == "/v1/events":
                streams.append((site, request))
                request.start_stream(create_ready(0, 7))
            else:
                request.send_json(site=site)

        def is_streaming_from(site):
            if streams:
                streams[-1][1].send_messages({"type": "heartbeat", "scanned_offset": 7})
            return streams and streams[-1][0] == site

        nodes = [await self.start_node(lambda request, site=site: respond(site, request)) for site in serving_sites]
        client = await self.enterAsyncContext(Client([node.url for node in nodes], "token", site="east"))
        client.consume_events(record_offsets([]))
        await wait_until("the stream is local", lambda: is_streaming_from("east"))
        serving_sites.remove("east")
        streams[-1][1].disconnect()
        await wait_until("the stream has failed over", lambda: streams[-1][0] == "west")
        serving_sites.add("east")
        await wait_until("the stream has returned", lambda: is_streaming_from("east"))

        self.assertEqual(streams[-1][1].query["after_offset"], "7")
