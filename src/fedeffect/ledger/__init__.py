"""Write-once records and content-addressed files, durable on a majority of replicas."""

from fedeffect.ledger.config import Credentials, LedgerConfig, Peer
from fedeffect.ledger.embedded import initialise, open_ledger
from fedeffect.ledger.interface import DiskFull, Ledger, LedgerError, MissingFile, Status, Unavailable, View

__all__ = [
    "Credentials",
    "DiskFull",
    "Ledger",
    "LedgerConfig",
    "LedgerError",
    "MissingFile",
    "Peer",
    "Status",
    "Unavailable",
    "View",
    "initialise",
    "open_ledger",
]
