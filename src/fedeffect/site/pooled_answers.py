"""A site's answer to each round after Profile, in a study that is estimated from the network's totals."""

import dataclasses
import math
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import cache, partial

import numpy as np
from msgspec.structs import replace

from fedeffect.cohort.flat.encoded import EncodedCohort, encoded_cohort
from fedeffect.cohort.flat.encoder import FEW
from fedeffect.cohort.flat.exclusions import excluded_rows
from fedeffect.cohort.flat.extremes import beyond_counts, cut_counts
from fedeffect.cohort.flat.membership import CohortMembership
from fedeffect.cohort.flat.other_outcomes import WithOtherOutcomes
from fedeffect.cohort.flat.selection import first_rows
from fedeffect.cohort.flat.untimed import concurrent_events
from fedeffect.cohort.listed_events import WhileAtRisk
from fedeffect.cohort.model_rows import Cohort, Derived, ModelRows
from fedeffect.cohort.rows import Places
from fedeffect.cohort.table.absent_columns import WithBlanks
from fedeffect.cohort.workspace import Workspace
from fedeffect.designs.rows import Use, View, rows_of
from fedeffect.designs.score import Reweighted, Score, SiteRows, Weighting, score_of
from fedeffect.disclosure.decisions import is_enough
from fedeffect.disclosure.draft import Draft
from fedeffect.disclosure.noise import for_study
from fedeffect.disclosure.own_part import stated_rows
from fedeffect.exact.message import Message, canonical_json, sha256
from fedeffect.exact.random import Keys
from fedeffect.learner.interface import SiteFit
from fedeffect.learner.site import answers as learning
from fedeffect.learner.site.level_mixes import WithLevelMixes
from fedeffect.learner.site.open_parts import open_part
from fedeffect.learner.site.paged_fit import PagedFit
from fedeffect.learner.site.sparse import answers as sparse_learning
from fedeffect.learner.site.sparse.courses import Courses
from fedeffect.learner.site.sparse.history import CohortHistory
from fedeffect.learner.site.sparse.own_steps import with_own_steps
from fedeffect.learner.site.sparse.scores import Scored, WithOwnArms
from fedeffect.messages import layout, pooled
from fedeffect.messages.gaps import halvings
from fedeffect.messages.learner import further as further_fit
from fedeffect.messages.learner import subgroup_models
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.learner.regressions import problem_of, with_level_mixes
from fedeffect.messages.learner.sparse import request as sparse
from fedeffect.messages.learner.sparse.model import SparseModel
from fedeffect.messages.methods import METHOD
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import Header, core_of, header_of
from fedeffect.messages.score.census import is_well_predicted
from fedeffect.messages.score.effect_traits import Trait, is_misread_if_odd
from fedeffect.messages.score.odds import odds_parts
from fedeffect.scoring.further.fitting import fitting_sums
from fedeffect.scoring.further.own_history import history_weighting
from fedeffect.scoring.further.predictors import SharedPredictors
from fedeffect.scoring.further.recording import Recording, linear_basis
from fedeffect.scoring.totals import level_loss, lost_counts
from fedeffect.scoring.totals.census import census_sums, squared_residuals
from fedeffect.scoring.totals.course import Course
from fedeffect.scoring.totals.history import balance_entries
from fedeffect.scoring.totals.odds import odds_counts
from fedeffect.scoring.totals.site_sums import Losses, SubgroupModels, score_vectors
from fedeffect.scoring.totals.tails import left_after
from fedeffect.scoring.totals.traits import traits_vector
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import Question
from fedeffect.study.omop.events import CohortTable
from fedeffect.study.other_outcomes import columns_of, modelled, other_outcomes
from fedeffect.study.roles import subgroup_families
from fedeffect.study.table import BLOCK_ROWS, Table


@dataclass(frozen=True)
class _WithCodes(Derived):
    view: View
    table_rows: Callable[[int, int], Places]

    def read(self, start: int, stop: int) -> ModelRows:
        rows, places = self.cohort.read(start, stop), self.table_rows(start, stop)
        codes, known = (
            np.vstack([rows.codes, self.view.codes(places)]),
            rows.known & self.view.teaches(places),
        )
        return dataclasses.replace(rows, codes=codes, known=known)


@dataclass(frozen=True)
class _Rows(WithOtherOutcomes):
    """The cohort, whose models also read the scores of the patients' histories if the request has any."""

    view: View | None
    source: CohortHistory | None
    shared: Cohort
    learned_from: Cohort
    indicators: tuple[int, ...]
    fits: dict[tuple[str, str], SiteFit] = dataclasses.field(default_factory=dict)
    """Those that this answer has made, with their predictions."""

    def read(self, start: int, stop: int) -> ModelRows:
        return self._with_indicators(self.learned_from, start, stop)

    def as_shared(self, start: int, stop: int) -> ModelRows:
        return self._with_indicators(self.shared, start, stop)

    def _with_indicators(self, cohort: Cohort, start: int, stop: int) -> ModelRows:
        rows = cohort.read(start, stop)
        if not self.indicators:
            return rows
        inside = self.encoded.block(start, stop, ()).subgroups[list(self.indicators)]
        return dataclasses.replace(rows, codes=np.vstack([inside, rows.codes]))

    def table_rows(self, start: int, stop: int) -> Places:
        return self.encoded.table_rows(start, stop)

    def keys(self, start: int, stop: int) -> Keys:
        rows = self.encoded.table_rows(start, stop)
        pieces = np.split(rows, np.flatnonzero(np.diff(rows // BLOCK_ROWS)) + 1)
        return np.concatenate([self.table.keys(each[0], each[-1] + 1)[each - each[0]] for each in pieces])


def answer(
    request: Message,
    site: str,
    table: Table,
    compiled: CohortTable | None,
    limits: Limits,
    workspace: Workspace,
) -> Draft:
    header = header_of(request)
    assert header.encoding is not None
    with ExitStack() as stack:

        @cache
        def rows_to(use: Use) -> _Rows:
            return stack.enter_context(_opened(request, site, table, compiled, use, limits, workspace))

        if header.step == "learn":
            return _learn(request, site, rows_to("count" if header.fits_others else "learn"), limits)
        is_scored = header.step == "score" or (header.totals and header.totals.is_pilot)
        cohort = rows_to("score" if is_scored else "count")
        encoded = cohort.encoded
        design = score_of(
            header.question,
            site,
            limits,
            cohort,
            partial(_under, cohort=cohort),
            lambda its: _under(its, rows_to("learn")),
        )
        if header.bridging:
            lacks = _lacks(header.question, cohort)
            return Draft(Message(), sums=design.subgroups_vector(request, encoded.census.patients, lacks))
        if is_scored:
            return _score(request, design, cohort, table, limits)
        further = {"beyond": beyond_counts(header.question, header.encoding, table, workspace)}
        further |= design.census_parts(request)
        course = None
        if header.question.follow_up:
            course = Course.of(cohort, _site_models(request, cohort), SharedPredictors.of(request))
        elif request.arrays and is_well_predicted(header.question, SharedModels.of(request)):
            models = _site_models(request, cohort)
            further["residuals"] = squared_residuals(cohort, models, header.encoding.outcome.reach)
        if odds_parts(request):
            shared, models = SharedModels.of(request), _site_models(request, cohort)
            further["odds"] = odds_counts(cohort, shared, models, encoded.census.rows)
        kind = header.question.outcome_type
        sums = census_sums(pooled.sums_layout(request), header.encoding, kind, cohort, further, course)
        return Draft(Message(), sums=sums, further_noise=_for_sharing(header))


@contextmanager
def _opened(
    request: Message,
    site: str,
    table: Table,
    compiled: CohortTable | None,
    use: Use,
    limits: Limits,
    workspace: Workspace,
) -> Iterator[_Rows]:
    header = header_of(request)
    assert header.encoding is not None
    for_models = replace(header, question=modelled(header.question))
    view = None if compiled is None else rows_of(header.question).view(compiled, use)
    if view:
        compiled, table = view, WithBlanks(view, header.question)
    with encoded_cohort(for_models, table, limits, workspace, use if view else "") as encoded:
        problem = problem_of(for_models.question, header.encoding, header.question.resolved_estimand)
        as_shared: Cohort = encoded
        if with_level_mixes(for_models.question, header.encoding):
            as_shared = WithLevelMixes.of(encoded, problem.covariates, _name(request, encoded))
        if view:
            as_shared = _WithCodes(as_shared, view, encoded.table_rows)
        source = None
        if compiled is not None:
            has_repeats = not first_rows(table.keys(0, table.rows)).all()
            as_shared = WhileAtRisk(as_shared, header.question, compiled, encoded.table_rows, encoded.models)
            name, courses = _name(request, encoded), Courses(compiled, header.question)
            source = CohortHistory(
                as_shared, compiled.history, encoded.table_rows, name, has_repeats, courses
            )
        model = SparseModel.of(request)
        learned_from = as_shared
        if model and source:
            scored = Scored.of(model, source)
            as_shared = WithOwnArms(scored, model)
            learned_from = with_own_steps(scored, model, source, problem, site)
        yield _Rows(
            encoded,
            header.question,
            header.encoding,
            table,
            view,
            source,
            as_shared,
            learned_from,
            header.indicators,
            compiled=compiled,
        )


def _for_sharing(header: Header) -> float:
    """The multiple of the noise at which all the families' models tell as much as one set does."""
    return math.sqrt(len(subgroup_families(header.question))) if header.family else 1.0


def _name(request: Message, cohort: EncodedCohort) -> str:
    core = header_of(core_of(request))
    return sha256(canonical_json([modelled(core.question), core.encoding, cohort.coding]))


def _site_models(request: Message, cohort: _Rows) -> SiteFit:
    """Census and Score share one fit, whatever else they carry."""
    models, history = SharedModels.of(request), SparseModel.of(request)
    header = replace(header_of(core_of(request)), step="score", features=0, method=METHOD)
    core = header.request(models.message() | (history.message() if history else Message()))
    key = sha256(core.encode()), cohort.encoded.coding
    if key not in cohort.fits:
        cohort.fits[key] = PagedFit(models, dataclasses.replace(cohort, fits={}), key)
    return cohort.fits[key]


def _learn(request: Message, site: str, cohort: _Rows, limits: Limits) -> Draft:
    asked = pooled.learner_request(request)
    if isinstance(asked, sparse.Request):
        assert cohort.source is not None
        return Draft(Message(), sums=sparse_learning.answer(asked, cohort.source, site))
    if isinstance(asked, further_fit.Request):
        return Draft(Message(), sums=fitting_sums(asked, cohort))
    summed = learning.answer(asked, cohort)
    arrays = layout.zeros(pooled.open_shapes(request, site))
    further_noise = summed.further_noise * _for_sharing(header_of(request))
    spoken = open_part(asked, site, cohort, limits)
    if spoken is None:
        return Draft(Message({}, arrays), sums=summed.sums, further_noise=further_noise)
    arrays |= {**spoken.summary.arrays, "spoke": np.ones(1, np.uint8)}
    return Draft(Message({}, arrays), spoken.cells, spoken.parts, summed.sums, further_noise)


def _score(request: Message, design: Score, cohort: _Rows, table: Table, limits: Limits) -> Draft:
    """The array "own" is still exact. `disclosure.own_part` gives it its floor and noise."""
    asked = pooled.PooledScore.read(request)
    request, *given_subgroups = subgroup_models.separated(request)
    question = asked.question
    encoded = cohort.encoded
    census = encoded.census
    if encoded.question.cohort != question.cohort or cohort.view:  # attrition is that of the main outcome
        census = CohortMembership(question, table).census()
    weighting = design.weighting(request)
    models = _reweighted(request, cohort, _site_models(request, cohort), weighting)
    if question.trim or asked.plan.has_unmatched:
        rows, patients = map(tuple, left_after(asked.plan.trim, cohort, models).tolist())
        rule = (
            (question.design, asked.plan.findings, question.seed, question.trim)
            if weighting
            else question.trim
        )
        census = replace(census, rows=rows, patients=patients, about=f"{census.about} {rule}")
    arrays = layout.zeros(pooled.score_shapes(asked.message))
    if "single" in arrays:
        whole = census if cohort.view else encoded.census
        further_rows = sum(whole.rows) - whole.eligible_patients
        arrays["single"][:] = not is_enough(further_rows, limits, "further rows", encoded.census.about)
    arrays["rows"][:], arrays["arms"][:] = stated_rows(
        census.rows, census.patients, census.about, limits, asked.plan.most_controls
    )
    arrays["filled"][:] = halvings([encoded.filled[name] for name in question.covariates])
    arrays["odd"][[at for at in encoded.odd_columns if at < len(question.covariates)]] = 1
    arrays["lacks"][:] = _lacks(question, cohort)
    for_subgroups = [_subgroup_models(each, design, weighting) for each in given_subgroups]
    for measure in asked.plan.subgroups():
        if measure.model_set is not None and not for_subgroups[measure.model_set]:
            arrays["lacks"][measure.population_plan.subgroup] = 1
    lacks = arrays["lacks"].tolist()
    of_subgroups = design.subgroups_rescoring(asked.message, lacks)
    arrays["lacks"][:] = lacks
    own_plan = None if asked.plan.is_pilot else asked.own_plan(Message({}, arrays))

    rescoring = design.rescoring(request)
    cut = cut_counts(question, asked.encoding, table, cohort.workspace)
    losses = Losses(
        census.attrition_for_total(limits)[:-1],
        excluded_rows(question, table, limits),
        cut,
        np.flatnonzero(arrays["odd"]).tolist(),
        concurrent=concurrent_events(question, table, cohort.workspace),
        unknown_traits=_unknown_traits(asked, cohort, arrays["lacks"].tolist()),
        lacks_subgroup=arrays["lacks"][: len(question.subgroups)].tolist(),
    )
    plans = [asked.plan, own_plan] if own_plan else [asked.plan]
    basis = linear_basis(SharedModels.of(request).problem)
    recording = Recording.fit(cohort, models, basis, SharedPredictors.of(request))
    for place, in_arm in recording.unrecorded.items():
        about = "unrecorded arm", census.about, other_outcomes(question)[place].text
        arrays["lacks"][len(question.subgroups) + place] |= is_enough(in_arm, limits, *about)
    if asked.sparse and cohort.source and not weighting:
        estimand = question.resolved_estimand
        models = _then(
            models, history_weighting(cohort, models, recording, cohort.source, asked.sparse, estimand)
        )
    vectors = score_vectors(
        plans,
        asked.encoding,
        cohort,
        models,
        losses,
        for_study(limits, question),
        asked.features,
        rescoring,
        recording,
        for_subgroups,
        of_subgroups,
    )
    if asked.plan.is_pilot:
        return Draft(Message(), sums=vectors[0])
    if own_plan:
        arrays["own"] = vectors[1]
    arrays["traits"] = traits_vector(
        request, asked, cohort, int(arrays["rows"][0]), has_both_arms=bool(own_plan)
    )
    sums = vectors[0]
    if asked.sparse and cohort.source:
        sums = np.append(
            sums, balance_entries(asked.plan, asked.sparse, cohort.source, cohort, models, recording)
        )
    cells = {"patients": [encoded.census.eligible_patients], "arms": census.patients if own_plan else ()}
    return Draft(Message({}, arrays), cells, sums=sums)


def _under(request: Message, cohort: _Rows) -> tuple[_Rows, SiteFit]:
    """The cohort as this request's set of models reads it, and their fit."""
    cohort = dataclasses.replace(cohort, indicators=header_of(request).indicators)
    return cohort, _site_models(request, cohort)


def _reweighted(request: Message, cohort: SiteRows, models: SiteFit, weighting: Weighting | None) -> SiteFit:
    """With the design's weights, and the site's own corrections to the chances of loss."""
    models = _then(_then(models, level_loss.main_weighting(cohort, models)), weighting)
    basis = linear_basis(SharedModels.of(request).problem)
    return _then(models, lost_counts.main_weighting(cohort, models, basis))


def _then(models: SiteFit, weighting: Weighting | None) -> SiteFit:
    return Reweighted(models, weighting) if weighting else models


def _subgroup_models(request: Message, design: Score, weighting: Weighting | None) -> SubgroupModels | None:
    """None if the design cannot score the cohort once the subgroups are known."""
    cohort, models = design.fitting(request)
    weighting = design.subgroups_weighting(request) or weighting
    try:
        return SubgroupModels(
            cohort, _reweighted(request, cohort, models, weighting), design.rescoring(request)
        )
    except NotEstimable:
        return None


def _unknown_traits(asked: pooled.PooledScore, cohort: _Rows, lacks: list[int]) -> list[Trait]:
    """The modifiers and subgroups for which the site has no column that means what the network's does."""
    encoded = cohort.encoded

    def is_unknown(trait: Trait) -> bool:
        if trait.column is None:
            return bool(lacks[trait.source])
        is_misread = trait.source in encoded.odd_columns and is_misread_if_odd(trait.column)
        return is_misread or encoded.filled[trait.name] <= FEW

    return list(filter(is_unknown, asked.features.traits)) if asked.features else []


def _lacks(question: Question, cohort: WithOtherOutcomes) -> list[int]:
    """For each subgroup, and then each other outcome: whether the site has no sound column for it."""
    encoded = cohort.encoded
    miscoded = cohort.table.miscoded if isinstance(cohort.table, WithBlanks) else set()
    lacks: list[int] = []
    for _, condition in sorted(question.subgroups.items()):
        columns = parse_condition(condition).columns()
        blank = {name for name in columns if encoded.filled[name] <= FEW} - encoded.one_sided
        lacks.append(bool(blank or encoded.miscoded.intersection(columns)))
    for other in other_outcomes(question):
        is_blank = any(cohort.table.kinds[name] == "blank" for name in columns_of(other))
        lacks.append(pooled.MISCODED if miscoded.intersection(columns_of(other)) else is_blank)
    return lacks
