"""The statistics as a coordinator uses them: files in, files out, and never on the event loop."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Protocol

from fedeffect.coordinator.records import Round
from fedeffect.estimation.cohort.registered import Registered
from fedeffect.estimation.protocol import Bystander
from fedeffect.study.model import Question


@dataclass(frozen=True)
class Plan:
    """A step, encoded."""

    step: str
    request: bytes
    memo: bytes
    asked: tuple[str, ...] | None
    final: bool


class ComputeError(Exception):
    """The statistics cannot be worked out from these summaries, here or on any other coordinator."""


class Compute(Protocol):
    """`summaries` maps sites to files in the ledger. Any call may raise `MissingFile` or `Unavailable`."""

    async def first(
        self, question: Question, registered: Registered | None = None, dry_run: bool = False
    ) -> Plan:
        """Raises `StudyError` if no estimator can answer the question, or the sites' codings conflict."""

    async def next(self, round: Round, summaries: Mapping[str, str]) -> Plan: ...

    async def combine(
        self, round: Round, summaries: Mapping[str, str], bystanders: Sequence[Bystander]
    ) -> bytes:
        """The estimate's canonical bytes."""

    async def count(self, question: Question, summaries: Mapping[str, str]) -> tuple[dict[str, Any], Any]:
        """For a dry run: the fields of each site's `SiteCount`, and the network's totals."""

    async def summary_bytes(self, round: Round, site: str) -> int:
        """The most that the site may send."""

    async def inspect(self, round: Round, site: str, summary: str) -> int | None:
        """Raises `BadSummary`, or returns the site's cohort size if this round tells it."""
