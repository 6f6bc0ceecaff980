"""A call that is made later keeps the values that it was given, whatever its caller does next."""

import copy
import functools
from collections.abc import Callable, Iterable, Mapping
from typing import Any, Concatenate, ParamSpec, TypeVar

from google.protobuf.message import Message

from .txn import Txn

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


def snapshot(value: Any) -> Any:
    """Copies an argument, or a tuple or dictionary of them. Any other iterable becomes a list."""
    if value is None or isinstance(value, (str, bytes, int)):
        return value
    if isinstance(value, (bytearray, memoryview)):
        return bytes(value)
    if isinstance(value, (Message, Txn)):
        return copy.deepcopy(value)
    if isinstance(value, (dict, Mapping)):
        return {name: snapshot(it) for name, it in value.items()}
    return [snapshot(it) for it in value] if isinstance(value, Iterable) else value


def snapshots(args: tuple[Any, ...]) -> tuple[Any, ...]:
    for it in args:
        if type(it) is not str:
            return tuple(map(snapshot, args))
    return args


def with_snapshots(
    operation: Callable[Concatenate[Any, Arguments], Result],
) -> Callable[Concatenate[Any, Arguments], Result]:
    """For a coroutine method, which would not look at its arguments until it was awaited."""

    @functools.wraps(operation)
    def method(self: Any, /, *args: Arguments.args, **options: Arguments.kwargs) -> Result:
        return operation(self, *snapshots(args), **(options and snapshot(options)))

    return method
