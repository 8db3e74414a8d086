"""One coordinator process."""

from pathlib import Path

from fedeffect import ledger
from fedeffect.wire.home import Home


def found(home: Path) -> None:
    """Mark a home as a founding member of a new network: once, and never for a replacement machine."""
    ledger.initialise(Home(home).data / "ledger")


def serve(home: Path) -> None:
    """Run until SIGTERM or SIGINT."""
    raise NotImplementedError
