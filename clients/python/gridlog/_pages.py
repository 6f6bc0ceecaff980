"""Iterators over what is read a page at a time.

They are no generators, since an error or a cancellation finishes one of those, which then looks
complete. These go on from where they were.
"""

from collections.abc import Awaitable, Callable, Iterable, Iterator
from typing import Generic, Self, TypeVar

from ._waiting import finish

Item = TypeVar("Item")
# Returns the next page's items, and whether more may follow. If it fails, it can be called again.
Fetch = Callable[[], Awaitable[tuple[Iterable[Item], bool]]]


class AsyncItems(Generic[Item]):
    def __init__(self, fetch: Fetch[Item]):
        self._fetch, self._has_more, self._is_fetching = fetch, True, False
        self._page: Iterator[Item] = iter(())

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Item:
        while (item := next(self._page, None)) is None:
            if not await self._turn_page():
                raise StopAsyncIteration
        return item

    async def aclose(self) -> None:
        self._page, self._has_more = iter(()), False

    async def _turn_page(self) -> bool:
        if not self._has_more:
            return False
        if self._is_fetching:
            raise RuntimeError("another task or thread is waiting for this iterator")
        self._is_fetching = True
        try:
            items, self._has_more = await self._fetch()
            self._page = iter(items)
        finally:
            self._is_fetching = False
        return True


class Items(Generic[Item]):
    """The same for a `Fetch` that blocks."""

    def __init__(self, items: AsyncItems[Item]):
        self._items = items

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Item:
        while (item := next(self._items._page, None)) is None:
            if not finish(self._items._turn_page()):
                raise StopIteration
        return item

    def close(self) -> None:
        finish(self._items.aclose())
