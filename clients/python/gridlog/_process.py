"""Telling a process from the one that it was forked from."""

import os

# A process ID alone can come round again, in a descendant of a process that has ended.
_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)

Process = tuple[int, int]


def this_process() -> Process:
    """A value that differs from every one that this process has inherited."""
    return os.getpid(), _forks
