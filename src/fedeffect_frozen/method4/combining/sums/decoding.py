"""Decodes a checked Score summary into `SiteSums`, on the outcome's own scale."""

from collections.abc import Sequence
from dataclasses import replace
from functools import lru_cache

import numpy as np

from ...combining.sums.types import (
    Baseline,
    BasisSums,
    Checks,
    Excluded,
    FourierSums,
    SiteSums,
    Support,
)
from ...exact.maths import Floats
from ...exact.message import Message
from ...messages import layout
from ...messages.cohort.encoding import Number
from ...messages.gaps import shares_of
from ...messages.layout import MASKED
from ...messages.methods import OFF_SCALE
from ...messages.request import CURVE_POINTS, ScoreRequest
from ...messages.score import legacy, moments
from ...messages.score import summary as at
from ...messages.score.balance_terms import LEADING_ROWS, THOUSAND, WITHHELD
from ...messages.score.bias_evidence import BiasEvidence
from ...messages.score.moments import Effect, Moments


def _effects(sent: Floats, unshrunk: Floats | None, centre: Floats, scale: Floats) -> Floats:
    """A row of figures for each effect, on the outcome's own scale. `centre` and `scale` are columns."""
    square, (control, treated, apart) = scale * scale, sent[:, at.SQUARES].T
    point = np.ones((len(sent), 3))
    point[:, 1:] = centre + scale * sent[:, at.MEANS]
    products = (sent[:, at.SQUARED_WEIGHT, None, None] * point[:, :, None] * point[:, None]).reshape(-1, 9)
    across = (control + treated - apart) / 2
    products[:, [4, 5, 7, 8]] += np.array([control, across, across, treated]).T * square
    noise = np.repeat(sent[:, at.COMMON_NOISE, None], 4, 1)
    noise[:, ::3] += sent[:, at.NOISE_BY_ARM]
    figures = np.zeros((len(sent), moments.BIAS.start + at.BIAS.stop - at.BIAS.start))
    figures[:, moments.ROWS], figures[:, moments.PRODUCTS] = np.trunc(sent[:, at.ROWS]), products
    figures[:, moments.TOTALS] = sent[:, at.WEIGHT, None] * point
    figures[:, moments.EXPECTED] = sent[:, at.EXPECTED] * square
    figures[:, moments.FOURTH] = sent[:, at.FOURTH] * (square * square)[:, 0]
    figures[:, moments.ONE_EVENT] = np.maximum(sent[:, at.ONE_EVENT], 1e-9) * square
    figures[:, moments.NOISE] = noise * square
    figures[:, moments.SHARED_NOISE] = sent[:, at.SHARED_NOISE] * square[:, 0]
    figures[:, moments.BIAS] = sent[:, at.BIAS] * scale
    if unshrunk is not None:
        figures[:, moments.UNSHRUNK] = np.column_stack([unshrunk, np.full(len(sent), apart[0])]) * square
        figures[:, moments.UNSHRUNK.start + 1] *= square[:, 0]
    return figures


@lru_cache(maxsize=4)
def _units(request: ScoreRequest) -> Floats:
    """Each effect's centre and scale."""
    outcome, plan, units = request.encoding.outcome, request.question.follow_up, []
    for name in request.effects:
        if name in ("restricted mean", "time lost") and plan:
            units.append((0.0, plan.horizon - (plan.landmark or 0.0)))
        else:
            units.append((0.0, 1.0) if name.startswith("control") else (outcome.centre, outcome.scale))
    return np.array(units)


def _sensitivity(figures: Floats, everyone: Effect, scale: float) -> Moments:
    (sigma, nu, of_sigma, of_nu), square, rows = figures.tolist(), scale * scale, everyone.weight
    point = np.array([1.0, everyone.estimate, sigma * square, nu])
    variances = np.array([0.0, everyone.variance, of_sigma * square * square, of_nu])
    return Moments(rows * point, rows * point[:, None] * point + np.diag(variances * (rows * rows)))


def _ablations(sent: Floats, scale: float) -> Floats:
    """All but the second figure are in the outcome's units."""
    return sent * np.where(np.arange(sent.shape[1]) == 1, 1.0, scale)


def read_summary(request: ScoreRequest, summary: Message) -> SiteSums:
    arrays, question, outcome = summary.arrays, request.question, request.encoding.outcome
    # An older method can read a newer summary, and has no use for the parts at its end.
    released = dict(zip(at.parts(request), arrays["released"].tolist(), strict=False))
    noisy, units = "count_noise" in arrays, _units(request)
    if noisy:
        found = map(Effect, _effects(arrays["effects"], arrays.get("unshrunk"), units[:, :1], units[:, 1:]))
    else:
        found = map(legacy.effect, arrays["effects"], *units.T.tolist())
    effects = {name: e if released[name] else None for name, e in zip(request.effects, found, strict=True)}
    everyone, (control, treated) = effects["everyone"], arrays["rows"].tolist()
    assert everyone is not None
    curve = tuple(filter(None, (effects.get(f"curve {index}") for index in range(CURVE_POINTS))))
    ablations, of_controls, sets = None, None, len(request.gaps) + len(question.covariates)
    if released.get("knockouts"):
        own, further = at.ablation_rows(request)
        ablations = _ablations(arrays["knockouts"][:own], outcome.scale)
        of_controls = arrays["knockouts"][own:] if further else None
    sums = SiteSums(
        rows=control + treated,
        arm_rows=(control, treated),
        events=None if question.outcome_type == "continuous" else tuple(arrays["events"].tolist()),
        everyone=everyone,
        subgroups={
            name: effects[f"subgroup {index}"] for index, name in enumerate(sorted(question.subgroups))
        },
        treated=effects["treated"],
        overlap=effects["overlap"],
        sensitivity=None,
        controls={name: effects[f"control {index}"] for index, name in enumerate(question.negative_controls)},
        restricted_mean=effects.get("restricted mean"),
        time_lost=effects.get("time lost"),
        curve=curve if len(curve) == CURVE_POINTS else None,
        basis=_basis(summary, outcome.scale, released) if released["vectors"] else None,
        checks=_checks(request, summary, released),
        fourier=_fourier_sums(summary, outcome.scale),
        bias=BiasEvidence(*arrays.get("bias", np.zeros(0)).tolist()).scaled(outcome.scale),
        filled=shares_of(arrays["filled"]) if "filled" in arrays else None,
        ablations=None if ablations is None else ablations[:sets],
        time_ablations=None if ablations is None else ablations[sets:],
        control_ablations=of_controls,
        baseline=_baseline(summary) if released.get("baseline") else None,
        excluded=excluded_rows(summary),
        tallies=arrays.get("tallies"),
        tally_noise=float(arrays.get("tally_noise", [0.0])[0]),
        at_risk=arrays.get("at_risk"),
    )
    if OFF_SCALE.applies(request.method) and (off_scale := _off_scale(request, sums.checks)):
        sums = replace(sums, basis=None, fourier=None, off_scale=off_scale)
    if not released["sensitivity"]:
        return sums
    if not noisy:
        return replace(sums, sensitivity=legacy.sensitivity(arrays["sensitivity"], outcome.scale))
    return replace(sums, sensitivity=_sensitivity(arrays["sensitivity"], everyone, outcome.scale))


def _off_scale(request: ScoreRequest, checks: Checks) -> tuple[str, ...]:
    """Other units cannot be told from other patients, so nobody knows whom such a site's sums are for.

    So it is with levels that are numbered, since one site's 1 may be another's 0. Odd words match no level.
    """
    columns = (request.encoding.columns[index] for index in request.basis.covariates)
    return tuple(
        column.name
        for column in columns
        if column.name in checks.odd_columns
        and (isinstance(column, Number) or _is_numbered(column.levels[: column.expected]))
    )


def _is_numbered(levels: Sequence[str]) -> bool:
    """Whether they count up from a single digit, as postcodes and other names in digits do not."""
    if not all(map(str.isdecimal, levels)):
        return False
    return all(number < 10 for number in sorted(map(int, levels))[:2])


def _baseline(summary: Message) -> Baseline:
    arrays = summary.arrays
    clustering = max(float(arrays.get("clustering", [1.0])[0]), 1.0)
    return Baseline(arrays["baseline"], arrays["baseline_noise"], arrays["comparable"] > 0, clustering)


def excluded_rows(summary: Message) -> Excluded | None:
    """The rows that each criterion excludes, from a dry run's summary or a Score summary."""
    arrays = summary.arrays
    return Excluded(arrays["excluded"], float(arrays["excluded_noise"][0])) if "excluded" in arrays else None


def _fourier_sums(summary: Message, scale: float) -> FourierSums | None:
    if (sums := summary.arrays.get("fourier")) is None or not sums.any():
        return None
    cells, noise = summary.arrays["fourier_cells"] * 1.0, summary.arrays["fourier_noise"]
    return FourierSums(sums[0], sums[1] * scale, cells, *(noise * [1, 1, scale * scale]).tolist())


def _basis(summary: Message, scale: float, released: dict[str, bool]) -> BasisSums:
    vectors, (gram, variance) = summary.arrays["vectors"], summary.arrays["matrices"]
    matrices, units, arms = released["matrices"], np.r_[np.ones(vectors.shape[1]), scale], None
    if released["regressions"]:
        arms = layout.square(summary.arrays["regressions"]) * units * units[:, None]
    missed, crossed = summary.arrays.get("off_basis"), summary.arrays.get("crossed")
    return BasisSums(
        off_basis=missed * (scale * scale) if missed is not None and missed.any() else None,
        arms=arms,
        crossed=crossed * [[[1.0]], [[scale * scale]]] if crossed is not None and matrices else None,
        squares=summary.arrays.get("squares") if matrices else None,
        squares_error=float(summary.arrays.get("squares_error", [0.0])[0]),
        mix=vectors[0],
        scores=vectors[1] * scale,
        bias=vectors[2:] * scale,
        gram=layout.square(gram) if matrices else None,
        variance=layout.square(variance) * (scale * scale) if matrices else None,
        levelled=tuple(np.flatnonzero(summary.arrays["levelled"]).tolist()),
    )


def lost_rows(summary: Message) -> tuple[int | None, ...]:
    """The rows lost at each attrition step, from a Profile or a Score summary. None is a masked count."""
    return tuple(None if count == MASKED else count for count in summary.arrays["attrition"].tolist())


def _checks(request: ScoreRequest, summary: Message, released: dict[str, bool]) -> Checks:
    arrays, question = summary.arrays, request.question
    names = [*question.described, question.outcome]
    n = arrays["support"].tolist()
    unseen, places = np.reshape(n[6:], (2, -1)).tolist()
    causes = tuple(names[index] if rows else None for rows, index in zip(unseen, places, strict=True))
    support = Support(
        n[0], n[1], n[2], n[3], (n[4], n[5]), (n[6], n[7]), causes[:2], *unseen[2:], *causes[2:]
    )
    balance = np.where(arrays["balance"] == WITHHELD, np.nan, arrays["balance"] / THOUSAND)
    event_noise, balance_noise = arrays.get("count_noise", np.zeros(2)).tolist()
    return Checks(
        event_noise=event_noise,
        balance_noise=balance_noise,
        balance_rows=LEADING_ROWS if "count_noise" in arrays else legacy.BALANCE_ROWS,
        lost=lost_rows(summary),
        unknown=tuple(arrays["unknown"].tolist()),
        reached=tuple(arrays["reached"].tolist()),
        odd_columns=tuple(names[index] for index in np.flatnonzero(arrays["odd"])),
        explained=tuple((arrays["explained"] / THOUSAND).tolist()) if released["explained"] else None,
        support=support if released["support"] else None,
        histogram=arrays["histogram"] if released["histogram"] else None,
        proxies=arrays["proxies"] if released["proxies"] and question.proxies else None,
        balance=balance if released["balance"] else None,
    )
