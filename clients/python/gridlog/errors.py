"""Every failure is either `NoEffect` or `MayHaveHappened`."""


class Error(Exception):
    """Any failure of an operation."""

    # For a transaction that failed at one of its steps: which, from 0.
    index: int | None = None


class NoEffect(Error):
    """The operation had no effect, and never will."""


class MayHaveHappened(Error):
    """The write may have happened, once, or may yet. Calling again is a new write.

    To find out, call the client's `settle`, and then read.
    """


class Unknown(MayHaveHappened):
    """No answer came in time."""


class SessionExpired(MayHaveHappened):
    """The session has forgotten the write."""


class LeaseLapsed(Unknown):
    """A `with` block has run to its end, but its lease may have ended first.

    The writes that succeeded in it stand. Work that no token fenced may have overlapped the next holder's.
    """


class NotFound(NoEffect):
    """No such file or directory."""


class Exists(NoEffect):
    """That name is taken."""


class NotADirectory(NoEffect):
    """A directory is needed, but this is a file."""


class IsADirectory(NoEffect):
    """A file is needed, but this is a directory."""


class NotEmpty(NoEffect):
    """The directory is not empty."""


class Invalid(NoEffect):
    """The request makes no sense, or is too large."""


class CrossVolume(NoEffect):
    """A rename cannot make, move or replace a volume, or take this directory so far. Copy it."""


class VersionMismatch(NoEffect):
    """The version has changed."""


class LeaseHeld(NoEffect):
    """The file is leased, and no token was given."""


class LeaseLost(NoEffect):
    """That lease has ended."""


class QuotaExceeded(NoEffect):
    """A quota would be exceeded."""


class NoSpace(NoEffect):
    """The shard is short of memory."""


class Denied(NoEffect):
    """The certificate does not cover that volume."""


class Overloaded(NoEffect):
    """The cluster had too much load."""


class Unavailable(NoEffect):
    """No gateway, or not enough of the cluster, could be reached."""


class OtherCluster(NoEffect):
    """Only gateways of another cluster answer. If that is a restore, it needs a new client."""


class Trimmed(NoEffect):
    """Those records or changes are no longer kept. A watcher starts again, and then lists."""


class EndMismatch(NoEffect):
    """The stream does not end where the append expected."""


class BeyondEnd(NoEffect):
    """The position is after the stream's end."""


class Full(NoEffect):
    """The records do not fit within the stream's retention."""


class TooLarge(NoEffect):
    """A record has over 255 KiB, or the records together have over 255.5 KiB."""


class Future(NoEffect):
    """The position is beyond the end of this cluster's log."""


BY_NAME: dict[str, type[Error]] = {
    "unknown": Unknown,
    "session_expired": SessionExpired,
    "not_found": NotFound,
    "exists": Exists,
    "not_a_directory": NotADirectory,
    "is_a_directory": IsADirectory,
    "not_empty": NotEmpty,
    "invalid": Invalid,
    "cross_volume": CrossVolume,
    "version_mismatch": VersionMismatch,
    "lease_held": LeaseHeld,
    "lease_lost": LeaseLost,
    "quota_exceeded": QuotaExceeded,
    "no_space": NoSpace,
    "denied": Denied,
    "overloaded": Overloaded,
    "unavailable": Unavailable,
    "other_cluster": OtherCluster,
    "trimmed": Trimmed,
    "future": Future,
    "end_mismatch": EndMismatch,
    "beyond_end": BeyondEnd,
    "full": Full,
    "too_large": TooLarge,
}
