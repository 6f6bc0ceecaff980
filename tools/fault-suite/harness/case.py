"""How a case waits, checks its own set-up and gives its verdict."""

import os
import random
import signal
import subprocess
import sys
import time
import traceback

CONTROL = os.environ.get("CONTROL") == "1"
now = time.monotonic
BEGAN = now()
# For a line of the case: the share of its bound that was used, what was measured, and the bound.
MARGINS: dict[int, tuple[float, float, float]] = {}


class SetUpFailed(Exception):
    """The case did not get as far as a verdict."""


class FaultMissed(SetUpFailed):
    """The case lost a race to place its fault, so the system was not tested."""


def main(scenario):
    """Runs `scenario`, which returns whether the bug showed and one line that says what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("it ran out of time"))
    random.seed(int(os.environ["SEED"]))
    try:
        shows, line = scenario()
        verdict = "bug" if shows else "ok"
    except FaultMissed as error:
        verdict, line = "missed", str(error)
    except SetUpFailed as error:
        verdict, line = "error", str(error)
    except BaseException as error:
        traceback.print_exc()
        verdict, line = "error", repr(error)
    with open(os.environ["VERDICT"], "w") as file:
        file.write(f"{verdict} {' '.join(line.split())}")
    with open(os.environ["VERDICT"] + ".margins", "w") as file:
        file.writelines(f"{line} {measured} {bound}\n" for line, (_, measured, bound) in MARGINS.copy().items())
    os._exit(0)  # Threads that are still blocked must not keep the case alive.


def need(holds, otherwise):
    """States something that the set-up must have achieved, and returns it."""
    if not holds:
        raise SetUpFailed(otherwise)
    return holds


def need_luck(holds, otherwise):
    """As `need`, for a race between the case and a sound system. The runner starts it afresh."""
    if not holds:
        raise FaultMissed(otherwise)


def within(seconds, condition, pause=0.1):
    """Returns the condition's first true value, or None once the time is up."""
    began = asked = now()
    while not (value := condition()):
        if (asked := now()) > began + seconds:
            return None
        time.sleep(pause)
    note_margin(asked - began, seconds)
    return value


def wait_for(seconds, condition, otherwise, pause=0.1):
    """Waits for something that the set-up must achieve, and returns it."""
    return need(within(seconds, condition, pause), otherwise)


def exceeds(measured: float, bound: float) -> bool:
    """Compares a verdict's figure with its bound, and notes how near it came."""
    note_margin(measured, bound)
    return measured > bound


def percent_below(answered: float, least: float) -> bool:
    """The same for a percentage that should be 100. Its margin is that of what is missing."""
    note_margin(100 - answered, 100 - least)
    return answered < least


def note_margin(measured: float, bound: float) -> None:
    """Keeps the highest share of its bound that each line of the case has used."""
    stack = traceback.walk_stack(sys._getframe())
    lines = (line for frame, line in stack if frame.f_globals.get("__name__") == "__main__")
    line = next(lines, None)
    if line and bound > 0:
        MARGINS[line] = max(MARGINS.get(line, (0, 0, bound)), (measured / bound, measured, bound))


def say(*words):
    """Adds a line to the case's output, which is shown if it fails."""
    print(f"[{now() - BEGAN:6.1f}]", *words, flush=True)


def short(text):
    """The end of a program's output, on one line."""
    return " ".join(text.split())[-220:]


def shell(*args, **more):
    """Runs a command that must succeed, and returns its output."""
    done = subprocess.run(args, text=True, capture_output=True, **more)
    need(done.returncode == 0, f"{args[0]} failed: {short(done.stderr)}")
    return done.stdout
