"""The gateways' advice on where to anchor writes. Wrong advice costs only time."""

from bisect import bisect_left, bisect_right
from typing import Any

from .v1.namespace_pb2 import AnchorRange

ANCHOR_HEADER = "gridlog-anchor-bin"
# A write's number is its count in the session, followed by this many bits of its anchor.
ANCHOR_BITS = 17
# With more than this, the client forgets them all, and learns again those that it needs.
MOST_BOUNDARIES = 1 << 15


class Anchors:
    def __init__(self) -> None:
        # Sorted keys, and the anchor before, between and after them. The pair is replaced whole, so
        # it needs no lock, and threads that race only lose some advice.
        self._table: tuple[list[str], list[int]] = [], [0]

    def choose(self, request: object) -> int:
        """The anchor for a new write, which becomes part of its number."""
        keys, anchors = self._table
        if not keys:
            return 0
        return anchors[bisect_right(keys, getattr(request, "path", "").replace("/", "\0"))]

    def learn_from(self, headers: dict[str, Any]) -> None:
        if advice := headers.get(ANCHOR_HEADER):
            self.learn(AnchorRange.FromString(advice))

    def learn(self, advice: AnchorRange) -> None:
        keys, anchors = self._table
        if len(keys) > MOST_BOUNDARIES:
            keys, anchors = [], [0]
        first, last = bisect_left(keys, advice.start), bisect_right(keys, advice.end)
        self._table = (
            [*keys[:first], advice.start, advice.end, *keys[last:]],
            [*anchors[: first + 1], advice.anchor, *anchors[last:]],
        )
