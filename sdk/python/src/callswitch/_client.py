import asyncio
import re
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime
from functools import partial
from time import monotonic
from typing import Any, Literal, Self, Unpack, cast

from callswitch import types
from callswitch._consumer import Consumer
from callswitch._endpoints import Endpoints
from callswitch._errors import CallswitchError
from callswitch._http import ConnectionPool
from callswitch._options import ConsumerOptions, EventHandler, SubscriptionOptions, validate_options
from callswitch._paths import append_filter, append_query, format_path
from callswitch._request_ids import CreationShards, generate_request_id
from callswitch._requests import RequestOptions, Requests
from callswitch._sites import watch_location
from callswitch._stream import Source

# Each pending request has a connection of its own.
_MAX_PENDING_COUNT = 4096
# An unfiltered snapshot can have tens of megabytes.
_QUERY_OPTIONS: RequestOptions = {"attempt_timeout": 5}
_MIN_REPLACEMENT_SECONDS = 0.4


@dataclass(frozen=True)
class Journal:
    """The retained events of one call."""

    events: list[types.CallEvent]
    truncated: bool
    """Whether some are missing, as they are after retention has removed them."""


class Client:
    """Controls calls and consumes events. Create it in the event loop that uses it.

    `urls` are those of gateways or of a load balancer. `command_urls` may also name switch nodes, so that commands work
    while every gateway is down. The client prefers the URLs and shards of `site`. `defaults` apply to each request.
    With the scope `admin` or a token of all tenants, the client acts as `tenant`, or as all if that is `*`.
    """

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        *,
        command_urls: Sequence[str] | None = None,
        site: str | None = None,
        tenant: str | None = None,
        ssl_context: ssl.SSLContext | None = None,
        **defaults: Unpack[RequestOptions],
    ) -> None:
        if not isinstance(token, str) or not re.fullmatch(r"[!-~]+", token):
            raise ValueError("token must be a non-empty string of printable ASCII characters with no whitespace")
        if tenant is not None and not re.fullmatch(r"[!-~]+", tenant):
            raise ValueError("tenant must be a non-empty string of printable ASCII characters with no whitespace")
        if site is not None and not (site := site.strip()):
            raise ValueError("site must not be blank")
        self._gateways = Endpoints(urls)
        self._command_nodes = self._gateways if command_urls is None else Endpoints(command_urls)
        self._requests = Requests(ConnectionPool(token, ssl_context, tenant), defaults)
        self._creation_shards = CreationShards(self._requests, self._command_nodes, site)
        self._consumers: set[Consumer] = set()
        self._pending_count = 0
        self._is_closed = False
        self._location_tasks = [
            asyncio.create_task(watch_location(self._requests, endpoints, url, site))
            for endpoints in {self._gateways, self._command_nodes}
            for url in endpoints.urls
            if site and len(endpoints.urls) > 1
        ]

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Stops the consumers as `Consumer.stop` does, and then ends the pending requests."""
        self._is_closed = True
        for consumer in self._consumers:
            consumer.stop()
        for task in self._location_tasks:
            task.cancel()
        stops = [consumer.wait_until_stopped() for consumer in self._consumers]
        results = await asyncio.gather(*stops, *self._location_tasks, return_exceptions=True)
        await self._creation_shards.close()
        await self._requests.close()
        for result in results:
            if isinstance(result, Exception):
                raise result

    async def create_call(
        self, command: types.CreateCallCommand, **options: Unpack[RequestOptions]
    ) -> types.CreateCallResult:
        """Starts a call, once, however many attempts that takes. With no `request_id`, it goes to an online shard."""
        if command.get("request_id") is not None:
            return cast(types.CreateCallResult, await self._submit_command("/v1/calls", command, options))
        deadline = monotonic() + options.get("timeout", self._requests.defaults["timeout"])
        while True:
            request_id = await self._creation_shards.generate_id()
            is_offline = partial(self._creation_shards.is_offline, request_id)
            try:
                fields = {**command, "request_id": request_id}
                return cast(
                    types.CreateCallResult, await self._submit_command("/v1/calls", fields, options, is_offline)
                )
            except CallswitchError as error:
                # A second id would create a second call, unless every attempt has ended with no effect.
                if error.outcome != "refused" or not error.retryable or self._is_closed or not await is_offline():
                    raise
                options["timeout"] = deadline - monotonic()
                if options["timeout"] < _MIN_REPLACEMENT_SECONDS:
                    raise

    async def generate_creation_id(self, related_call_id: str | None = None) -> str:
        """Returns a request id that puts a new call on an online shard, preferably that of `related_call_id`."""
        return await self._creation_shards.generate_id(related_call_id)

    async def send_command(
        self, call_id: str, command: types.Command, **options: Unpack[RequestOptions]
    ) -> types.CommandResult:
        """Returns once the command's result event is saved. `call_id` may be a conference id."""
        path = f"{format_path('calls', call_id)}/commands"
        return cast(types.CommandResult, await self._submit_command(path, command, options))

    async def send_leg_command(
        self, leg_id: str, command: types.CommandToLeg, **options: Unpack[RequestOptions]
    ) -> types.CommandResult:
        """Sends `command` to whichever call has the leg. It takes effect at most once, wherever the leg moves."""
        path = f"{format_path('legs', leg_id)}/commands"
        return cast(types.CommandResult, await self._submit_command(path, command, options))

    async def send_signal(
        self, call_id: str, signal: types.Signal, **options: Unpack[RequestOptions]
    ) -> types.SignalResult:
        """Reports what a phone did. Needs the `trunk` scope."""
        path = f"{format_path('calls', call_id)}/signals"
        with self._count_request():
            result = await self._requests.send_request(self._command_nodes, "POST", path, signal, **options)
        return cast(types.SignalResult, result)

    async def get_call(self, call_id: str, **options: Unpack[RequestOptions]) -> types.Call:
        path = format_path("calls", call_id)
        with self._count_request():
            return cast(types.Call, await self._requests.send_request(self._command_nodes, "GET", path, **options))

    async def get_journal(self, call_id: str, after_sequence: int = 0, **options: Unpack[RequestOptions]) -> Journal:
        events: list[types.CallEvent] = []
        truncated = False
        while True:
            path = append_query(f"{format_path('calls', call_id)}/events", {"after_sequence": after_sequence})
            page: types.JournalPage = await self.send_request("GET", path, **options)
            events += page["events"]
            truncated |= page["truncated"]
            if not page["has_more"]:
                return Journal(events, truncated)
            # A conference id may name another call by the next page.
            call_id, after_sequence = events[-1]["call_id"], events[-1]["sequence"]

    async def get_snapshot(
        self, filter: types.Filter | None = None, **options: Unpack[RequestOptions]
    ) -> types.Snapshot:
        """Returns the matching live calls, and the offset after which to consume their changes."""
        path = append_filter("/v1/snapshot", filter or {})
        return cast(types.Snapshot, await self.send_request("GET", path, **(_QUERY_OPTIONS | options)))

    async def find_call_pages(
        self, query: Mapping[str, str | int | datetime], **options: Unpack[RequestOptions]
    ) -> AsyncIterator[types.CallPage]:
        """Yields the pages of a search of the call history, newest call first."""
        path: str | None = append_query("/v1/calls", query)
        while path:
            page: types.CallPage = await self.send_request("GET", path, **(_QUERY_OPTIONS | options))
            yield page
            path = append_query("/v1/calls", {**query, "after": page["next_after"]}) if "next_after" in page else None

    async def create_subscription(
        self, name: str, definition: types.SubscriptionDefinition | None = None, **options: Unpack[RequestOptions]
    ) -> types.Subscription:
        """Creates a subscription, unless it exists with the same filter and partitions."""
        return await self._send_subscription_request("PUT", name, "", definition or {}, options)

    async def get_subscription(self, name: str, **options: Unpack[RequestOptions]) -> types.Subscription:
        return await self._send_subscription_request("GET", name, "", None, options)

    async def update_subscription(
        self, name: str, change: types.SubscriptionChange, **options: Unpack[RequestOptions]
    ) -> types.Subscription:
        """Changes the filter or the partitions for the events from now on. Running consumers continue."""
        return await self._send_subscription_request("PATCH", name, "", change, options)

    async def seek_subscription(
        self, name: str, position: types.Seek, **options: Unpack[RequestOptions]
    ) -> types.Subscription:
        """Moves the cursor, and stops its consumer. It is not retried after an unknown outcome."""
        return await self._send_subscription_request("POST", name, "/seek", position, options)

    async def delete_subscription(self, name: str, **options: Unpack[RequestOptions]) -> types.Subscription:
        """Deletes a subscription, and stops its consumer. It is not retried after an unknown outcome."""
        # A proxy may repeat a DELETE, so only an earlier read shows that the subscription was absent.
        existing = await self.get_subscription(name, **options)
        try:
            return await self._send_subscription_request("DELETE", name, "", None, options)
        except CallswitchError as error:
            if error.code != "subscription_not_found":
                raise
            return existing

    async def create_ticket(
        self,
        filter: types.Filter,
        resource: Literal["events", "snapshot"] = "events",
        ttl_seconds: int = 300,
        **options: Unpack[RequestOptions],
    ) -> types.Ticket:
        """Returns a ticket whose `path` lets a browser read what matches `filter`."""
        for field, values in filter.items():
            if not values:
                raise ValueError(f"filter[{field!r}] is empty, so the ticket would allow every value")
        body = {"path": append_filter(f"/v1/{resource}", filter), "ttl_seconds": ttl_seconds}
        return await self._request_ticket(body, options)

    async def create_command_ticket(
        self, agent_id: str, commands: Sequence[str], ttl_seconds: int = 300, **options: Unpack[RequestOptions]
    ) -> types.Ticket:
        """Returns a ticket with which a browser sends the types `commands` to the calls of `agent_id`."""
        body = {"agent_id": agent_id, "commands": commands, "ttl_seconds": ttl_seconds}
        return await self._request_ticket(body, options)

    def consume_subscription(
        self, name: str, handler: EventHandler, **options: Unpack[SubscriptionOptions]
    ) -> Consumer:
        """Passes each event of an existing subscription to `handler`, and acknowledges it once that has succeeded."""
        validate_options(options, SubscriptionOptions)
        path = format_path("subscriptions", name)
        return self._start_consumer(Source(self._requests, self._gateways, f"{path}/events", path, options), handler)

    def consume_events(
        self,
        handler: EventHandler,
        *,
        filter: types.Filter | None = None,
        start: types.StartPosition | None = None,
        after_time: datetime | str | None = None,
        **options: Unpack[ConsumerOptions],
    ) -> Consumer:
        """Passes each matching event to `handler`, with no stored cursor."""
        validate_options(options, ConsumerOptions)
        path = append_query(append_filter("/v1/events", filter or {}), {"start": start, "after_time": after_time})
        source = Source(self._requests, self._gateways, path, None, cast(SubscriptionOptions, options))
        return self._start_consumer(source, handler)

    async def send_request(self, method: str, path: str, body: object = None, **options: Unpack[RequestOptions]) -> Any:
        """Sends any other JSON request to a gateway. Only GET and PUT are retried after an unknown outcome."""
        if not re.fullmatch(r"[A-Z]+ /[!-~]*", f"{method} {path}"):
            raise ValueError(f"Expected a method and a percent-encoded path, but got {method!r} and {path!r}")
        with self._count_request():
            return await self._requests.send_request(
                self._gateways, method, path, body, idempotent=method in ("GET", "PUT"), **options
            )

    async def _request_ticket(self, body: object, options: RequestOptions) -> types.Ticket:
        with self._count_request():
            ticket = await self._requests.send_request(
                self._gateways, "POST", "/v1/tickets", body, idempotent=True, **options
            )
        return cast(types.Ticket, ticket)

    async def _send_subscription_request(
        self, method: str, name: str, suffix: str, body: object, options: RequestOptions
    ) -> types.Subscription:
        path = format_path("subscriptions", name) + suffix
        return cast(types.Subscription, await self.send_request(method, path, body, **options))

    async def _submit_command(
        self,
        path: str,
        command: Mapping[str, Any],
        options: RequestOptions,
        is_shard_offline: Callable[[], Awaitable[bool]] | None = None,
    ) -> Any:
        if command.get("request_id") is None:
            command = {**command, "request_id": generate_request_id()}
        try:
            with self._count_request():
                return await self._requests.send_request(
                    self._command_nodes, "POST", path, command, is_shard_offline=is_shard_offline, **options
                )
        except CallswitchError as error:
            error.request_id = command["request_id"]
            raise

    @contextmanager
    def _count_request(self) -> Iterator[None]:
        if self._pending_count >= _MAX_PENDING_COUNT:
            raise CallswitchError("overloaded", "refused", f"The client has {_MAX_PENDING_COUNT} pending requests")
        self._pending_count += 1
        try:
            yield
        finally:
            self._pending_count -= 1

    def _start_consumer(self, source: Source, handler: EventHandler) -> Consumer:
        if self._is_closed:
            raise CallswitchError("aborted", "refused", "The client is closed")
        consumer = Consumer(source, handler, self._consumers.discard)
        self._consumers.add(consumer)
        return consumer
