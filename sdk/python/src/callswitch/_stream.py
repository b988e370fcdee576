import asyncio
from collections.abc import AsyncIterator, Collection
from contextlib import AsyncExitStack
from dataclasses import dataclass, field
from time import monotonic
from typing import Any, Protocol

from callswitch._endpoints import Endpoints
from callswitch._errors import CallswitchError
from callswitch._http import Attempt, Response
from callswitch._json import parse_json
from callswitch._options import SubscriptionOptions, require_integer
from callswitch._paths import append_query
from callswitch._request_ids import generate_request_id
from callswitch._requests import Requests, compute_backoff
from callswitch.types import CallEvent

_MAX_BACKOFF_SECONDS = 1
_MAX_TIMEOUT_DOUBLINGS = 8


@dataclass
class Source:
    """What the streams of one consumer share."""

    requests: Requests
    gateways: Endpoints
    stream_path: str
    subscription_path: str | None
    options: SubscriptionOptions
    instance_id: str = field(default_factory=generate_request_id)
    attempt_count: int = 0
    has_connected: bool = False

    @property
    def shares_if_asked(self) -> bool:
        """Whether the consumer shares a subscription that has had several partitions, although it now has one."""
        names_position = "partition" in self.options or "after_offset" in self.options
        return self.subscription_path is not None and not names_position and not self.options.get("standby")

    def is_temporary(self, failure: CallswitchError) -> bool:
        """Once a connection has validated the URL, any error of a proxy is temporary, such as a 404 in its reload."""
        return failure.retryable or (self.has_connected and failure.code == "invalid_response")


class Sink(Protocol):
    def handle_event(self, event: CallEvent) -> None: ...
    def handle_standby(self) -> None: ...
    def handle_ack_request(self, through_offset: int, call_ids: Collection[str]) -> None: ...
    def handle_barriers(self, call_ids: Collection[str], complete_offset: int) -> None: ...
    def handle_disconnection(self) -> None: ...
    def report_retry(self, failure: CallswitchError) -> None: ...
    def stop(self, failure: BaseException | None = None) -> None: ...
    async def wait_for_capacity(self) -> None: ...
    def handle_connection(self, request_time: float) -> None:
        """The gateway has saved the connection after `request_time`."""


class ResumingStream:
    """One sequence of events over successive connections, with no gap or repeat."""

    def __init__(self, source: Source, partition: int | None, is_shared: bool, sink: Sink) -> None:
        self.received_offset = source.options.get("after_offset")
        """Every matching event through this offset was passed to the sink."""
        self.unmatched_offsets = range(0)
        """The latest offsets that heartbeats have shown not to match. Acknowledgments repeat that to any gateway."""
        self.consumer_epoch = 0
        self.is_connected = False
        self._source = source
        self._partition = partition
        self._is_shared = is_shared
        self._sink = sink
        self._idle_timeout = source.options.get("idle_timeout", 5 if len(source.gateways.urls) > 1 else 2)
        self._failure_count = 0
        self._scan_timeout_count = 0
        self._retry_hint = 0.0
        self._has_validated_offset = False
        self._resumes_at_cursor = False
        self._assigned_url: str | None = None

    async def read_events(self) -> None:
        """Runs until it is canceled, or raises a failure that a new connection cannot fix."""
        while True:
            url = self._assigned_url or self._source.gateways.current_url
            self._assigned_url = None
            try:
                await self._read_connection(url)
            except CallswitchError as error:
                failure: CallswitchError | None = error
            else:
                failure = None
            self.is_connected = False
            self._sink.handle_disconnection()
            if failure:
                await self._handle_failure(url, failure)

    async def _handle_failure(self, url: str, failure: CallswitchError) -> None:
        # This consumer's acknowledgment can move the cursor over events that its predecessor acknowledged by call.
        self._resumes_at_cursor = (
            failure.code == "cursor_conflict" and self._has_validated_offset and not self._resumes_at_cursor
        )
        if self._resumes_at_cursor:
            return
        if not self._source.is_temporary(failure):
            raise failure
        self._source.gateways.report_failure(url)
        self._sink.report_retry(failure)
        self._failure_count += 1
        # A gateway sends nothing while it scans from a stored offset to the cursor, so no fixed timeout suffices.
        may_be_scanning = self.received_offset is not None and not self._has_validated_offset
        timed_out = isinstance(failure.__cause__, TimeoutError)
        if may_be_scanning and timed_out and await self._source.requests.probe_node(url, "/healthz") is not None:
            self._scan_timeout_count = min(self._scan_timeout_count + 1, _MAX_TIMEOUT_DOUBLINGS)
        # A retry hint describes one gateway, so it counts only once the others have failed too.
        hint = self._retry_hint if self._failure_count > len(self._source.gateways.urls) else 0
        self._retry_hint = 0
        await asyncio.sleep(max(hint, compute_backoff(self._failure_count, _MAX_BACKOFF_SECONDS)))

    async def _read_connection(self, url: str) -> None:
        """Returns if the stream should move to another gateway."""
        async with AsyncExitStack() as responses:
            while True:
                request_time = monotonic()
                response = await self._open_response(url, responses)
                async for message in self._read_messages(url, response):
                    if "offset" in message:
                        if self.received_offset is None or message["offset"] > self.received_offset:
                            self.received_offset = message["offset"]
                            self._sink.handle_event(message)
                    elif message["type"] == "closing" and "gateway_url" in message:
                        self._assigned_url = self._source.gateways.select_replacement(url, message["gateway_url"])
                        return
                    elif message["type"] != "ready":
                        self._handle_control(url, message)
                    elif not await self._handle_ready(message, request_time):
                        # This response holds the partition while the next one validates the loaded offset.
                        break
                else:
                    return

    async def _open_response(self, url: str, responses: AsyncExitStack) -> Response:
        source = self._source
        source.attempt_count += 1
        parameters = {
            "after_offset": None if self._resumes_at_cursor else self.received_offset,
            "heartbeat_ms": min(1000, max(100, int(self._idle_timeout * 250))),
            "movable": source.gateways.local_urls != {url} if len(source.gateways.urls) > 1 else None,
            "instance_id": source.instance_id,
            "attempt": source.attempt_count,
            "resume_epoch": self.consumer_epoch or None,
            "partition": self._partition,
            **({"balance": True, "standby": self.consumer_epoch == 0} if self._is_shared else {}),
        }
        takes_barriers = self._partition is not None and source.options.get("concurrency", 1) > 1
        headers = {"callswitch-barriers": "client"} if takes_barriers else {}
        if source.shares_if_asked and not self._is_shared and self.consumer_epoch == 0:
            headers["callswitch-sharing"] = "auto"
        attempt = Attempt(url)
        path = append_query(source.stream_path, parameters)
        timeout = self._idle_timeout * 2 ** (0 if self._has_validated_offset else self._scan_timeout_count)
        try:
            async with asyncio.timeout(timeout):
                context = source.requests.pool.open_response(attempt, "GET", path, "text/event-stream", headers)
                return await responses.enter_async_context(context)
        except TimeoutError as cause:
            raise attempt.create_failure(f"no response in {timeout} s") from cause

    async def _read_messages(self, url: str, response: Response) -> AsyncIterator[Any]:
        """Ends if the stream should return to the client's site."""
        partial_line = b""
        while not self._source.gateways.should_leave(url):
            # The handlers wait for `ready`, so a full buffer must not delay it.
            if self.is_connected:
                await self._sink.wait_for_capacity()
            # The timeout runs only during a read, so a slow handler does not look like an unresponsive gateway.
            async with asyncio.timeout(self._idle_timeout):
                content = await response.read_bytes()
            if not content:
                raise CallswitchError("unavailable", "refused", f"The stream from {url} has ended")
            *lines, partial_line = (partial_line + content).split(b"\n")
            for line in lines:
                if line.startswith(b"data:"):
                    yield parse_json(line[5:].decode())

    async def _handle_ready(self, message: Any, request_time: float) -> bool:
        """Returns False if the stream must open again, after a loaded offset."""
        self.consumer_epoch = message["consumer_epoch"]
        self.is_connected = self._source.has_connected = True
        self._failure_count = 0
        if self.received_offset is None and "load_offset" in self._source.options:
            try:
                offset = await self._source.options["load_offset"](self._partition or 0, message["after_offset"])
                require_integer("The result of load_offset", offset, 0)
            except Exception as error:
                self._sink.stop(error)
                offset = message["after_offset"]
            self.received_offset = offset
            return False
        if self.received_offset is None:
            self.received_offset = message["after_offset"]
        self._has_validated_offset = True
        self._resumes_at_cursor = False
        self._sink.handle_connection(request_time)
        return True

    def _handle_control(self, url: str, message: Any) -> None:
        match message["type"]:
            case "heartbeat":
                self.received_offset = max(self.received_offset or 0, message["scanned_offset"])
                if unmatched_count := message.get("unmatched_event_count"):
                    end = message["scanned_offset"] + 1
                    known = self.unmatched_offsets
                    is_continuation = known.start <= end - unmatched_count <= known.stop
                    self.unmatched_offsets = range(known.start if is_continuation else end - unmatched_count, end)
            case "ack_request":
                self.received_offset = max(self.received_offset or 0, message["through_offset"])
                self._sink.handle_ack_request(message["through_offset"], message.get("call_ids", ()))
            case "barriers":
                self._sink.handle_barriers(set(message["call_ids"]), message["complete_offset"])
            case "standby":
                self._failure_count = 0
                self._source.has_connected = True
                self._sink.handle_standby()
            case "release_request":
                self._sink.stop()
            case "superseded":
                detail = f"Consumer epoch {self.consumer_epoch} was superseded by a {message['reason']}"
                raise CallswitchError("consumer_superseded", "rejected", detail)
            case "closing":
                # If the cause is permanent, the next connection gets it as an error response.
                self._retry_hint = message["retry_ms"] / 1000
                raise CallswitchError(message["code"], "refused", f"{url} closed the stream: {message['reason']}")
