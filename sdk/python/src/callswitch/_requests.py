import asyncio
import random
from collections.abc import Awaitable, Callable
from time import monotonic
from typing import Any, TypedDict, Unpack

from callswitch._endpoints import Endpoints
from callswitch._errors import CallswitchError
from callswitch._http import Attempt, ConnectionPool
from callswitch._json import format_json

_MAX_BODY_BYTES = 64 * 1024
_MAX_BACKOFF_SECONDS = 0.25
_PROBE_TIMEOUT_SECONDS = 1
# A node refuses a request for an offline shard within this time.
_REFUSAL_TIMEOUT_SECONDS = 5
_JSON_HEADERS = {"content-type": "application/json"}


class RequestOptions(TypedDict, total=False):
    timeout: float
    """The seconds for all attempts together. The default is 30."""
    attempt_timeout: float
    """The seconds after which an attempt moves to the next node. The default is 1. Every second timeout doubles it."""
    retry_overloaded: bool
    """With False, a request that an overloaded cluster refuses fails at once, so that a new call can go elsewhere."""


def compute_backoff(failure_count: int, max_seconds: float) -> float:
    return random.uniform(0, min(max_seconds, 0.01 * 2 ** min(failure_count, 10)))


def validate_options(options: RequestOptions) -> None:
    for name, value in options.items():
        if name not in RequestOptions.__annotations__:
            raise TypeError(f"{name} is not an option of a request")
        if name.endswith("timeout") and not (isinstance(value, int | float) and value > 0):
            raise ValueError(f"{name} must be a positive number of seconds, not {value!r}")


class Requests:
    """Sends one client's JSON requests, with retries and failover."""

    def __init__(self, pool: ConnectionPool, defaults: RequestOptions) -> None:
        validate_options(defaults)
        self.pool = pool
        self.defaults: RequestOptions = {"timeout": 30, "attempt_timeout": 1, "retry_overloaded": True, **defaults}
        self._attempt_tasks: set[asyncio.Task[Any]] = set()
        self._closed = asyncio.get_running_loop().create_future()

    async def send_request(
        self,
        endpoints: Endpoints,
        method: str,
        path: str,
        body: object = None,
        *,
        idempotent: bool = True,
        is_shard_offline: Callable[[], Awaitable[bool]] | None = None,
        **overrides: Unpack[RequestOptions],
    ) -> Any:
        """Tries one node after another until a response is final or the timeout has passed.

        While `is_shard_offline` returns True, the request ends as soon as it is certain to have no effect.
        """
        validate_options(overrides)
        options: RequestOptions = {**self.defaults, **overrides}
        content = _encode_body(body)
        deadline = monotonic() + options["timeout"]
        failure = CallswitchError("aborted", "refused", "The client is closed")
        may_have_effect = False
        attempt_count = timeout_count = 0

        async def is_replaceable() -> bool:
            return is_shard_offline is not None and not may_have_effect and await is_shard_offline()

        while not self._closed.done():
            attempt_count += 1
            attempt = Attempt(endpoints.current_url)
            timeout = options["attempt_timeout"] * 2 ** (timeout_count // 2) if idempotent else options["timeout"]
            task = self._start_attempt(attempt, method, path, content)
            try:
                await asyncio.wait([task], timeout=min(timeout, deadline - monotonic()))
                if not task.done() and monotonic() < deadline and await is_replaceable():
                    await asyncio.wait([task], timeout=min(_REFUSAL_TIMEOUT_SECONDS, deadline - monotonic()))
                if task.done() and not task.cancelled():
                    return task.result()
                timeout_count += 1
                failure = attempt.create_failure("the client is closed" if task.done() else "no response in time")
            except CallswitchError as error:
                failure = error
            finally:
                task.cancel()
            may_have_effect |= failure.outcome == "unknown"
            if not failure.retryable or await is_replaceable():
                break
            if failure.code == "overloaded" and not options["retry_overloaded"] and not may_have_effect:
                break
            endpoints.report_failure(attempt.url)
            # An attempt just before the deadline could only time out, and turn a refusal into an unknown outcome.
            backoff = failure.retry_after + compute_backoff(attempt_count, _MAX_BACKOFF_SECONDS)
            if max(2 * backoff, _MAX_BACKOFF_SECONDS) >= deadline - monotonic() or (may_have_effect and not idempotent):
                break
            await asyncio.wait([self._closed], timeout=backoff)
        # A refusal describes only the last attempt.
        if may_have_effect and failure.outcome == "refused":
            raise CallswitchError("outcome_unknown", "unknown", str(failure)) from failure
        raise failure

    async def probe_node(self, url: str, path: str) -> Any:
        """Sends `GET path` once, and returns None after any failure."""
        try:
            async with asyncio.timeout(_PROBE_TIMEOUT_SECONDS):
                return await self._send_attempt(Attempt(url), "GET", path, b"")
        except (CallswitchError, TimeoutError):
            return None

    async def close(self) -> None:
        if not self._closed.done():
            self._closed.set_result(None)
        for task in self._attempt_tasks:
            task.cancel()
        await asyncio.gather(*self._attempt_tasks, return_exceptions=True)
        self.pool.close()

    def _start_attempt(self, attempt: Attempt, method: str, path: str, content: bytes) -> asyncio.Task[Any]:
        task = asyncio.create_task(self._send_attempt(attempt, method, path, content))
        self._attempt_tasks.add(task)
        task.add_done_callback(self._attempt_tasks.discard)
        return task

    async def _send_attempt(self, attempt: Attempt, method: str, path: str, content: bytes) -> Any:
        headers = _JSON_HEADERS if content else {}
        async with self.pool.open_response(attempt, method, path, "application/json", headers, content) as response:
            return await response.read_json()


def _encode_body(body: object) -> bytes:
    """A node closes the connection on a much larger body, which would look like an unknown outcome."""
    content = b"" if body is None else format_json(body).encode()
    if len(content) > _MAX_BODY_BYTES:
        message = f"The request has {len(content)} bytes, but the limit is {_MAX_BODY_BYTES}"
        raise CallswitchError("request_too_large", "rejected", message)
    return content
