"""Gives orders to hooks.c, which is preloaded into the nodes."""

import contextlib
import ctypes
import enum
import mmap
import os
import subprocess
from pathlib import Path


class Moment(enum.IntEnum):
    BEFORE_RECEIVE = 1
    AFTER_RECEIVE = 2
    BEFORE_SEND = 3
    BEFORE_SYNC = 4


class Orders(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int64) for name in "sync_delay_us read_delay_us pause_at bad_device bad_inode bad_offset syncs_hang clock_step_s".split()]


class Hooks:
    def __init__(self, folder):
        self.folder, self.library, self.orders = folder, folder / "hooks.so", {}
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", self.library, Path(__file__).with_suffix(".c")], check=True)

    def environment(self, name):
        """The environment for a process of this node. Its orders outlast the process."""
        path = self.folder / f"{name}.orders"
        if name not in self.orders:
            path.write_bytes(bytes(ctypes.sizeof(Orders)))
            path.chmod(0o666)
            with open(path, "r+b") as file:
                self.orders[name] = Orders.from_buffer(mmap.mmap(file.fileno(), 0))
        return os.environ | {"LD_PRELOAD": str(self.library), "OUTSIDE_CHECK_ORDERS": str(path)}

    @contextlib.contextmanager
    def ordering(self, names, **orders):
        def give(values):
            for name in names:
                for field, value in values.items():
                    setattr(self.orders[name], field, value)

        give(orders)
        try:
            yield
        finally:
            give(dict.fromkeys(orders, 0))
