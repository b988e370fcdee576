"""Controls the calls of a callswitch cluster, and consumes their events."""

from callswitch._client import Client, Journal
from callswitch._consumer import Consumer
from callswitch._errors import CallswitchError
from callswitch._options import ConsumerOptions, PartitionContext, SubscriptionOptions, get_partition_context
from callswitch._request_ids import generate_request_id
from callswitch._requests import RequestOptions

__all__ = [
    "CallswitchError",
    "Client",
    "Consumer",
    "ConsumerOptions",
    "Journal",
    "PartitionContext",
    "RequestOptions",
    "SubscriptionOptions",
    "generate_request_id",
    "get_partition_context",
]
