import math
from collections.abc import Awaitable, Callable, Mapping
from contextvars import ContextVar
from typing import Protocol, TypedDict

from callswitch._errors import CallswitchError
from callswitch.types import CallEvent

EventHandler = Callable[[CallEvent], Awaitable[object]]


class PartitionContext(Protocol):
    """One period in which a consumer holds a partition. A stream with no partitions has the partition 0."""

    @property
    def partition(self) -> int: ...

    @property
    def processed_offset(self) -> int | None:
        """An offset through which the handler has succeeded for every matching event. None until the stream starts."""


current_partition: ContextVar[PartitionContext] = ContextVar("current_partition")


def get_partition_context() -> PartitionContext:
    """Returns the partition whose handler is running. Outside a handler, raises LookupError."""
    return current_partition.get()


class ConsumerOptions(TypedDict, total=False):
    after_offset: int
    """Start after this offset. The default is a subscription's cursor, or else the newest offset."""
    concurrency: int
    """The handlers that may run at once, on causally unrelated events. The default, 1, keeps offset order."""
    handler_timeout: float
    """The seconds after which a handler call is canceled and fails with `handler_timeout`. The default is none."""
    max_attempts: int
    """How often a failing handler is called in all. The default is 1."""
    retry_delay: float
    """The seconds before the second attempt, which double up to 32 times that. The default is 1."""
    on_dead_letter: Callable[[CallEvent, Exception], Awaitable[object]]
    """Takes an event whose last attempt has failed, which then counts as handled. Without it, the consumer stops."""
    idle_timeout: float
    """The seconds without data after which the consumer changes gateways. The default is 5, or 2 with one URL."""
    on_retry: Callable[[CallswitchError], object]
    """Called for each failed connection or acknowledgment that will be retried. The default logs a warning."""


class SubscriptionOptions(ConsumerOptions, total=False):
    ack_interval: float
    """The seconds between acknowledgments. The default is 1."""
    standby: bool
    """Wait for the current consumer, instead of superseding it. A consumer of several partitions always does."""
    partition: int
    """Consume only this partition. The default is an even share of all partitions."""
    load_offset: Callable[[int, int], Awaitable[int]]
    """Gets a partition that the consumer has taken, and its cursor. Returns the offset to start after."""
    on_assigned: Callable[[PartitionContext], object]
    """Called when the consumer has taken a partition, before its first event."""
    on_released: Callable[[PartitionContext], object]
    """Called when the consumer no longer holds a partition, and no handler of it is running."""


def require_integer(name: str, value: object, minimum: int) -> None:
    if not isinstance(value, int) or value < minimum:
        raise ValueError(f"{name} must be an integer of at least {minimum}, not {value!r}")


def validate_options(options: Mapping[str, object], option_type: type[ConsumerOptions]) -> None:
    for name, value in options.items():
        value_type = option_type.__annotations__.get(name)
        if value_type is None:
            raise TypeError(f"{name} is not an option of this consumer")
        if value_type is int:
            require_integer(name, value, 0 if name in ("after_offset", "partition") else 1)
        if value_type is float and not (isinstance(value, int | float) and 0 < value < math.inf):
            raise ValueError(f"{name} must be a positive number of seconds, not {value!r}")
    if "after_offset" in options and (options.get("standby") or "load_offset" in options):
        raise ValueError("after_offset excludes standby and load_offset. Return the offset from load_offset")
