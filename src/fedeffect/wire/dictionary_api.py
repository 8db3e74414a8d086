"""The messages about the network's data dictionary."""

from typing import Any

from fedeffect.dictionary.model import Dictionary
from fedeffect.wire.api import Count, Wire


class Edition(Wire, frozen=True):
    """A published dictionary. Edition 0 is the empty one, with which a network begins."""

    number: int
    dictionary: Dictionary


class Proposal(Wire, frozen=True):
    """The keys of a dictionary file, to be published as the edition that follows `after`."""

    after: Count
    dictionary: dict[str, Any]


class Draft(Wire, frozen=True):
    """The text of a dictionary file: what is published, and suggestions from the sites' registrations."""

    text: str
