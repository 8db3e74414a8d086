"""Runs a study over tables with no network or ledger, through the functions and checks that the nodes use."""

import tempfile
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from fedeffect import estimation
from fedeffect.caching import cached_property
from fedeffect.estimation.cohort.bound import bounding_columns
from fedeffect.estimation.cohort.registered import Registered, Standing
from fedeffect.estimation.cohort.standing import descriptions, standing_profile
from fedeffect.estimation.estimate import Estimate, Interval, combine, predict
from fedeffect.estimation.protocol import Bystander, Limits, NotEstimable, Step, Workspace
from fedeffect.exact.message import Message
from fedeffect.site.gate import broken_limit
from fedeffect.site.policy import Release
from fedeffect.study.model import Question, Study
from fedeffect.study.roles import uses
from fedeffect.study.table import Table

Mapper = Callable[..., Iterable[Any]]


@dataclass(frozen=True)
class Run:
    """The Score round of a finished study."""

    request: Message
    summaries: dict[str, Message]
    bystanders: tuple[Bystander, ...]

    @cached_property
    def estimate(self) -> Estimate:
        return combine(self.request, self.summaries, self.bystanders)

    def predict(self, profiles: Table, site: str | None = None) -> list[Interval | None]:
        return predict(self.request, self.summaries, profiles, site)


def run_study(
    question: Question,
    tables: Mapping[str, Table],
    *,
    absent: Mapping[str, int] | None = None,
    late: Iterable[str] = (),
    limits: Limits | None = None,
    threads: int = 1,
    mapper: Mapper = map,
) -> Run:
    """`absent` gives the table sizes of sites that never answer; `late` sites answer only the Score round.

    With an executor's `map` as the mapper, sites answer in parallel.
    """
    question, limits = question.question() if isinstance(question, Study) else question, limits or Limits()
    tables = {site: table for site, table in tables.items() if question.includes(site)}
    unshared = Workspace(Path())
    standing = {site: standing_of(table, question, limits, unshared) for site, table in tables.items()}
    step = estimation.first_step(question, Registered(standing))
    bystanders = {
        site: Bystander(site=site, status="absent", reason="It did not answer.", rows=rows)
        for site, rows in (absent or {}).items()
        if question.includes(site)
    }
    sleeping = set(late)
    with tempfile.TemporaryDirectory(prefix="fedeffect-") as folder:
        while True:
            sites = [
                site
                for site in _asked(step, tables)
                if site not in bystanders and (step.final or site not in sleeping)
            ]
            ask = partial(_answer, step.request.encode(), limits)
            spaces = [
                Workspace(
                    Path(folder, str(sorted(tables).index(site))), threads=threads, checkpoint=_carry_on
                )
                for site in sites
            ]
            replies = dict(
                zip(sites, mapper(ask, sites, [tables[site] for site in sites], spaces), strict=True)
            )
            bystanders |= {site: reply for site, reply in replies.items() if isinstance(reply, Bystander)}
            summaries = {
                site: Message.decode(reply) for site, reply in replies.items() if isinstance(reply, bytes)
            }
            if step.final:
                return Run(Message.decode(step.request.encode()), summaries, tuple(bystanders.values()))
            step = estimation.next_step(step, summaries)


def standing_of(table: Table, question: Question, limits: Limits, workspace: Workspace) -> Standing:
    """As much as this question needs of what the table's site would register."""
    tallied = standing_profile(table, bounding_columns(question) & {*table.kinds}, limits, workspace)
    described = descriptions(table, {column for _, column in uses(question)}, limits)
    return Standing(table.rows - table.rows % limits.min_cell, table.kinds, described.get, tallied.get)


def _carry_on() -> None:
    """A checkpoint that can be sent to another process."""


def _asked(step: Step, tables: Mapping[str, Table]) -> list[str]:
    """Largest first, so that a pool ends evenly."""
    return sorted(tables if step.asked is None else step.asked, key=lambda site: -tables[site].rows)


def _answer(
    encoded: bytes, limits: Limits, site: str, table: Table, workspace: Workspace
) -> bytes | Bystander:
    request = Message.decode(encoded)
    try:
        draft = estimation.answer(request, site, table, limits, workspace)
    except NotEstimable as refusal:
        return Bystander(site=site, status="not_estimable", reason=str(refusal), rows=table.rows)
    if reason := broken_limit(draft, Release(limits.min_cell, limits.rows_per_entry)):
        return Bystander(site=site, status="declined", reason=reason, rows=table.rows)
    summary = estimation.protect(request, site, draft.summary, limits).summary
    estimation.check_summary(request, site, summary)
    return summary.encode()
