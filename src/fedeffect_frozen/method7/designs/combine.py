"""What a design adds to an estimate."""

from collections.abc import Iterator

from ..combining.estimate.types import Diagnostic
from ..combining.totals.network import Network
from ..designs.parts import part_of


class Combine:
    def __init__(self, network: Network) -> None:
        self.network = network

    def diagnostics(self) -> Iterator[Diagnostic]:
        yield from ()

    def omissions(self) -> Iterator[tuple[str, tuple[str, ...], str]]:
        """Each part of the result for which the design leaves sites out, with those sites and the reason."""
        yield from ()


def combine_of(network: Network) -> Combine:
    return part_of(network.request.question.design.folder, Combine)(network)
