"""Runs the learner's rounds over tables in one process, with the floor and noise on every group's total."""

import tempfile
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedeffect.cohort import model_rows, rows
from fedeffect.cohort.flat.encoded import encoded_cohort
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.protect import protect
from fedeffect.disclosure.sums import protected
from fedeffect.exact.message import Message, canonical_json
from fedeffect.exact.typed_message import from_message, to_message
from fedeffect.learner.planning import pipeline
from fedeffect.learner.site.answers import answer
from fedeffect.learner.site.open_parts import open_part
from fedeffect.learner.site.site_fit import SiteModels, fit_site
from fedeffect.local.inprocess import standing_of
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.learner.regressions import Problem, problem_of
from fedeffect.messages.learner.request import Request
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import Header
from fedeffect.messages.sums import Total, Vector
from fedeffect.planning import planner
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.planning.groups import groups_of
from fedeffect.site import answers
from fedeffect.study.model import Estimand, Question
from fedeffect.study.table import Table
from tests.disclosure.totals import total_of

Reply = Callable[[Request, str, Vector], Vector | None]
"""What a site really sends, given its true answer. None makes it miss the round."""


@dataclass(frozen=True)
class Learned:
    models: SharedModels
    request_bytes: tuple[int, ...]  # in each round
    answer_bytes: tuple[int, ...]


@dataclass(frozen=True)
class FittedNetwork:
    """`header` is the one that Profile gave, with the encoding."""

    header: Header
    cohorts: Mapping[str, rows.Cohort]
    learned: Learned
    fits: Mapping[str, SiteModels]


@contextmanager
def fitted_network(
    question: Question,
    tables: Mapping[str, Table],
    estimand: Estimand = "ate",
    limits: Limits | None = None,
    threads: int = 1,
) -> Iterator[FittedNetwork]:
    """Each site's cohort and its fit. The cohorts can be read until the block ends."""
    limits = limits or Limits()
    with encoded_network(question, tables, limits, threads) as (header, cohorts):
        assert header.encoding is not None
        learned = learn(problem_of(question, header.encoding, estimand), cohorts, limits)
        fits = {site: fit_site(learned.models, cohort) for site, cohort in cohorts.items()}
        yield FittedNetwork(header, cohorts, learned, fits)


@contextmanager
def encoded_network(
    question: Question, tables: Mapping[str, Table], limits: Limits, threads: int = 1
) -> Iterator[tuple[Header, dict[str, rows.Cohort]]]:
    """Runs the Profile round, and encodes each site's cohort.

    A site too small to send a profile is encoded all the same, since the floor applies to its batch.
    """
    with tempfile.TemporaryDirectory(prefix="fedeffect-") as folder, ExitStack() as stack:
        spaces = {site: Workspace(Path(folder, str(at)), threads) for at, site in enumerate(tables)}
        standing = {
            site: standing_of(table, question, limits, spaces[site]) for site, table in tables.items()
        }
        step = planner.first_step(question, RegisteredSites(standing))
        profiles = {}
        for site, table in tables.items():
            with suppress(NotEstimable):
                draft = answers.answer(step.request, site, table, limits, spaces[site])
                profiles[site] = protect(step.request, site, draft.summary, limits).summary
        header, _ = planner.profiled(step, profiles)
        cohorts: dict[str, rows.Cohort] = {}
        for site, table in tables.items():
            own = limits if site in profiles else replace(limits, min_cell=1)
            with suppress(NotEstimable):
                vetted = answers.vetted(header.request(), site, table, own, spaces[site])
                cohorts[site] = stack.enter_context(encoded_cohort(header, vetted, own, spaces[site]))
        yield header, cohorts


def learn(
    problem: Problem,
    cohorts: Mapping[str, model_rows.Cohort],
    limits: Limits,
    reply: Reply = lambda request, site, vector: vector,
) -> Learned:
    """Every round. The state and the request pass through their bytes, as they would between machines."""
    sizes = {site: cohort.rows for site, cohort in cohorts.items()}
    treated = sum(np.count_nonzero(cohort.read(0, cohort.rows).treated) for cohort in cohorts.values())
    share = (treated + 1) / (sum(sizes.values()) + 2)
    groups = groups_of(sizes, float(min(share, 1 - share)))
    request_bytes = []
    answer_bytes = []
    state: pipeline.State | SharedModels = pipeline.begin(problem, sizes, float(share))
    while isinstance(state, pipeline.State):
        state = from_message(Message.decode(to_message(state, "state").encode()), "state", pipeline.State)
        request = state.request
        sent = {
            site: reply(request, site, answer(request, cohorts[site]).sums) for site in state.asked or cohorts
        }
        vectors = {site: vector for site, vector in sent.items() if vector is not None}
        drafts = {site: open_part(request, site, cohorts[site], limits) for site in vectors}
        open_parts = {site: draft.summary for site, draft in drafts.items() if draft}
        present = [tuple(site for site in group if site in vectors) for group in groups]
        totals = [_opened(request, group, vectors, limits) for group in present if group]
        request_bytes.append(len(request.message().encode()))
        answer_bytes.append(8 * request.layout.size)
        state = state.advanced(totals, open_parts)
    models = SharedModels.of(Message.decode(state.message().encode()))
    return Learned(models, tuple(request_bytes), tuple(answer_bytes))


def _opened(request: Request, group: tuple[str, ...], vectors: Mapping[str, Vector], limits: Limits) -> Total:
    exact = np.sum([vectors[site] for site in group], axis=0)
    context = canonical_json([request.models.problem.seed, request.number, sorted(group)])
    return total_of(request.layout, protected(request.layout, exact, limits, context), group, limits)
