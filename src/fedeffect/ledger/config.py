"""Where a replica keeps its state, and how it reaches the others."""

from pathlib import Path

from msgspec import Struct


class Peer(Struct, frozen=True, forbid_unknown_fields=True):
    """One replica's address."""

    name: str
    host: str
    port: int
    generation: int = 0
    signed_until: int = 0
    """Its certificate must be later than these: see `Credential.is_later`."""


class Credentials(Struct, frozen=True):
    """Paths of a replica's TLS credentials, as PEM files.

    Whoever holds a certificate from `authority` with a peer's name can write to the ledger, so it must sign
    replicas only. The certificate is used as a client's and as a server's, and names the replica's host.
    """

    certificate: Path
    key: Path
    authority: Path


class LedgerConfig(Struct, frozen=True, kw_only=True):
    """`peers` lists every replica, this one included. With one or none, nothing listens."""

    folder: Path
    name: str = "embedded"
    network: str = "unnamed"
    """The permanent name that a ledger takes at its first start. No two networks may share one."""
    peers: tuple[Peer, ...] = ()
    leaving: tuple[str, ...] = ()
    """The peers that should stop voting. The ledger removes them one epoch at a time."""
    listed_in: str = ""
    """The key of the record that holds this list. A store that lacks it cannot say if those still vote."""
    veterans: tuple[str, ...] = ()
    """Peers that are known to have voted, whatever this replica's disk says."""
    credentials: Credentials | None = None
    listen_host: str | None = None
    """The address to bind, where that is not the host that the others dial."""

    @property
    def wanted(self) -> list[str]:
        return [peer.name for peer in self.peers if peer.name not in self.leaving] or [self.name]
