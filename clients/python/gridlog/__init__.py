"""A client of the gridlog file-metadata service, by way of its gateways."""

from . import errors
from ._tls import Tls
from .client import Client
from .lease import Lease
from .stream import Stream
from .txn import Txn
from .watch import Watch

__all__ = ["Client", "Lease", "Stream", "Tls", "Txn", "Watch", "errors"]
