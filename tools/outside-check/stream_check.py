"""Holds what the clients of one stream sent and got against the promises of docs/streams.md."""

from __future__ import annotations

import bisect
import itertools
from collections.abc import Iterator
from dataclasses import dataclass

from history import DOUBTS, REFUSALS

Breach = tuple[str, object]


@dataclass(frozen=True)
class Call:
    """One attempt at an append, or a read. No two appends have a record in common, unless one repeats the other."""

    is_append: bool
    t0: float
    t1: float
    records: tuple[str, ...]  # Those that were sent, or read.
    error: str | None = None
    first: int = 0  # The position of the first record, if it succeeded.
    end: int = 0  # The stream had reached this position, if it succeeded.
    if_end: int | None = None


def breaches(calls: list[Call], followed: list[list[tuple[int, str]]], final: list[str]) -> Iterator[Breach]:
    """`final` is the stream as it was read at the end, and `followed` is what each follower printed."""
    position = {record: at for at, record in enumerate(final)}
    attempts: dict[tuple[str, ...], list[Call]] = {}
    for call in sorted(calls, key=lambda call: call.t0):
        if call.is_append:
            attempts.setdefault(call.records, []).append(call)
    sent = {record: tries[0].t0 for records, tries in attempts.items() for record in records}
    if len(position) < len(final):
        yield "appends run once", [record for at, record in enumerate(final) if position[record] != at][:5]
    if strangers := position.keys() - sent.keys():
        yield "only sent records", sorted(strangers)[:5]
    for records, tries in attempts.items():
        if any(record in position for record in records):
            yield from judge_append_that_ran(tries, position.get(records[0], len(final)), final)
    yield from judge_in_real_time(calls, final, sent)
    for lines in followed:
        if lines != list(enumerate(final)):
            pairs = itertools.zip_longest(lines, enumerate(final))
            yield "followers", next((got, due) for got, due in pairs if got != due)


def judge_append_that_ran(tries: list[Call], first: int, final: list[str]) -> Iterator[Breach]:
    last = tries[-1]
    if tuple(final[first:first + len(last.records)]) != last.records:
        yield "whole appends", last
    if last.if_end not in (None, first):
        yield "conditional appends", last
    # A gateway's refusal speaks only of its own call. Any other definite error is the append's answer.
    errors = {call.error for call in tries}
    if errors <= REFUSALS or errors - {None, *DOUBTS, *REFUSALS}:
        yield "definite errors", tries


def judge_in_real_time(calls: list[Call], final: list[str], sent: dict[str, float]) -> Iterator[Breach]:
    answered = sorted((call for call in calls if not call.error), key=lambda call: call.t1)
    times = [call.t1 for call in answered]
    ends = [0, *itertools.accumulate((call.end for call in answered), max)]
    for call in calls:
        began = sent[call.records[0]] if call.is_append else call.t0
        reached = ends[bisect.bisect_left(times, began)]
        stood_still = reached >= len(final) or sent.get(final[reached], 0) > call.t1
        if call.error == "end_mismatch" and call.if_end == reached and stood_still:
            yield "true mismatches", call
        if call.error:
            continue
        if call.end > len(final) or tuple(final[call.first:call.first + len(call.records)]) != call.records:
            yield "records keep their positions", call
        elif call.end and sent.get(final[call.end - 1], 0) > call.t1:
            yield "no record from the future", call
        if (call.first if call.is_append else call.end) < reached:
            yield "fresh streams", call
