"""Answers the callers of one queue, and replies to what they say."""

import asyncio
import os
import re
import signal

from callswitch import CallswitchError, Client
from callswitch.types import CallEvent, Command

NAME = "python-assistant"
QUEUES_BY_KEYWORD = {"buy": "sales", "price": "sales", "broken": "support", "help": "support"}


async def choose_reply(leg_id: str, text: str) -> Command:
    """Call your model here. It need not give the same reply twice."""
    for word in re.findall(r"\w+", text.lower()):
        if word in QUEUES_BY_KEYWORD:
            return {"type": "blind_transfer", "leg_id": leg_id, "queue": QUEUES_BY_KEYWORD[word]}
    return {"type": "play", "leg_id": leg_id, "text": "Do you want to buy something, or do you need help?"}


async def choose_command(event: CallEvent) -> Command | None:
    if event["type"] == "call.created" and event["data"]["reason"] == "incoming":
        return {"type": "answer", "leg_id": event["leg_id"]}
    if event["type"] == "leg.answered":
        return {"type": "play", "leg_id": event["leg_id"], "text": "Hello. What can I do for you?"}
    if event["type"] == "speech.transcribed":
        return await choose_reply(event["leg_id"], event["data"]["text"])
    return None


async def handle_event(client: Client, event: CallEvent) -> None:
    # A call keeps its queue after an agent has joined it.
    command = None if event["agent_ids"] else await choose_command(event)
    if command is None:
        return
    # After a crash, the same event gives the same id, so its command runs once.
    command["request_id"] = f"{event['call_id']}.{event['sequence']}"
    while True:
        try:
            await client.send_command(event["call_id"], command)
            return
        except CallswitchError as error:
            # The call has moved on, or the reply from before a crash stands.
            if error.outcome in ("rejected", "expired"):
                return
            if not error.retryable:
                raise


async def serve_callers() -> None:
    async with Client(os.environ["CALLSWITCH_URL"].split(","), os.environ["CALLSWITCH_TOKEN"]) as client:
        await client.create_subscription(
            NAME, {"filter": {"queues": [NAME]}, "start": "earliest", "partitions": 4, "order": "call"}
        )
        consumer = client.consume_subscription(NAME, lambda event: handle_event(client, event), concurrency=64)
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, consumer.stop)
        await consumer.wait_until_stopped()


if __name__ == "__main__":
    asyncio.run(serve_callers())
