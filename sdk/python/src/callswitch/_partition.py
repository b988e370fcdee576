import asyncio
import logging
import math
from collections.abc import Callable, Collection
from contextlib import suppress
from time import monotonic
from typing import TypeVar

from callswitch._dispatcher import Dispatcher
from callswitch._errors import CallswitchError
from callswitch._failure_policy import FailurePolicy
from callswitch._lease import Lease
from callswitch._options import EventHandler, current_partition
from callswitch._stream import ResumingStream, Source
from callswitch.types import Acknowledgment, CallEvent, Subscription

# A shared partition goes to another instance after five of these intervals without an acknowledgment.
_KEEPALIVE_SECONDS = 1
_PROGRESS_POLL_SECONDS = 0.005
_ACK_TIMEOUT_SECONDS = 10
# Keeps a request below the limit of 64 KiB.
_MAX_CALLS_PER_ACK = 1000
# Only a stop acknowledges more events than this by call, because a gateway pauses the stream at four times as many.
_MAX_ACKED_AHEAD_COUNT = 8192
_logger = logging.getLogger("callswitch")
_Argument = TypeVar("_Argument")


class PartitionConsumer:
    """Consumes one stream, or one partition until it is released.

    It acknowledges only handled events, and stays connected until its last acknowledgment, so its successor repeats
    nothing. It starts no handler without a lease, which a confirmed request of its current connection renews.
    """

    def __init__(
        self,
        source: Source,
        partition: int | None,
        is_shared: bool,
        handler: EventHandler,
        on_ready: Callable[[], None],
        on_acknowledged: Callable[[Subscription], None],
    ) -> None:
        self.failure: BaseException | None = None
        self.gateway_failure: CallswitchError | None = None
        """`failure`, unless the application has raised it."""
        self.has_failed_last_ack = False
        self._source = source
        self._options = source.options
        self._partition = partition
        self._is_shared = is_shared
        self._on_ready = on_ready
        self._on_acknowledged = on_acknowledged
        self._lease = Lease()
        policy = FailurePolicy(handler, self._options, self._lease)
        self._dispatcher = Dispatcher(policy.handle_event, self._options.get("concurrency", 1), self.stop)
        self._stream = ResumingStream(source, partition, is_shared, self)
        self._ack_due = asyncio.Event()
        self._is_assigned = False
        self._stop_offset: int | None = None
        self._last_event_offset = self._saved_offset = self._requested_offset = 0
        self._saved_sequences: dict[str, int] = {}
        self._awaited_call_ids: set[str] = set()
        self._ack_time = self._request_time = monotonic()

    @property
    def partition(self) -> int:
        return self._partition or 0

    @property
    def processed_offset(self) -> int | None:
        if (pending_offset := self._dispatcher.first_pending_offset) is not None:
            return pending_offset - 1
        return self._stop_offset if self._lease.stopped.done() else self._get_started_offset()

    async def run(self) -> None:
        """Returns after `stop`, a release or a `failure`, once no handler is running."""
        current_partition.set(self)
        reading = asyncio.create_task(self._read_stream())
        acknowledging = asyncio.create_task(self._acknowledge_periodically())
        try:
            await asyncio.wait([self._lease.stopped])
            await self._dispatcher.stop()
            acknowledging.cancel()
            if self._source.subscription_path and self._is_assigned:
                await self._save_last_progress(reading)
        finally:
            reading.cancel()
            acknowledging.cancel()
            await asyncio.wait([reading, acknowledging])
        if self._is_assigned:
            self._call_listener(self._options.get("on_released"), self)

    def stop(self, failure: BaseException | None = None) -> None:
        self.failure = self.failure or failure
        # The events that the stream receives from now on are not handled.
        self._stop_offset = self._stop_offset if self._lease.stopped.done() else self._get_started_offset()
        self._lease.stop()

    def handle_event(self, event: CallEvent) -> None:
        if not self._lease.stopped.done():
            self._last_event_offset = event["offset"]
            self._dispatcher.add_event(event)

    async def wait_for_capacity(self) -> None:
        await self._dispatcher.wait_for_capacity()

    def handle_connection(self, request_time: float) -> None:
        self._renew_lease(request_time)
        # The request of a standby that has waited is too old for a lease, so a keepalive follows at once.
        self._request_time = request_time
        self._ack_due.set()
        if not self._is_assigned and not self._lease.stopped.done():
            self._is_assigned = True
            self._call_listener(self._options.get("on_assigned"), self)
        self._on_ready()

    def handle_disconnection(self) -> None:
        if self._source.subscription_path:
            self._lease.revoke()

    def handle_standby(self) -> None:
        self._on_ready()

    def handle_ack_request(self, through_offset: int, call_ids: Collection[str]) -> None:
        self._requested_offset = max(self._requested_offset, through_offset)
        self._awaited_call_ids.update(call_ids)
        self._ack_due.set()

    def handle_barriers(self, call_ids: Collection[str], complete_offset: int) -> None:
        self._dispatcher.set_barriers(call_ids, complete_offset)

    def report_retry(self, failure: CallswitchError) -> None:
        log_retry = lambda error: _logger.warning("A consumer is retrying: %s", error)  # noqa: E731
        self._call_listener(self._options.get("on_retry", log_retry), failure)

    def _get_started_offset(self) -> int | None:
        """A loaded offset counts only once the gateway has validated it."""
        return self._stream.received_offset if self._is_assigned else self._options.get("after_offset")

    def _call_listener(self, listener: Callable[[_Argument], object] | None, argument: _Argument) -> None:
        try:
            if listener:
                listener(argument)
        except Exception as error:
            self.stop(error)

    def _stop_for_gateway(self, failure: CallswitchError) -> None:
        if not self.failure:
            self.gateway_failure = failure
        self.stop(failure)

    def _renew_lease(self, send_time: float) -> None:
        """Without sharing there is no session timeout, so only an unconfirmed acknowledgment ends the lease."""
        self._lease.renew_from(send_time if self._is_shared else math.inf)

    async def _read_stream(self) -> None:
        try:
            await self._stream.read_events()
        except CallswitchError as failure:
            # Once the consumer is stopping, only its last acknowledgment can fail it.
            if not self._lease.stopped.done():
                self._stop_for_gateway(failure)
        except Exception as error:
            self.stop(error)

    async def _acknowledge_periodically(self) -> None:
        interval = self._options.get("ack_interval", 1)
        while self._source.subscription_path:
            is_requested = self._requested_offset > self._saved_offset
            with suppress(TimeoutError):
                delay = _PROGRESS_POLL_SECONDS if is_requested else min(interval, _KEEPALIVE_SECONDS)
                async with asyncio.timeout(delay):
                    await self._ack_due.wait()
            self._ack_due.clear()
            epoch = self._stream.consumer_epoch
            try:
                if self._stream.is_connected:
                    await self._acknowledge_progress(is_due=monotonic() - self._ack_time >= interval)
            except CallswitchError as failure:
                # This consumer's own next connection also supersedes the epoch.
                if not (self._is_assigned and self._stream.is_connected and epoch == self._stream.consumer_epoch):
                    continue
                if self._source.is_temporary(failure):
                    self.report_retry(failure)
                    await asyncio.sleep(min(interval, _KEEPALIVE_SECONDS))
                elif not self._lease.stopped.done():
                    self._stop_for_gateway(failure)

    async def _acknowledge_progress(self, is_due: bool) -> None:
        if is_due or self._requested_offset > self._saved_offset:
            # An acknowledgment by call costs the gateway a search, so most name only the calls that are awaited.
            names_all_calls = is_due and self._dispatcher.handled_ahead_count <= _MAX_ACKED_AHEAD_COUNT
            self._ack_time = monotonic() if is_due else self._ack_time
            await self._save_progress(None if names_all_calls else self._awaited_call_ids)
        # The response has a release request or a supersession, which on the stream can wait behind a backlog.
        needs_keepalive = self._is_shared or self._dispatcher.first_pending_offset is not None
        if needs_keepalive and monotonic() - self._request_time >= _KEEPALIVE_SECONDS / 2:
            await self._send_acknowledgment({"consumer_epoch": self._stream.consumer_epoch, "offset": 0})

    async def _save_progress(self, call_ids: Collection[str] | None) -> None:
        """Of the calls that are ahead of the cursor, acknowledges `call_ids`, or all for None."""
        epoch = self._stream.consumer_epoch
        offset = self.processed_offset or 0
        sequences = self._dispatcher.get_handled_sequences() if call_ids is None or call_ids else {}
        unsaved = [
            (call_id, sequence)
            for call_id, sequence in sequences.items()
            if (call_ids is None or call_id in call_ids) and self._saved_sequences.get(call_id) != sequence
        ]
        if offset > self._saved_offset:
            acknowledgment: Acknowledgment = {"consumer_epoch": epoch, "offset": offset}
            if offset in (unmatched := self._stream.unmatched_offsets):
                acknowledgment = {
                    "consumer_epoch": epoch,
                    "offset": offset,
                    "unmatched_event_count": offset + 1 - unmatched.start,
                }
            await self._send_acknowledgment(acknowledgment)
            self._saved_offset = offset
        for start in range(0, len(unsaved), _MAX_CALLS_PER_ACK):
            calls = dict(unsaved[start : start + _MAX_CALLS_PER_ACK])
            await self._send_acknowledgment({"consumer_epoch": epoch, "calls": calls})
        kept = {call_id: sequence for call_id, sequence in self._saved_sequences.items() if call_id in sequences}
        self._saved_sequences = kept | dict(unsaved)
        if self._saved_offset >= self._requested_offset:
            self._awaited_call_ids.clear()

    async def _save_last_progress(self, reading: asyncio.Task[None]) -> None:
        """An epoch outlasts its connection, but this consumer's next connection replaces it before `ready` arrives."""
        deadline = monotonic() + _ACK_TIMEOUT_SECONDS
        while True:
            epoch = self._stream.consumer_epoch
            try:
                return await self._save_progress(None)
            except CallswitchError as failure:
                is_superseded = failure.code == "consumer_superseded"
                while is_superseded and not (self._stream.is_connected or reading.done() or monotonic() >= deadline):
                    await asyncio.wait([reading], timeout=_PROGRESS_POLL_SECONDS)
                if not is_superseded or epoch == self._stream.consumer_epoch or monotonic() >= deadline:
                    handled_offset = min(self.processed_offset or 0, self._last_event_offset)
                    has_unsaved_events = handled_offset > self._saved_offset or self._dispatcher.handled_ahead_count > 0
                    self.has_failed_last_ack = has_unsaved_events and not self.failure
                    return self._stop_for_gateway(failure)

    async def _send_acknowledgment(self, acknowledgment: Acknowledgment) -> None:
        source = self._source
        send_time = self._request_time = monotonic()
        self._lease.limit_from(send_time)
        subscription: Subscription = await source.requests.send_request(
            source.gateways,
            "POST",
            f"{source.subscription_path}/acks",
            {**acknowledgment, "partition": self._partition},
            timeout=_ACK_TIMEOUT_SECONDS,
        )
        self._on_acknowledged(subscription)
        if self._stream.is_connected and acknowledgment["consumer_epoch"] == self._stream.consumer_epoch:
            self._renew_lease(send_time)
            # A standby may take a partition with no recorded connection at any time.
            if self._is_shared and (subscription.get("release_requested") or subscription.get("connected") is False):
                self.stop()
