"""Holds a command just before it sends a certain request, so that a case can act at exactly that point."""

import os
import subprocess
from pathlib import Path
from typing import Any

from .case import need, shell
from .programs import Programs, site


def start_held(where: Programs, text: str, *args: Any, **more: Any) -> subprocess.Popen[str]:
    """Runs a command without TLS until it is about to send `text`. SIGCONT lets it go on."""
    library = site.path("holds.so")
    if not os.path.exists(library):
        shell("cc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c"), "-ldl")
    process: subprocess.Popen[str] = where.spawn(*args, env={"LD_PRELOAD": library, "HOLD_AT": text}, **more)
    change = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    need(change and change.si_code == os.CLD_STOPPED, f"`gridlog {args[0]}` ended before it sent {text}")
    return process
