"""Write-once records and content-addressed files, durable on a majority of replicas."""

from fedeffect.ledger.backup import back_up, restore
from fedeffect.ledger.config import Credentials, LedgerConfig, Peer
from fedeffect.ledger.errors import DiskFull, HistoryChanged, LedgerError, MissingFile, Unavailable
from fedeffect.ledger.folder import initialise
from fedeffect.ledger.interface import Ledger, ReplicaStatus, View
from fedeffect.ledger.node import LedgerNode, open_ledger
from fedeffect.ledger.seams import Request
from fedeffect.ledger.store import Origin

__all__ = [
    "Credentials",
    "DiskFull",
    "HistoryChanged",
    "Ledger",
    "LedgerConfig",
    "LedgerError",
    "LedgerNode",
    "MissingFile",
    "Origin",
    "Peer",
    "ReplicaStatus",
    "Request",
    "Unavailable",
    "View",
    "back_up",
    "initialise",
    "open_ledger",
    "restore",
]
