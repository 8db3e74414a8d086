"""The statistics as a coordinator uses them: files in, files out, and never on the event loop."""

from collections.abc import Callable, Hashable, Mapping, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, Protocol, TypeVar

from fedeffect.coordinator.state.records import Round
from fedeffect.disclosure.sealing.batches import Batch
from fedeffect.messages.protocol import NonContributor
from fedeffect.messages.sealed import Label
from fedeffect.messages.sums import Layout
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.study.model import Question

if TYPE_CHECKING:  # workers import this, and start sooner without the ciphers
    from fedeffect.disclosure.sealing.envelopes import Addressee
    from fedeffect.disclosure.sealing.shares import Shares, Wanted

T = TypeVar("T")
Summaries = Mapping[str, str]
"""The hash of each site's summary. `packs.located` says which are not files of their own."""

for_analyst: ContextVar[str] = ContextVar("for_analyst", default="")
"""The owner of the study that this task works on."""


class Extent(NamedTuple):
    """A summary on this disk, with its hash. It is the whole file unless it has a `size`."""

    path: Path
    digest: str
    start: int = 0
    size: int = -1


@dataclass(frozen=True)
class EncodedStep:
    """The planner's next step, with its request and memo as bytes."""

    step: str
    request: bytes
    memo: bytes
    asked: tuple[str, ...] | None
    final: bool
    sealed: bool = False
    profile_weight: float | None = None


@dataclass(frozen=True)
class SealedSites:
    """The sites whose summaries in a section are sealed, the group of each, and their layout's `words`."""

    labels: Mapping[str, Label]
    groups: Mapping[str, Hashable]
    words: tuple[int, int]
    counting: Layout
    """See `merging.counting`."""
    raised: Mapping[str, int] = field(default_factory=dict)
    """See `batches.raised_by_budgets`."""
    section: int = 0


class ComputeError(Exception):
    """The statistics cannot be worked out from these summaries, here or on any other coordinator."""


class SpoiledTotal(ComputeError):
    """A sealed total is impossible, so one of its sites may be faulty."""


class WorkersKeepDying(ComputeError):
    """One job has killed worker after worker, and there is no other coordinator to try it."""


class Compute(Protocol):
    """`opening` is the file that opens any sealed summaries.

    Any call may raise `MissingFile` or `Unavailable`.
    """

    @property
    def fault(self) -> str | None:
        """Why this coordinator cannot start a worker, for as long as it cannot."""

    async def aside(self, analyst: str, work: Callable[[], T]) -> T:
        """Does work whose length an analyst's study decides. It waits for no other analyst's."""

    async def first(
        self,
        question: Question,
        registered: RegisteredSites | None = None,
        dry_run: bool = False,
        analyst: str = "",
    ) -> EncodedStep:
        """Raises `StudyError` if no estimator can answer the question, or the sites' codings conflict."""

    async def read_ahead(self, round: Round, summaries: Summaries) -> None:
        """Makes a start on these answers to Profile or Score, so that less is left for when it closes."""

    async def sealed_sites(self, round: Round, summaries: Summaries) -> Sequence[SealedSites]:
        """For each of the round's sections."""

    async def shares(self, wanted: "Wanted", fixed: Sequence[Batch], addressee: "Addressee") -> "Shares":
        """This coordinator's part of an opening. Raises `Refused`."""

    async def impossible_sites(self, round: Round, summaries: Summaries, probes: str) -> list[str]:
        """Those of the probed sites whose sealed sums are out of range."""

    async def next(self, round: Round, summaries: Summaries, opening: str | None) -> EncodedStep: ...

    async def combine(
        self,
        round: Round,
        summaries: Summaries,
        non_contributors: Sequence[NonContributor],
        opening: str | None,
    ) -> bytes:
        """The estimate's canonical bytes."""

    async def misfits(
        self, round: Round, summaries: Summaries, opening: str | None, estimate: bytes, missed: Sequence[str]
    ) -> list[str]:
        """What the plan behind this estimate has wrong, for the sites that `missed` the planning."""

    async def count(
        self, round: Round, summaries: Summaries, opening: str | None
    ) -> tuple[dict[str, Any], Any]:
        """For a dry run: the fields of each site's `SiteCount`, and the network's totals."""

    async def summary_bytes(self, round: Round, site: str) -> int:
        """The size of the largest summary that the site may send."""

    async def inspect(self, round: Round, site: str, summary: bytes | str) -> int | None:
        """Takes it, or its file. Raises `BadSummary`, or returns the cohort's size if this round tells it."""
