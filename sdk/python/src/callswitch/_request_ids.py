import asyncio
import hashlib
import secrets
import time
import uuid

from callswitch._endpoints import Endpoints
from callswitch._paths import append_query
from callswitch._requests import Requests
from callswitch.types import OwnedShards

_REFRESH_INTERVAL_SECONDS = 1
_OUTAGE_REFRESH_INTERVAL_SECONDS = 0.2


def generate_request_id() -> str:
    """Returns a UUIDv7. Store one before sending a command that must be retried after a crash of the application."""
    milliseconds = time.time_ns() // 1_000_000
    return str(
        uuid.UUID(int=milliseconds << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62))
    )


class CreationShards:
    """Generates the request ids that put new calls on online shards of the client's site.

    The cluster derives a call's shard from the request id alone, so outdated knowledge costs only time.
    """

    def __init__(self, requests: Requests, endpoints: Endpoints, site: str | None) -> None:
        self._requests = requests
        self._endpoints = endpoints
        self._site = site
        self._application = b""
        self._shard_count = 0
        self._preferred_shards: set[int] = set()
        self._offline_shards: set[int] = set()
        self._refresh_task: asyncio.Task[None] | None = None
        self._refresh_time = 0.0

    async def generate_id(self, related_call_id: str | None = None) -> str:
        if self._site or related_call_id or self._offline_shards:
            is_first = self._refresh_task is None or (self._shard_count == 0 and not self._refresh_task.done())
            refresh_task = self._start_refresh(_REFRESH_INTERVAL_SECONDS)
            if is_first:
                await asyncio.wait([refresh_task])
        shards = self._preferred_shards
        digits = (related_call_id or "")[1:].partition("-")[0]
        if digits.isdecimal() and int(digits) < self._shard_count and int(digits) not in self._offline_shards:
            shards = {int(digits)}
        while True:
            request_id = generate_request_id()
            if not shards or self._predict_shard(request_id) in shards:
                return request_id

    async def is_offline(self, request_id: str) -> bool:
        """Returns whether the shard of `request_id` is offline, while another one is not."""
        await asyncio.wait([self._start_refresh(_OUTAGE_REFRESH_INTERVAL_SECONDS)])
        return bool(self._preferred_shards) and self._predict_shard(request_id) in self._offline_shards

    async def close(self) -> None:
        if self._refresh_task:
            self._refresh_task.cancel()
            await asyncio.wait([self._refresh_task])

    def _predict_shard(self, request_id: str) -> int:
        digest = hashlib.sha256(self._application + b"\xff" + request_id.encode()).digest()
        return int.from_bytes(digest[8:16], signed=True) % self._shard_count

    def _start_refresh(self, max_age: float) -> asyncio.Task[None]:
        if not self._refresh_task or (self._refresh_task.done() and time.monotonic() - self._refresh_time >= max_age):
            self._refresh_time = time.monotonic()
            self._refresh_task = asyncio.create_task(self._refresh_shards())
        return self._refresh_task

    async def _refresh_shards(self) -> None:
        path = append_query("/v1/shards", {"site": self._site})
        response: OwnedShards | None = await self._requests.probe_node(self._endpoints.current_url, path)
        # A node that is cut off prefers no shard. That does not replace the answer of another node.
        if response and response.get("creation_shards"):
            self._application = response["application"].encode()
            self._shard_count = response["shard_count"]
            self._preferred_shards = {shard for shard in response["creation_shards"] if 0 <= shard < self._shard_count}
            self._offline_shards = set(response.get("offline_shards", []))
