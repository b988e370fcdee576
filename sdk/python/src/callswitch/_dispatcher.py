import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass, field
from time import monotonic

from callswitch.types import CallEvent

_MAX_PENDING_COUNT = 8192
# A stop acknowledges the handled events after a pending one by call, which a gateway allows for twice as many.
_MAX_WINDOW_COUNT = 32_768
_TIME_SLICE_SECONDS = 0.005


@dataclass(slots=True)
class _Entry:
    event: CallEvent
    keys: Collection[str]
    dependents: list["_Entry"] = field(default_factory=list)
    condition_count: int = 0
    """The unhandled predecessors, and one more while the event's call is at a barrier."""
    is_handled: bool = False


def _list_ordering_keys(event: CallEvent) -> set[str]:
    """Interactions and legs, unlike call ids, still order a call before its successors if a filter omits the join."""
    keys = {event["interaction_id"], event.get("leg_id", event["interaction_id"])}
    if event["type"] == "call.joined" or event["type"] == "call.split":
        keys.update(call["interaction_id"] for call in event["data"]["sources"])
        keys.update(call["interaction_id"] for call in event["data"]["targets"])
    return keys


class Dispatcher:
    """Runs a handler on events. An event waits for every earlier one with which it shares an ordering key.

    The message that clears a barrier follows in the stream, so reading never pauses while no handler runs. The gateway
    bounds what it sends after a barrier.
    """

    def __init__(
        self,
        handle_event: Callable[[CallEvent], Awaitable[bool]],
        concurrency: int,
        on_failure: Callable[[BaseException], None],
    ) -> None:
        self._handle_event = handle_event
        self._concurrency = concurrency
        self._on_failure = on_failure
        self._window: deque[_Entry] = deque()  # From the first unhandled event on
        self._ready: deque[_Entry] = deque()
        self._last_entry_by_key: dict[str, _Entry] = {}
        self._entries_by_barrier_call: dict[str, list[_Entry]] = {}
        self._barrier_call_ids: Collection[str] = ()
        self._pending_count = 0
        self._workers: set[asyncio.Task[None]] = set()
        self._progress = asyncio.Event()
        self._is_stopped = False

    @property
    def first_pending_offset(self) -> int | None:
        return self._window[0].event["offset"] if self._window else None

    @property
    def handled_ahead_count(self) -> int:
        return len(self._window) - self._pending_count

    def get_handled_sequences(self) -> dict[str, int]:
        """Returns each call's last handled sequence, for the events after `first_pending_offset`."""
        entries = self._window if self.handled_ahead_count else ()
        return {entry.event["call_id"]: entry.event["sequence"] for entry in entries if entry.is_handled}

    def add_event(self, event: CallEvent) -> None:
        entry = _Entry(event, ("",) if self._concurrency == 1 else _list_ordering_keys(event))
        for key in entry.keys:
            if predecessor := self._last_entry_by_key.get(key):
                predecessor.dependents.append(entry)
                entry.condition_count += 1
            self._last_entry_by_key[key] = entry
        if event["call_id"] in self._barrier_call_ids:
            self._entries_by_barrier_call.setdefault(event["call_id"], []).append(entry)
            entry.condition_count += 1
        self._window.append(entry)
        self._pending_count += 1
        if entry.condition_count == 0:
            self._ready.append(entry)
            self._start_workers()

    def set_barriers(self, call_ids: Collection[str], complete_offset: int) -> None:
        """`call_ids` says nothing about the events after `complete_offset` that wait already."""
        self._barrier_call_ids = call_ids
        for call_id, entries in list(self._entries_by_barrier_call.items()):
            if call_id not in call_ids and entries[0].event["offset"] <= complete_offset:
                self._remove_conditions(self._entries_by_barrier_call.pop(call_id))

    async def wait_for_capacity(self) -> None:
        while self._workers and (self._pending_count >= _MAX_PENDING_COUNT or len(self._window) >= _MAX_WINDOW_COUNT):
            self._progress.clear()
            await self._progress.wait()

    async def stop(self) -> None:
        """Returns once no handler is running."""
        self._is_stopped = True
        if self._workers:
            await asyncio.wait(self._workers)

    def _remove_conditions(self, entries: list[_Entry]) -> None:
        for entry in entries:
            entry.condition_count -= 1
            if entry.condition_count == 0:
                # Otherwise each event of a busy call would wait for all the events that are ready.
                self._ready.appendleft(entry)
        self._start_workers()

    def _start_workers(self) -> None:
        for _ in range(0 if self._is_stopped else min(len(self._ready), self._concurrency - len(self._workers))):
            self._workers.add(asyncio.create_task(self._run_worker()))

    async def _run_worker(self) -> None:
        slice_end = monotonic() + _TIME_SLICE_SECONDS
        try:
            while self._ready:
                entry = self._ready.popleft()
                if not await self._handle_event(entry.event):
                    return
                self._finish_entry(entry)
                # A handler that never suspends would otherwise delay the acknowledgments for a whole backlog.
                if monotonic() >= slice_end:
                    await asyncio.sleep(0)
                    slice_end = monotonic() + _TIME_SLICE_SECONDS / len(self._workers)
        except (Exception, asyncio.CancelledError) as error:
            self._on_failure(error)
        finally:
            self._workers.discard(asyncio.current_task())
            self._progress.set()

    def _finish_entry(self, entry: _Entry) -> None:
        entry.is_handled = True
        self._pending_count -= 1
        while self._window and self._window[0].is_handled:
            self._window.popleft()
        for key in entry.keys:
            if self._last_entry_by_key[key] is entry:
                del self._last_entry_by_key[key]
        self._remove_conditions(entry.dependents)
        self._progress.set()
