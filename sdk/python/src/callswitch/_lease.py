import asyncio
import math
from time import monotonic

# Below the 5 s without an acknowledgment after which a shared partition goes to another instance.
_LEASE_SECONDS = 4.5


class Lease:
    """The time during which a consumer may start handlers, because it knows that it holds its partition."""

    def __init__(self) -> None:
        self.stopped = asyncio.get_running_loop().create_future()
        self._deadline = -math.inf
        self._changed = asyncio.Event()

    async def wait_until_valid(self) -> bool:
        """Returns True once a handler may start, or False once the consumer stops."""
        while not self.stopped.done() and monotonic() >= self._deadline:
            self._changed.clear()
            await self._changed.wait()
        return not self.stopped.done()

    def renew_from(self, send_time: float) -> None:
        """Records that the cluster has confirmed a request that was sent at `send_time`."""
        self._deadline = max(self._deadline, send_time + _LEASE_SECONDS)
        self._changed.set()

    def limit_from(self, send_time: float) -> None:
        """Makes the lease end unless the request that was sent at `send_time` is confirmed."""
        self._deadline = min(self._deadline, send_time + _LEASE_SECONDS)

    def revoke(self) -> None:
        self._deadline = -math.inf

    def stop(self) -> None:
        if not self.stopped.done():
            self.stopped.set_result(None)
        self._changed.set()
