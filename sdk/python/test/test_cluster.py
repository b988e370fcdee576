import asyncio
import json
import os
import random
import signal
import subprocess
import sys
from collections import Counter
from contextlib import asynccontextmanager
from pathlib import Path

from support import SdkTest, record_offsets, wait_until

from callswitch import CallswitchError, Client, get_partition_context

CLUSTER = json.loads(Path(os.environ["CALLSWITCH_CLUSTER_FILE"]).read_text())
GATEWAYS = [node for node in CLUSTER["nodes"] if "gateway" in node["roles"]]
SWITCHES = [node for node in CLUSTER["nodes"] if "switch" in node["roles"]]
URLS = [node["url"] for node in GATEWAYS]
ENVIRONMENT = {**os.environ, "CALLSWITCH_URL": ",".join(URLS), "CALLSWITCH_TOKEN": CLUSTER["token"]}
ROOT_DIRECTORY = Path(__file__).parents[3]
ASSISTANT_FILE = ROOT_DIRECTORY / "examples/python-assistant/main.py"


class ClusterTest(SdkTest):
    async def asyncSetUp(self):
        await super().asyncSetUp()
        self.client = await self.enterAsyncContext(Client(URLS, CLUSTER["token"], timeout=120))
        self.name = self._testMethodName
        self.flow_count = 0

    async def run_flow(self):
        """Creates and joins two calls, and ends their successor."""
        creation = {"type": "originate", "to": "200", "trunk": "manual", "queue": self.name}
        first, second = [await self.client.create_call(creation) for _ in range(2)]
        await self.client.send_leg_command(second["leg_id"], {"type": "answer"})
        joined = await self.client.send_command(
            first["call_id"], {"type": "bridge", "other_call_id": second["call_id"]}
        )
        await self.client.send_command(joined["call_id"], {"type": "hangup"})
        self.flow_count += 1

    @asynccontextmanager
    async def run_traffic(self):
        async def run_flows():
            while is_running:
                await self.run_flow()
                await asyncio.sleep(0.05)

        is_running = True
        flows = asyncio.gather(*(run_flows() for _ in range(4)))
        try:
            yield
        finally:
            is_running = False
            await flows

    async def wait_for_flows(self):
        expected_count = self.flow_count + 20
        await wait_until("more flows have finished", lambda: self.flow_count >= expected_count)

    async def assert_complete_history(self, events):
        """Each of the flows' events is there once, after those of its call and of its call's sources."""
        await wait_until(
            "every flow has ended", lambda: sum(e["type"] == "call.ended" for e in events) >= self.flow_count
        )
        sequences = Counter()
        for event in events:
            for source in event["data"].get("sources", []):
                self.assertEqual(sequences[source["call_id"]], source["last_sequence"], event)
            sequences[event["call_id"]] += 1
            self.assertEqual(sequences[event["call_id"]], event["sequence"], event)
        self.assertEqual(len(sequences), 3 * self.flow_count)

    def start_instance(self, events, **options):
        async def handle_event(event):
            await asyncio.sleep(delays.random() / 500)
            events.append(event)

        delays = random.Random(1)
        return self.client.consume_subscription(self.name, handle_event, **options)

    async def wait_for_shares(self, expected_counts):
        async def has_expected_shares():
            states = (await self.client.get_subscription(self.name)).get("partition_states", [])
            counts = Counter(state["instance_id"] for state in states if state["connected"])
            return sorted(counts.values()) == expected_counts

        await wait_until(f"the instances have {expected_counts} partitions", has_expected_shares)

    async def test_instances_divide_partitions_and_follow_changes(self):
        async def has_one_partition():
            subscription = await self.client.get_subscription(self.name)
            return subscription["partitions"] == 1 and subscription["connected"]

        await self.client.create_subscription(self.name, {"filter": {"queues": [self.name]}, "partitions": 4})
        events = []
        async with self.run_traffic():
            serial = self.start_instance(events)
            await self.wait_for_shares([4])
            self.start_instance(events, concurrency=8)
            await self.wait_for_shares([2, 2])
            await self.client.update_subscription(self.name, {"partitions": 6})
            await self.wait_for_shares([3, 3])
            serial.stop()
            await serial.wait_until_stopped()
            await self.client.update_subscription(self.name, {"partitions": 2})
            await self.wait_for_shares([2])
            await self.client.update_subscription(self.name, {"partitions": 1})
            await wait_until("the change is active", has_one_partition)
            await self.start_instance(events).wait_until_ready()
            await self.wait_for_flows()

        await self.assert_complete_history(events)

    async def test_standby_takes_over_from_loaded_offset(self):
        await self.client.create_subscription(self.name, {"filter": {"queues": [self.name]}})
        events = []
        stored_offsets = {}

        async def store_event(event):
            events.append(event)
            stored_offsets[get_partition_context().partition] = event["offset"]

        async def store_and_fail(event):
            await store_event(event)
            if len(events) == 10:
                raise OSError("The instance crashes before its acknowledgment")

        async def load_offset(partition, cursor):
            return stored_offsets.get(partition, cursor)

        first = self.client.consume_subscription(self.name, store_and_fail, standby=True)
        await first.wait_until_ready()
        second = self.client.consume_subscription(self.name, store_event, standby=True, load_offset=load_offset)
        await second.wait_until_ready()
        for _ in range(5):
            await self.run_flow()

        await self.assert_complete_history(events)
        with self.assertRaisesRegex(OSError, "crashes"):
            await first.wait_until_stopped()

    async def test_stream_continues_snapshot_and_history_finds_call(self):
        call = await self.client.create_call({"type": "incoming", "to": "800", "trunk": "manual", "queue": self.name})
        event_filter = {"queues": [self.name]}

        async def find_snapshot():
            snapshot = await self.client.get_snapshot(event_filter)
            return snapshot["calls"] and snapshot

        async def find_call_ids():
            return [
                c["call_id"] async for page in self.client.find_call_pages({"queue": self.name}) for c in page["calls"]
            ]

        snapshot = await wait_until("the call is published", find_snapshot)
        await self.client.send_signal(
            call["call_id"], {"type": "hangup", "leg_id": call["leg_id"], "signal_sequence": 1}
        )
        offsets = []
        self.client.consume_events(record_offsets(offsets), filter=event_filter, after_offset=snapshot["offset"])
        await wait_until("the call has ended", lambda: len(offsets) == 2)

        journal = await self.client.get_journal(call["call_id"], after_sequence=1)
        self.assertEqual(offsets[0], journal.events[0]["offset"])
        self.assertEqual(await wait_until("the history has the call", find_call_ids), [call["call_id"]])

    async def test_tickets_read_and_control_an_agent_whose_id_has_a_comma(self):
        agent_id = f"{self.name}, Ada"
        call = await self.client.create_call({"type": "incoming", "to": "1", "trunk": "manual", "agent_id": agent_id})
        read_ticket = await self.client.create_ticket({"agent_ids": [agent_id]}, "snapshot")
        command_ticket = await self.client.create_command_ticket(agent_id, ["hangup"])

        async def find_calls():
            return (await self.client.send_request("GET", read_ticket["path"]))["calls"]

        calls = await wait_until("the call is published", find_calls)
        self.assertEqual([found["call_id"] for found in calls], [call["call_id"]])
        async with Client(URLS, command_ticket["ticket"]) as page:
            await page.send_command(call["call_id"], {"type": "hangup"})
        self.assertEqual((await self.client.get_call(call["call_id"]))["status"], "ended")

    async def test_example_of_manual_runs(self):
        manual = (ROOT_DIRECTORY / "docs/applications/python-sdk.md").read_text()
        source = manual.split("```python")[1].partition("```")[0]
        command = [sys.executable, "-c", source]
        output = await asyncio.to_thread(subprocess.check_output, command, env=ENVIRONMENT, text=True, timeout=120)

        self.assertEqual(output.split()[-3:], ["leg.answered", "leg.hangup", "call.ended"])

    async def test_assistant_replies_once_through_kills(self):
        def start_assistant():
            process = subprocess.Popen([sys.executable, ASSISTANT_FILE], env=ENVIRONMENT)
            self.addCleanup(process.wait)
            self.addCleanup(process.kill)
            return process

        async def count_events(call, event_type):
            return sum(event["type"] == event_type for event in (await self.client.get_journal(call["call_id"])).events)

        async def say(call, signal_sequence, text):
            speech = {"type": "speech", "leg_id": call["leg_id"], "signal_sequence": signal_sequence, "text": text}
            await self.client.send_signal(call["call_id"], speech)

        creation = {"type": "incoming", "to": "800", "trunk": "manual", "queue": "python-assistant"}
        assistant = start_assistant()
        calls = [await self.client.create_call(creation) for _ in range(12)]
        await wait_until("a caller is greeted", lambda: count_events(calls[0], "playback.started"))
        assistant.kill()
        for call in calls:
            await say(call, 1, "Good morning")
        assistant = start_assistant()
        await wait_until("a caller is greeted", lambda: count_events(calls[-1], "playback.started"))
        assistant.kill()
        assistant = start_assistant()
        for call in calls:

            async def has_both_replies(call=call):
                return await count_events(call, "playback.started") >= 2

            await wait_until("the caller has both replies", has_both_replies)
            await say(call, 2, "My router is broken")
        for call in calls:
            await wait_until("the caller is transferred", lambda call=call: count_events(call, "call.split"))
            self.assertEqual(await count_events(call, "playback.started"), 2)
        assistant.terminate()
        self.assertEqual(await asyncio.to_thread(assistant.wait), 0)

    # Tests run in the order of their names, and the killed nodes do not return.
    async def test_unresponsive_and_killed_nodes_repeat_nothing(self):
        histories = {1: [], 8: []}
        for concurrency, events in histories.items():
            name = f"{self.name}-{concurrency}"
            await self.client.create_subscription(name, {"filter": {"queues": [self.name]}})

            async def handle_event(event, events=events):
                events.append(event)

            await self.client.consume_subscription(name, handle_event, concurrency=concurrency).wait_until_ready()

        async def find_gateway():
            gateway_id = (await self.client.get_subscription(name)).get("gateway")
            return next((node for node in GATEWAYS if node["id"] == gateway_id and node is not paused), None)

        async def is_ready():
            async with Client([paused["url"]], CLUSTER["token"]) as client:
                try:
                    return await client.send_request("GET", "/readyz")
                except CallswitchError:
                    return False

        async with self.run_traffic():
            await self.wait_for_flows()
            paused = None
            paused = await wait_until("the consumer is connected", find_gateway)
            os.kill(paused["pid"], signal.SIGSTOP)
            try:
                successor = await wait_until("the consumer has moved", find_gateway)
                await self.wait_for_flows()
            finally:
                os.kill(paused["pid"], signal.SIGCONT)
            await wait_until("the gateway has returned", is_ready)
            for node in (successor, SWITCHES[0]):
                os.kill(node["pid"], signal.SIGKILL)
                await self.wait_for_flows()

        for events in histories.values():
            await self.assert_complete_history(events)
