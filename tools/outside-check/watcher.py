"""Follows the change feed twice over, into files, so that Python's pace holds up neither reader.

One `gridlog watch` runs for the whole recording, and what it prints is judged against the calls.
Beside it one short watch follows another, each resuming the last, and must print the same bytes.
"""

import itertools
import json
import os
import random
import tempfile
import threading
from dataclasses import dataclass

# A process for every thousand changes cannot keep up with a busy cluster. So rather than resume
# less often, the short watches leap to where the long one is once they are this far behind it.
LEAP_BYTES = 8 << 20
# More than two lines of the feed.
TAIL_BYTES = 128 << 10


class Spool:
    """A nameless file to which processes append lines."""

    def __init__(self, folder):
        self.file = tempfile.TemporaryFile("a+b", dir=folder)

    def size(self):
        return os.fstat(self.file.fileno()).st_size

    def read(self, offset, length):
        return os.pread(self.file.fileno(), length, offset)

    def last(self):
        """The position on the last whole line, or 0, and the offset after that line."""
        size = self.size()
        start = max(0, size - TAIL_BYTES)
        *lines, rest = self.read(start, size - start).split(b"\n")
        return json.loads(lines[-1])["position"] if lines else 0, size - len(rest)

    def lines(self):
        self.file.seek(0)
        return (line for line in self.file if line.endswith(b"\n"))


@dataclass
class Piece:
    """What one short watch printed, and where the long one should have printed the same."""

    after: int
    offset: int
    length: int
    long_offset: int


class Watcher:
    def __init__(self, program, recorder, path, tag):
        self.program, self.recorder, self.path, self.tag = program, recorder, path, tag
        folder = os.path.dirname(os.path.abspath(recorder.file.name))
        self.long, self.short, self.pieces = Spool(folder), Spool(folder), []
        self.long_watch, self.short_watch = self.spawn(self.long), None
        first = self.long_watch.stderr.readline()
        if not first.startswith("watching"):
            raise RuntimeError(f"cannot watch {path}: {first}")
        self.opened_at = int(first.split()[-1])
        self.note("watching", after=self.opened_at)
        self.ending, self.done = threading.Event(), threading.Event()
        self.threads = [threading.Thread(target=job, daemon=True) for job in (self.attend, self.resume)]
        for thread in self.threads:
            thread.start()

    def spawn(self, spool, *args):
        return self.program.spawn("watch", self.path, "--json", *args, stdout=spool.file)

    def attend(self):
        said = self.long_watch.stderr.read()
        if self.program.has_replaced(self.long_watch):
            self.long_watch = self.resume_after_upgrade()
            said = self.long_watch.stderr.read()
        if not self.done.is_set():
            self.note("watch-failed", said=f"the long watch ended: {said[-500:]}")

    def resume_after_upgrade(self):
        self.long_watch.wait()
        position, end = self.long.last()
        self.long.file.truncate(end)
        return self.spawn(self.long, "--from", position or self.opened_at)

    def resume(self):
        position, long_offset = self.opened_at, 0
        counts = itertools.chain([50, 50], iter(lambda: random.choice([50, 2000]), None))
        while not self.done.wait(0.05):
            if self.long.size() - long_offset > LEAP_BYTES and not self.ending.is_set():
                position, long_offset = self.long.last()
            count = [] if self.ending.is_set() else ["--count", next(counts)]
            offset = self.short.size()
            self.short_watch = self.spawn(self.short, "--from", position, *count)
            if self.done.is_set():
                self.short_watch.kill()
            said = self.short_watch.communicate()[1]
            if self.program.has_replaced(self.short_watch):
                self.short.file.truncate(self.short.last()[1])
            elif self.short_watch.returncode != 0 and not self.done.is_set():
                self.note("watch-failed", said=said)
            last, end = self.short.last()
            if end > offset:
                self.pieces.append(Piece(position, offset, end - offset, long_offset))
                position, long_offset = last, long_offset + end - offset

    def stop_resuming(self):
        self.ending.set()

    def has_reached(self, position):
        return min(self.long.last()[0], self.short.last()[0]) >= position

    def stop(self):
        self.done.set()
        for process in filter(None, [self.short_watch, self.long_watch]):
            process.kill()
        for thread in self.threads:
            thread.join()
        self.long_watch.wait()

    def write_down(self):
        """Records this run's own changes, any other that is out of order, and how each resumption compares."""
        position, tag, count = self.opened_at, self.tag.encode(), 0
        for count, line in enumerate(self.long.lines(), 1):
            change = json.loads(line)
            if tag in line or change["position"] <= position:
                self.note("change", change=change)
            position = change["position"]
        self.note("watched", changes=count)
        for piece in self.pieces:
            expected = self.long.read(piece.long_offset, piece.length)
            printed = self.short.read(piece.offset, len(expected))
            pairs = itertools.zip_longest(*(text.decode(errors="replace").split("\n") for text in (printed, expected)))
            self.note("resumed", after=piece.after, differs=next((pair for pair in pairs if pair[0] != pair[1]), None))
        self.long.file.close()
        self.short.file.close()

    def note(self, kind, **fields):
        self.recorder.note(kind, path=self.path, **fields)
