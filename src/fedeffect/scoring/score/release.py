"""Chooses the parts that a site's size allows it to release, and hands their exact figures on for noise.

What is released depends on counts of patients alone, never on their outcomes.
"""

from collections.abc import Iterator, Sequence

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import ArrayLike

from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.flat.selection import Census
from fedeffect.disclosure.decisions import are_enough, counted_by, margins
from fedeffect.disclosure.draft import Draft, PartSize, fits
from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.message import Message
from fedeffect.messages import layout
from fedeffect.messages.gaps import halvings
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import ScoreRequest
from fedeffect.messages.score import off_basis_grids, summary
from fedeffect.messages.score.balance_terms import BINS, PROXY_FIGURES, balance_terms
from fedeffect.messages.score.baseline_terms import term_count
from fedeffect.messages.score.basis import UNIT
from fedeffect.messages.score.bias_evidence import BIAS_TERMS
from fedeffect.messages.score.moments import Moments
from fedeffect.messages.score.summary import ABLATION_FIGURES, ablation_rows
from fedeffect.scoring.score import baseline, checks, tallies
from fedeffect.scoring.score.estimands import BIAS, EXPECTED, PRODUCTS, ROWS, TOTALS
from fedeffect.scoring.score.survey import Survey
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import Question
from fedeffect.study.roles import uses

_AFTER_VECTORS = {"matrices", "regressions", "off_basis"}
"""Parts that are of use only with the basis's vectors."""
_AS_SUMMED = (
    "events",
    "vectors",
    "barred",
    "barred by",
    "variance",
    "squares",
    "regressions",
    "off_basis",
    "proxies",
    "knockouts",
    "bias",
    "baseline",
    "time at risk",
)
_MEANS, _SPREADS = 3 + BIAS_TERMS, 11
"""The entries that an effect counts for under the release limits: in its totals, and in its products."""


def _offers(
    request: ScoreRequest, survey: Survey, arms: Sequence[int], limits: Limits
) -> Iterator[tuple[list[str], list[PartSize]]]:
    """Groups of parts that go together or not at all, most important first."""
    question, size, rows = request.question, request.basis.size, sum(arms)
    values = rows * len({column for _, column in uses(question)})

    def effects(label: str, names: list[str]) -> tuple[list[str], list[PartSize]]:
        means, spreads = len(names) * _MEANS, len(names) * _SPREADS
        return names, [
            PartSize(f"{label}: totals", means, rows),
            PartSize(f"{label}: products", spreads, values),
        ]

    yield effects("everyone", ["everyone"])
    if request.times:
        yield effects("restricted mean", ["restricted mean"])
        yield effects("time lost", ["time lost"])
    for index in np.flatnonzero(survey.subgroups):
        yield effects(f"subgroup {index}", [f"subgroup {index}"])
    yield ["vectors"], [PartSize(f"basis vector {index}", size, rows) for index in range(2 + BIAS_TERMS)]
    sources = {
        *question.modifiers,
        *(c for text in question.subgroups.values() for c in parse_condition(text).columns()),
    }
    yield (
        ["matrices"],
        [
            *(PartSize(name, size * (size + 1) // 2, rows * max(len(sources), 1)) for name in ("A", "C")),
            PartSize("squared scores", size, rows),
        ],
    )
    if grids := off_basis_grids.grids(request):
        yield ["off_basis"], [PartSize("off the basis", 2 * len(grids), rows)]
    if request.basis.by_arm and (question.outcome_type == "continuous" or limits.min_cell == 1):
        entries = (size + 1) * (size + 2) // 2
        yield (
            ["regressions"],
            [
                PartSize(f"arm {arm}'s regression", entries, n * (len(sources) + 1))
                for arm, n in enumerate(arms)
            ],
        )
    yield ["knockouts"], [PartSize("knockouts", ABLATION_FIGURES * sum(ablation_rows(request)), values)]
    if question.proxies:  # the other three would assume that there is no hidden confounder
        yield ["proxies"], [PartSize("proxies", PROXY_FIGURES, rows)]
    else:
        yield effects("treated", ["treated"])
        yield effects("overlap", ["overlap"])
        yield (
            ["sensitivity"],
            [PartSize("sensitivity: totals", 4, rows), PartSize("sensitivity: products", 10, values)],
        )
    yield ["support", "explained"], [PartSize("support", 10, rows), PartSize("explained", 2, rows)]
    yield effects("negative controls", [f"control {index}" for index in np.flatnonzero(survey.controls)])
    yield effects("curve", [name for name in request.effects if name.startswith("curve")])
    terms = len(balance_terms(request.encoding))
    yield ["balance"], [PartSize(f"balance {when} weighting", terms, rows) for when in ("before", "after")]
    described = 4 * term_count(request.encoding)
    yield ["baseline"], [PartSize("Table 1", described, rows * len(question.covariates))]
    yield ["histogram"], [PartSize("propensity histogram", 2 * BINS, rows)]


def rows_to_spare(question: Question, census: Census, limits: Limits) -> list[int]:
    """Each arm's rows, less noise, for deciding which parts have enough rows behind them."""
    rows_each = sum(census.rows) // census.eligible_patients
    fewer = margins(2, limits, "parts", counted_by(question)) * rows_each
    return np.maximum(census.rows - fewer, 1).tolist()


def _choose(
    request: ScoreRequest, survey: Survey, census: Census, limits: Limits
) -> tuple[set[str], list[PartSize]]:
    """The names of the parts to release, and their sizes.

    The headline is always included. If even that is too much for the policy, the release gate declines.
    """
    released: set[str] = set()
    declared: list[PartSize] = []
    for names, parts in _offers(request, survey, rows_to_spare(request.question, census, limits), limits):
        if not released or (
            fits(parts, limits) and (_AFTER_VECTORS.isdisjoint(names) or "vectors" in released)
        ):
            released.update(names)
            declared += parts
    return released, declared


def draft(
    request: ScoreRequest, cohort: EncodedCohort, survey: Survey, sums: dict[str, Floats], limits: Limits
) -> Draft:
    """The draft's arrays are what `disclosure.score` reads. They are exact, and never leave the site."""
    census, continuous = cohort.census, request.question.outcome_type == "continuous"
    released, declared = _choose(request, survey, census, limits)
    sums = sums | _whole_subgroups(survey, sums, census)
    residuals = checks.residuals(sums, census)
    effects = np.zeros((len(request.effects), summary.BIAS.stop))
    for name, effect in zip(request.effects, effects, strict=True):
        if name in released and sums[name][ROWS]:
            _describe(effect, sums[name])
            if continuous and not name.startswith("control"):
                effect[summary.EXPECTED] *= residuals
    levelled = np.zeros(request.basis.size, np.uint8)
    levelled[list(survey.levelled)] = "vectors" in released
    odd = np.zeros(len(request.encoding.described) + 1, np.uint8)
    odd[list(cohort.odd_columns)] = 1
    counts = {
        "all unknown": census.unknown,
        "rows": census.rows,
        "patients": census.patients,
        "eligible": census.eligible_patients,
    }
    arrays = {
        **{name: np.array(count, float) for name, count in counts.items()},
        **{name: sums[name] for name in _AS_SUMMED if name in sums},
        **_row_counts(census, sums, limits, request.question),
        **({"residuals": residuals} if continuous else {"squared error": checks.squared_error(sums, census)}),
        "clustering": baseline.clustering(cohort, limits),
        "close": survey.close.astype(np.uint8),
        "released": np.array([name in released for name in summary.parts(request)], np.uint8),
        "levelled": levelled,
        "odd": odd,
        "filled": halvings([cohort.filled[name] for name in request.question.covariates]),
        "comparable": np.array(baseline.comparable(request.encoding, cohort), np.uint8),
        "effects": effects,
        "tallies": tallies.by_subgroup(sums, len(survey.subgroups), released),
        "weights": checks.weights(sums, census),
        "gram": sums["gram"] / (UNIT * UNIT),
        "explained": checks.explained(sums, census),
        "balance": checks.balance(sums, balance_terms(request.encoding), limits, request.question),
    }
    return Draft(Message({}, arrays), {"arms": list(census.patients)} | survey.cells, tuple(declared))


def _whole_subgroups(survey: Survey, sums: dict[str, Floats], census: Census) -> dict[str, Floats]:
    found = {}
    for index in np.flatnonzero(survey.whole):
        found[f"subgroup {index}"] = sums["everyone"]
        found[f"tally {index}"] = np.r_[sums["events"], census.rows[1]]
    return found


def _row_counts(
    census: Census, sums: dict[str, Floats], limits: Limits, question: Question
) -> dict[str, Floats]:
    """Counts of rows, each of which is 0 unless they are the rows of enough patients."""
    about = replace(question, subgroups={}, modifiers=(), noise=UNSET, sites=UNSET)
    equipoise, *unlikely = sums["groups"]
    found: dict[str, tuple[ArrayLike, ArrayLike]] = {
        "lost": (census.lost, census.lost_patients),
        "unknown": (census.unknown, sums["patients unknown"]),
        "groups": ([equipoise, sum(census.rows) - equipoise, *unlikely], sums["patients in groups"]),
        "histogram": (sums["histogram"], sums["patients in bins"]),
    }
    if "event rows" in sums:
        found["reached"] = census.reached, sums["patients reached"]
        found["further events"] = sums["event rows"] - sums["events"], sums["patients with further events"]
    return {
        name: floats(rows) * are_enough(patients, limits, name, about)
        for name, (rows, patients) in found.items()
    }


def _describe(effect: Floats, sums: Floats) -> None:
    """Fills an effect's row of the summary from its sums."""
    moments = Moments(np.append(max(sums[TOTALS][0], 1e-9), sums[TOTALS][1:]), layout.square(sums[PRODUCTS]))
    (control, across), (_, treated) = moments.covariance * moments.weight * moments.weight
    effect[summary.ROWS], effect[summary.WEIGHT] = sums[ROWS], moments.weight
    effect[summary.MEANS] = moments.means
    effect[summary.SQUARES] = control, treated, control + treated - 2 * across
    effect[summary.EXPECTED], effect[summary.BIAS] = sums[EXPECTED], sums[BIAS]
