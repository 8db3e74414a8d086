"""Runs a study over tables with no network or ledger, through the functions and checks that the nodes use."""

import tempfile
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from pathlib import Path
from typing import Any

from fedeffect.cohort.profile.tallying import descriptions, standing_profile
from fedeffect.cohort.workspace import Workspace
from fedeffect.combining.combine import combine, effects_or_causes, intervals_of
from fedeffect.combining.estimate.types import Estimate, Interval
from fedeffect.coordinator.compute.grouping import groups_of
from fedeffect.dictionary.model import NOTHING_DECLARED, Dictionary
from fedeffect.disclosure.outgoing import outgoing
from fedeffect.disclosure.sealing.alone import open_alone
from fedeffect.disclosure.sealing.totals import IMPOSSIBLE, impossible_in, totals_of
from fedeffect.exact.message import Message
from fedeffect.messages import summaries as shapes
from fedeffect.messages.protocol import ImpossibleTotal, Limits, NonContributor, NotEstimable
from fedeffect.messages.sections import answered, joined
from fedeffect.messages.summaries import check_summary
from fedeffect.planning.cohort.bound import bounding_columns
from fedeffect.planning.cohort.registered import RegisteredSite, RegisteredSites
from fedeffect.planning.planner import first_step, next_step
from fedeffect.planning.step import Step
from fedeffect.site import answers
from fedeffect.site.access.policy import Release
from fedeffect.site.release.gate import broken_limit
from fedeffect.study.dates import TEMPORAL
from fedeffect.study.model import Question, Study
from fedeffect.study.roles import operands, profile_sources, uses
from fedeffect.study.table import Table
from fedeffect.support.caching import cached_property

Mapper = Callable[..., Iterable[Any]]

_decoded = lru_cache(maxsize=1)(Message.decode)
"""The sites of one process share a round's request, and so all that is worked out from it."""


@dataclass(frozen=True)
class Run:
    """The Score round of a finished study."""

    request: Message
    summaries: dict[str, Message]
    non_contributors: tuple[NonContributor, ...]
    opening: Message | None = None

    @cached_property
    def estimate(self) -> Estimate:
        return combine(self.request, self.summaries, self.non_contributors, self.opening)

    def predict(self, profiles: Table, site: str | None = None) -> list[Interval | None]:
        return intervals_of(effects_or_causes(self.request, self.summaries, profiles, site, self.opening))


def run_study(
    question: Question,
    tables: Mapping[str, Table],
    *,
    absent: Mapping[str, int] | None = None,
    late: Iterable[str] = (),
    dictionary: Dictionary = NOTHING_DECLARED,
    limits: Limits | None = None,
    threads: int = 1,
    mapper: Mapper = map,
) -> Run:
    """Runs every round. `absent` gives the table sizes of sites that never answer, and `late` sites answer
    only the Score round.

    With an executor's `map` as the mapper, sites answer in parallel.
    """
    question, limits = question.question() if isinstance(question, Study) else question, limits or Limits()
    tables = {site: table for site, table in tables.items() if question.includes(site)}
    unshared = Workspace(Path())
    standing = {site: standing_of(table, question, limits, unshared) for site, table in tables.items()}
    sleeping = set(late)
    step = first_step(question, RegisteredSites(standing, frozenset(sleeping), dictionary))
    non_contributors = {
        site: NonContributor(site=site, status="absent", reason="It did not answer.", rows=rows)
        for site, rows in (absent or {}).items()
        if question.includes(site)
    }
    with tempfile.TemporaryDirectory(prefix="fedeffect-") as folder:
        workspaces = {
            site: Workspace(Path(folder, str(at)), threads=threads, checkpoint=_carry_on)
            for at, site in enumerate(sorted(tables))
        }
        while True:
            sites = [
                site
                for site in _asked(step, tables)
                if site not in non_contributors and (step.final or site not in sleeping)
            ]
            ask = partial(_answer, step.request.encode(), limits)
            spaces = [workspaces[site] for site in sites]
            replies = dict(
                zip(sites, mapper(ask, sites, [tables[site] for site in sites], spaces), strict=True)
            )
            non_contributors |= {
                site: reply for site, reply in replies.items() if isinstance(reply, NonContributor)
            }
            summaries = {
                site: Message.decode(reply) for site, reply in replies.items() if isinstance(reply, bytes)
            }
            request = _decoded(step.request.encode())
            opening = _opened(request, summaries, limits)
            try:
                totals = totals_of(request, summaries, opening)
            except ImpossibleTotal:
                probes = _opened(request, summaries, limits, probes=True)
                for site in impossible_in(request, summaries, probes or Message()):
                    del summaries[site]
                    non_contributors[site] = NonContributor(
                        site=site, status="not_estimable", reason=IMPOSSIBLE, rows=tables[site].rows
                    )
                totals = totals_of(request, summaries, opening := _opened(request, summaries, limits))
            if step.final:
                return Run(request, summaries, tuple(non_contributors.values()), opening)
            step = next_step(replace(step, totals=totals), summaries)


def _opened(
    request: Message, summaries: Mapping[str, Message], limits: Limits, probes: bool = False
) -> Message | None:
    """What the coordinators would store for this round, if any of its summaries is sealed."""
    openings = {}
    for place, (section, its) in enumerate(answered(request, summaries)):
        if its and (layout := shapes.sealed_layout(section)):
            groups = {site: site for site in its} if probes else groups_of(section, its)
            if opening := open_alone(layout, its, limits.secret, groups, probes):
                openings[place] = opening
    return joined(openings) if openings else None


def standing_of(table: Table, question: Question, limits: Limits, workspace: Workspace) -> RegisteredSite:
    """As much as this question needs of what the table's site would register."""
    read = {
        name for role, name in uses(question) if role == "outcome" and question.outcome_type != "continuous"
    }
    may_be_dated = (
        *(name for _, name in operands(question)),
        *profile_sources(question),
        *question.covariates,
    )
    read |= {name for name in may_be_dated if table.kinds.get(name) in TEMPORAL}
    tallied = standing_profile(table, (read | bounding_columns(question)) & {*table.kinds}, limits, workspace)
    described = descriptions(table, {column for _, column in uses(question)}, limits)
    return RegisteredSite(table.rows - table.rows % limits.min_cell, table.kinds, described.get, tallied.get)


def _carry_on() -> None:
    """A checkpoint that does nothing. Unlike a lambda, it can be pickled for another process."""


def _asked(step: Step, tables: Mapping[str, Table]) -> list[str]:
    """The sites that a step asks, largest first, so that a pool's workers end together."""
    return sorted(tables if step.asked is None else step.asked, key=lambda site: -tables[site].rows)


def _answer(
    encoded: bytes, limits: Limits, site: str, table: Table, workspace: Workspace
) -> bytes | NonContributor:
    request = _decoded(encoded)
    try:
        draft = answers.answer(request, site, table, limits, workspace)
    except NotEstimable as refusal:
        return NonContributor(site=site, status="not_estimable", reason=str(refusal), rows=table.rows)
    if reason := broken_limit(draft, Release(limits.min_cell, limits.rows_per_entry)):
        return NonContributor(site=site, status="declined", reason=reason, rows=table.rows)
    summary = outgoing(request, site, draft, limits).summary
    check_summary(request, site, summary)
    return summary.encode()
