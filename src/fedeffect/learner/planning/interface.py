"""What the planner knows of each of the learner's fits: sparse, dense and further."""

from collections.abc import Mapping, Sequence
from typing import Protocol, Self, TypeVar

from fedeffect.exact.message import Message
from fedeffect.messages.sums import Total

Models = TypeVar("Models", covariant=True)
Sites = tuple[str, ...]


class Request(Protocol):
    def message(self) -> Message: ...


class Grouping(Protocol):
    def __call__(self, sites: Sites | None, /) -> tuple[Sites, ...]:
        """Groups of these sites, or of all, that are large enough to be opened apart and compared."""


class Fitting(Protocol[Models]):
    """A fit's open round, and all that the coordinator remembers of it. Any site may miss any round."""

    @property
    def request(self) -> Request: ...

    @property
    def asked(self) -> Sites | None:
        """None is every site, even one whose size is not known."""

    def batches(self, groups: Grouping) -> tuple[Sites, ...]:
        """Whose sums are opened together. The last takes any site that is not named."""

    def advanced(self, totals: Sequence[Total], summaries: Mapping[str, Message]) -> Self | Models:
        """The next round, or the final models. It is pure, and the order of `totals` does not matter."""
