import asyncio
import logging
from collections.abc import Awaitable

from callswitch._errors import CallswitchError
from callswitch._lease import Lease
from callswitch._options import ConsumerOptions, EventHandler
from callswitch.types import CallEvent

_MAX_DELAY_DOUBLINGS = 5
_logger = logging.getLogger("callswitch")


class FailurePolicy:
    """Applies the timeout, the retries and the dead letter handler of `options` to the handler calls of one stream."""

    def __init__(self, handler: EventHandler, options: ConsumerOptions, lease: Lease) -> None:
        self._handler = handler
        self._options = options
        self._lease = lease

    async def handle_event(self, event: CallEvent) -> bool:
        """Returns True once `event` is handled, or False if the consumer stops before an attempt."""
        attempt_count = 0
        while await self._lease.wait_until_valid():
            try:
                await self._await_call(event, self._handler(event))
                return True
            except Exception as error:
                attempt_count += 1
                if attempt_count >= self._options.get("max_attempts", 1):
                    return await self._handle_dead_letter(event, error)
                delay = self._options.get("retry_delay", 1) * 2 ** min(attempt_count - 1, _MAX_DELAY_DOUBLINGS)
                _logger.warning("Retrying offset %d in %g s: %r", event["offset"], delay, error)
                await asyncio.wait([self._lease.stopped], timeout=delay)
        return False

    async def _handle_dead_letter(self, event: CallEvent, error: Exception) -> bool:
        if "on_dead_letter" not in self._options:
            raise error
        if not await self._lease.wait_until_valid():
            return False
        _logger.warning("Passing offset %d to on_dead_letter: %r", event["offset"], error)
        await self._await_call(event, self._options["on_dead_letter"](event, error))
        return True

    async def _await_call(self, event: CallEvent, call: Awaitable[object]) -> None:
        timeout = self._options.get("handler_timeout")
        if timeout is None:
            await call
            return
        # A handler may ignore its cancellation, so a timeout does not wait for it.
        task = asyncio.ensure_future(call)
        await asyncio.wait([task], timeout=timeout)
        if task.cancel():
            message = f"The handler of offset {event['offset']} did not finish in {timeout} s"
            raise CallswitchError("handler_timeout", "unknown", message)
        task.result()
