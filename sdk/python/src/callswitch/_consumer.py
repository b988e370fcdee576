import asyncio
import logging
from collections.abc import Callable

from callswitch._errors import CallswitchError
from callswitch._options import EventHandler
from callswitch._partition import PartitionConsumer
from callswitch._stream import Source
from callswitch.types import Subscription

_logger = logging.getLogger("callswitch")


class Consumer:
    """Passes each event to its handler once, and resumes on any gateway after a failure.

    It shares a partitioned subscription with the other consumers of that name.
    """

    def __init__(self, source: Source, handler: EventHandler, on_stopped: Callable[["Consumer"], None]) -> None:
        self._source = source
        self._handler = handler
        self._consumers_by_partition: dict[int, PartitionConsumer] = {}
        self._tasks_by_partition: dict[int, asyncio.Task[None]] = {}
        self._ready_partitions: set[int] = set()
        self._ready = asyncio.get_running_loop().create_future()
        self._is_stopping = False
        self._is_awaited = False
        self._failure: BaseException | None = None
        self._task = asyncio.create_task(self._run(on_stopped))

    @property
    def processed_offset(self) -> int | None:
        """An offset through which every matching event of the held partitions is handled. None until connected."""
        offsets = [consumer.processed_offset for consumer in self._consumers_by_partition.values()]
        return min((offset for offset in offsets if offset is not None), default=None)

    async def wait_until_ready(self) -> None:
        """Returns once each partition has its starting offset or waits as a standby. Raises if the consumer ends."""
        await asyncio.wait([self._ready, self._task], return_when=asyncio.FIRST_COMPLETED)
        if not self._ready.done():
            await self.wait_until_stopped()
            raise CallswitchError("aborted", "refused", "The consumer was stopped before it connected")

    async def wait_until_stopped(self) -> None:
        """Returns after `stop`, once no handler is running. A handler must not await it.

        Raises the handler's exception, or a CallswitchError such as `consumer_superseded` or `cursor_expired`.
        """
        self._is_awaited = True
        await asyncio.shield(self._task)
        if self._failure:
            raise self._failure

    def stop(self) -> None:
        """Lets the running handlers finish, and acknowledges their events."""
        self._is_stopping = True
        for consumer in self._consumers_by_partition.values():
            consumer.stop()

    async def _run(self, on_stopped: Callable[["Consumer"], None]) -> None:
        options = self._source.options
        await self._consume_partition(options.get("partition"), options.get("standby", False))
        while self._tasks_by_partition:
            await asyncio.wait(self._tasks_by_partition.values())
        on_stopped(self)
        if self._failure and not self._is_awaited:
            _logger.error("A consumer has stopped", exc_info=self._failure)

    async def _consume_partition(self, partition: int | None, is_shared: bool) -> None:
        try:
            while not self._is_stopping and await self._run_stream(partition, is_shared):
                pass
        except (Exception, asyncio.CancelledError) as error:
            self._failure = self._failure or error
            self.stop()
        finally:
            if partition is not None:
                self._tasks_by_partition.pop(partition, None)

    async def _run_stream(self, partition: int | None, is_shared: bool) -> bool:
        """Returns whether to open another stream of `partition`."""
        index = partition or 0
        consumer = self._consumers_by_partition[index] = PartitionConsumer(
            self._source, partition, is_shared, self._handler, lambda: self._mark_ready(index), self._follow_change
        )
        await consumer.run()
        failure = consumer.gateway_failure
        if not failure or (self._is_stopping and consumer.has_failed_last_ack):
            if consumer.failure:
                raise consumer.failure
            return True
        # If the last acknowledgment before a release has failed, the next consumer repeats those events.
        if (is_shared and failure.code == "consumer_superseded") or (failure.retryable and not self._is_stopping):
            return True
        if failure.code == "partition_not_found" and "partition" not in self._source.options:
            del self._consumers_by_partition[index]
            self._mark_ready(index)
            return False
        if partition is not None or failure.code != "invalid_request" or not self._source.subscription_path:
            raise failure
        return await self._share_partitions(self._source.subscription_path, failure)

    async def _share_partitions(self, subscription_path: str, refusal: CallswitchError) -> bool:
        """A gateway refuses a stream that names none of several partitions, so one partition needs no extra request."""
        try:
            subscription = await self._source.requests.send_request(self._source.gateways, "GET", subscription_path)
        except CallswitchError as failure:
            if failure.retryable:
                return True
            raise
        if subscription["partitions"] == 1 and not (subscription.get("shared") and self._source.shares_if_asked):
            raise refusal
        if "after_offset" in self._source.options:
            raise ValueError(f"Subscription {subscription['name']} has several partitions, so use load_offset")
        self._start_partitions(subscription["partitions"])
        return False

    def _follow_change(self, subscription: Subscription) -> None:
        if self._tasks_by_partition:
            self._start_partitions(subscription["partitions"])

    def _start_partitions(self, partition_count: int) -> None:
        for partition in range(0 if self._is_stopping else partition_count):
            if partition not in self._tasks_by_partition:
                self._tasks_by_partition[partition] = asyncio.create_task(self._consume_partition(partition, True))

    def _mark_ready(self, partition: int) -> None:
        self._ready_partitions.add(partition)
        if self._ready_partitions >= self._tasks_by_partition.keys() and not self._ready.done():
            self._ready.set_result(None)
