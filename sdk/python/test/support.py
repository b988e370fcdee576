import asyncio
import inspect
import json
import logging
import unittest
from dataclasses import dataclass
from urllib.parse import parse_qsl, urlsplit

from callswitch import CallswitchError, Client

logging.getLogger("callswitch").setLevel(logging.CRITICAL)


async def wait_until(description, condition, timeout=90):
    """Returns the first true result of `condition`, which may be asynchronous."""
    deadline = asyncio.get_running_loop().time() + timeout
    while asyncio.get_running_loop().time() < deadline:
        result = condition()
        if result := await result if inspect.isawaitable(result) else result:
            return result
        await asyncio.sleep(0.01)
    raise AssertionError(f"Timed out waiting until {description}")


def create_event(offset, call_id="c1", **fields):
    return {
        "offset": offset,
        "call_id": call_id,
        "interaction_id": call_id,
        "sequence": offset,
        "type": "leg.held",
        **fields,
    }


def create_ready(consumer_epoch=1, after_offset=0):
    return {"type": "ready", "consumer_epoch": consumer_epoch, "after_offset": after_offset}


def format_messages(*messages):
    return "".join(f"data: {json.dumps(message, ensure_ascii=False)}\n\n" for message in messages).encode()


def record_offsets(offsets):
    async def handle_event(event):
        offsets.append(event["offset"])

    return handle_event


@dataclass
class Request:
    path: str
    query: dict
    headers: dict
    content: bytes
    writer: asyncio.StreamWriter

    @property
    def body(self):
        return json.loads(self.content)

    def send_response(self, status, content_type, content):
        head = f"HTTP/1.1 {status} X\r\ncontent-type: {content_type}\r\ncontent-length: {len(content)}\r\n\r\n"
        self.writer.write(head.encode() + content)

    def send_json(self, **body):
        self.send_response(200, "application/json", json.dumps(body).encode())

    def send_problem(self, status, code, outcome, **fields):
        problem = {"status": status, "code": code, "outcome": outcome, "detail": code, **fields}
        self.send_response(status, "application/problem+json", json.dumps(problem).encode())

    def start_stream(self, *messages):
        self.writer.write(b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\ntransfer-encoding: chunked\r\n\r\n")
        if messages:
            self.send_messages(*messages)

    def send_messages(self, *messages):
        content = format_messages(*messages)
        self.writer.write(b"%x\r\n%s\r\n" % (len(content), content))

    def disconnect(self):
        self.writer.close()


class MockNode:
    """Passes each request to `respond`, and confirms acknowledgments with `respond_to_ack`."""

    def __init__(self, respond):
        self.respond = respond
        self.respond_to_ack = lambda request: request.send_json(partitions=1, connected=True)
        self.requests = []
        self.acks = []
        self._writers = []

    async def start(self):
        self._server = await asyncio.start_server(self._serve_connection, "127.0.0.1", 0)
        self.url = f"http://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"

    def close(self):
        self._server.close()
        for writer in self._writers:
            writer.close()

    def wait_for_request(self, index):
        return wait_until(f"request {index} arrives", lambda: len(self.requests) > index and self.requests[index])

    async def _serve_connection(self, reader, writer):
        self._writers.append(writer)
        try:
            while True:
                request_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                headers = dict(line.split(": ", 1) for line in lines)
                url = urlsplit(request_line.split()[1])
                content = await reader.readexactly(int(headers["content-length"]))
                request = Request(url.path, dict(parse_qsl(url.query)), headers, content, writer)
                if url.path.endswith("/acks"):
                    self.acks.append(request.body)
                    self.respond_to_ack(request)
                else:
                    self.requests.append(request)
                    self.respond(request)
        except (EOFError, ConnectionError, asyncio.CancelledError):
            writer.close()


class SdkTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        asyncio.get_running_loop().set_debug(False)

    async def start_node(self, *responders):
        """The last of `responders` answers all remaining requests."""
        node = MockNode(
            lambda request: responders and responders[min(len(node.requests), len(responders)) - 1](request)
        )
        await node.start()
        self.addCleanup(node.close)
        return node

    async def connect_node(self, *responders, **options):
        node = await self.start_node(*responders)
        return node, await self.enterAsyncContext(Client([node.url], "token", **options))

    async def assert_fails(self, code, outcome, awaitable):
        with self.assertRaises(CallswitchError) as context:
            await awaitable
        self.assertEqual((context.exception.code, context.exception.outcome), (code, outcome))
        return context.exception
