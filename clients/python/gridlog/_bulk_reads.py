"""The first attempts of a batch of reads, without asyncio, whose tasks and futures are half of a call's cost.

It retries nothing. At the first sign of trouble it leaves the rest to the batch's usual way.
"""

import time
from collections import deque
from collections.abc import Callable
from queue import SimpleQueue
from typing import Any

from google.protobuf.message import Message

from . import _reads, errors
from ._failover import Gateways
from ._gateways import FIRST_PATIENCE, PASSING
from ._operations import Operations
from ._shared import SharedCall
from ._waiting import CALLS_IN_FLIGHT

Planned = tuple[Callable[..., Any], tuple[Any, ...], dict[str, Any]]

# The operations that make one read and nothing else, each with its method and its request.
READS: dict[Callable[..., Any], tuple[str, Callable[..., Message]]] = {
    Operations.stat: ("Stat", _reads.stat),
    Operations.quota: ("QuotaGet", _reads.quota),
    Operations.list_page: ("List", _reads.list_page),
    Operations.scan_page: ("Scan", _reads.scan_page),
}
# Calls join the stream in groups of at least this many, so that the gateway works while others are built.
GROUP = CALLS_IN_FLIGHT // 4


def read_in_bulk(
    gateways: Gateways, timeout: float, planned: list[Planned], answers: list[Any]
) -> list[int]:
    """Fills in `answers`, and returns the indexes of the calls that it has left."""
    unsent, gateway = deque(range(len(planned))), gateways.current()
    patience = min(timeout, FIRST_PATIENCE)
    if not planned or not READS.keys() >= {it[0] for it in planned}:
        return list(unsent)
    try:
        link = gateway.check(time.monotonic() + patience)
        stream = gateway.stream_on(link)
    except (errors.Error, RuntimeError):
        return list(unsent)
    finished: SimpleQueue[list[SharedCall]] = SimpleQueue()
    wake, in_flight, failed = finished.put, 0, []

    def begin() -> list[SharedCall]:
        calls, deadline = [], time.monotonic() + patience
        for _ in range(min(GROUP, len(unsent))):
            operation, args, options = planned[index := unsent.popleft()]
            method, request_for = READS[operation]
            try:
                encoded = request_for(*args, **options).SerializeToString()
            except Exception as error:  # noqa: BLE001 - the other calls' answers must not be lost.
                answers[index] = noted(error, index, operation)
            else:
                calls.append(SharedCall(method, encoded, deadline, wake, index))
        return calls

    def end(calls: list[SharedCall]) -> None:
        for call in calls:
            index = call.waiter
            if not call.may_have_run:
                failed.append(index)
                continue
            try:
                response = gateway.conclude(link, stream, call)
            except PASSING:
                failed.append(index)
            except Exception as error:  # noqa: BLE001 - as above.
                answers[index] = noted(error, index, planned[index][0])
            else:
                answers[index] = response.attributes if call.method == "Stat" else response

    while True:
        has_room = in_flight + GROUP <= CALLS_IN_FLIGHT
        if unsent and has_room and not failed and gateway.checked_link() is link:
            stream.add(calls := begin())
            in_flight += len(calls)
        elif in_flight:
            end(calls := finished.get())
            in_flight -= len(calls)
        else:
            return [*unsent, *failed]


def noted(error: Exception, index: int, operation: Callable[..., Any]) -> Exception:
    error.add_note(f"in call {index} of the batch: {operation.__name__}")
    return error
