"""The checks beside an estimate. A site with an effect of its own gets them too, as a network of one.

A check fails only on evidence that chance and noise would not explain. Limits on balance and equipoise are
OHDSI's. The others are judgements, which trade missed problems against warnings that readers learn to ignore.

Sentences say "the treated arm" and "the control arm", which a report replaces with the arms' names.
"""

import math
from collections.abc import Iterator
from functools import cache

import numpy as np

from fedeffect.combining.estimate.figure import one_sided
from fedeffect.combining.estimate.types import BALANCE_LIMIT, Diagnostic, TableOne
from fedeffect.combining.totals.batches import Noisy
from fedeffect.combining.totals.positivity import MOST_WITHOUT_CHOICE
from fedeffect.combining.totals.reading import FEW_EVENT_FREE, Reading
from fedeffect.combining.totals.stating import Contrast
from fedeffect.combining.totals.table import name_of
from fedeffect.combining.totals.tails import distinctions, in_words
from fedeffect.exact.maths import Z_95, Floats, normal_quantile, total
from fedeffect.messages.score import sealed

_SURE = 2.0  # standard deviations of the noise
_LEAST_CLUSTERS = 10
_MOST_ALLOWANCE = 2.0  # standard errors, beyond which bias moves an interval's end more than chance does
_LEAST_CHANGE = 0.3  # in the log hazard ratio, that is worth a warning
_PLAINLY = 3.0  # standard errors, beyond which a hazard ratio is said to change
LEAST_EQUIPOISE = 0.2  # the share of patients with a preference score from 0.3 to 0.7
LEAST_EFFECTIVE_SHARE = 0.1  # an arm's effective sample size, over its rows
MOST_LOSS_GAP = 0.05  # between the arms' shares of missing or censored outcomes
MOST_DEATH_GAP = 0.01  # between their shares who died
LEAST_FOLLOWED = 0.1  # of those with no event, the share followed to the horizon
FALSE_ALARM = 0.01  # the level of a check's tests together, by Bonferroni's correction


def diagnostics(reading: Reading) -> Iterator[Diagnostic]:
    headline = reading.headline
    equipoise, tails, errors, followed = map(
        reading.totals.part, ("equipoise", "tails", "errors", "followed")
    )
    assert headline and equipoise and tails and errors and followed  # they open together
    yield _equipoise(reading, equipoise)
    yield _overlap(reading, tails)
    yield _effective_size(reading)
    yield _model_fit(reading, headline, errors)
    yield _model_bias(reading, headline)
    yield _loss(reading, followed)
    if reading.never_recorded.any():
        yield _unobserved(reading)
    if reading.totals.plan.is_survival:
        yield _follow_up(reading, followed)
        yield _proportional_hazards(reading)


def effective_rows(reading: Reading) -> Floats:
    """Kish's effective sample size in each arm."""
    means = reading.totals.part("means 0.0")
    assert means is not None
    weights = means.values[sealed.DENOMINATORS]
    squares = np.maximum(means.values[sealed.SQUARED_WEIGHTS], weights * weights / reading.rows)
    return weights * weights / squares


def balance(reading: Reading, table: TableOne | None) -> Diagnostic:
    lines = [line for line in (table.lines if table else ()) if line.after.difference is not None]
    if not lines:
        return unevaluated("balance")
    sizes = np.abs([line.after.difference or 0.0 for line in lines])
    noise = np.array([line.after.margin or 0.0 for line in lines]) / Z_95
    errors = np.sqrt(noise * noise + total(1 / effective_rows(reading)))
    beyond_chance = sizes - critical(len(lines)) * errors
    passes = beyond_chance.max() <= BALANCE_LIMIT
    worst = int((sizes if passes else beyond_chance).argmax())
    name = name_of(lines[worst])
    finding = f"After weighting, the arms differ by {sizes[worst]:.3f} standard deviations in {name}"
    if not passes:
        finding += f". The limit is {BALANCE_LIMIT}: the estimate leans on the outcome model there."
    elif sizes[worst] > BALANCE_LIMIT:
        finding += ", which is the most, and could be chance."
    else:
        finding += ", which is the most."
    return Diagnostic("balance", float(sizes[worst]), "pass" if passes else "fail", finding)


def _remedy(reading: Reading, *, treated_have_controls: bool = False) -> str:
    estimand = reading.totals.plan.headline.population_plan.estimand
    if reading.remedy:
        return reading.remedy
    if estimand == "overlap":
        return "The estimate is for the few who could have had either."
    either = 'set `estimand = "overlap"` or `trim` for those who could have had either.'
    if treated_have_controls:
        return f'The effect on the treated can be known: set `estimand = "att"`. Or {either}'
    return f"Narrow the cohort, or {either}"


def _equipoise(reading: Reading, counted: Noisy) -> Diagnostic:
    rows = float(total(reading.eligible))
    share = min(max(float(counted.values[0]) / rows, 0.0), 1.0)
    return verdict(
        "equipoise",
        share,
        share + _SURE * math.sqrt(counted.variances[0]) / rows >= LEAST_EQUIPOISE,
        f"{share:.0%} of patients could well have been in either arm (preference score 0.3 to 0.7).",
        f"Under {LEAST_EQUIPOISE:.0%}, the arms are different kinds of patient. {_remedy(reading)}",
    )


def _overlap(reading: Reading, tails: Noisy) -> Diagnostic:
    counts = np.maximum(tails.values[sealed.UNLIKELY, 0], reading.off_support)
    least = _SURE * np.sqrt(tails.variances[sealed.UNLIKELY, 0])
    always, never = (round(each) for each in np.where(counts > least, counts, 0.0).tolist())
    is_barred = reading.off_support > least
    rows = float(total(reading.rows))
    estimand = reading.totals.plan.headline.population_plan.estimand
    extrapolated = {"ate": always + never, "att": always, "overlap": 0}[estimand]
    consequence = "Overlap is poor: their effect is extrapolated, not observed."
    if is_barred.any():
        consequence = (
            "One arm seems to have nobody like them, so overlap fails. "
            "As far as that is sure, the interval allows for any effect in them."
        )
    for arm, (count, name) in enumerate([(always, "treated"), (never, "control")]):
        if count and (found := distinctions(reading, arm)):
            consequence += f" Those almost always in the {name} arm differ most in {in_words(found)}."
    have_controls = always <= MOST_WITHOUT_CHOICE * reading.rows[1] and not is_barred[0]
    share = min((always + never) / rows, 1.0)
    return verdict(
        "overlap",
        share,
        extrapolated <= (0 if is_barred.any() else MOST_WITHOUT_CHOICE * rows),
        f"About {never:,} patients are of a kind that is almost never in the treated arm, and {always:,} "
        f"almost always ({share:.1%} in all).",
        f"{consequence} {_remedy(reading, treated_have_controls=have_controls)}",
    )


def _effective_size(reading: Reading) -> Diagnostic:
    effective = effective_rows(reading)
    control, treated = (round(each) for each in reading.rows.tolist())
    if reading.totals.plan.rows_in_cluster:
        return _effective_clusters(reading, effective)
    # A few patients with many rows lower it too, which no choice of weights could mend.
    if_unweighted = reading.rows / reading.totals.plan.rows_hidden
    return verdict(
        "effective_sample_size",
        round(effective.min()),
        bool((effective / if_unweighted >= LEAST_EFFECTIVE_SHARE).all()),
        f"After weighting, {treated:,} rows in the treated arm count for about {round(effective[1]):,}, and "
        f"{control:,} in the control arm for about {round(effective[0]):,}.",
        f"A few heavily weighted patients carry the estimate. {_remedy(reading)}",
    )


def _effective_clusters(reading: Reading, effective: Floats) -> Diagnostic:
    """One site seldom has many, so only the network is judged."""
    control, treated = (round(each) for each in effective.tolist())
    return verdict(
        "effective_sample_size",
        min(control, treated),
        reading.totals.plan.is_own or min(control, treated) >= _LEAST_CLUSTERS,
        f"After weighting, the treated arm counts for about {treated:,} clusters of equal size, and "
        f"the control arm for about {control:,}.",
        "A few clusters carry the estimate.",
    )


def _model_fit(reading: Reading, headline: Contrast, errors: Noisy) -> Diagnostic:
    rows = float(total(reading.rows))
    outcome = reading.totals.plan.outcomes[0]
    risks = np.clip(headline.arms.values, 1 / rows, 1 - 1 / rows)
    of_outcome = max(float(total(risks * (1 - risks))) / 2, outcome.spread * outcome.spread)
    control, treated = reading.eligible.tolist()
    whole = np.array([control * treated / (control + treated), of_outcome * rows])
    explained = np.clip(1 - errors.values / whole, -9.0, 1.0)
    margins = 0.05 + 3 * np.sqrt(1 / whole + errors.variances / (whole * whole))
    finding = f"The models explain {max(explained[0], 0.0):.1%} of the variance of the treatment"
    # Weighting for censoring adds to the residuals, and a continuous outcome's variance is not well known.
    if outcome.kind != "binary":
        return verdict("model_fit", explained[0], explained[0] > -margins[0], f"{finding}.", _MISFIT)
    finding += f" and {max(explained[1], 0.0):.1%} of the outcome's."
    return verdict("model_fit", explained[1], bool((explained > -margins).all()), finding, _MISFIT)


_MISFIT = "One of them predicts worse than a constant would: look for miscoded columns."


def _model_bias(reading: Reading, headline: Contrast) -> Diagnostic:
    """The allowance for the models' error, with the imbalance that matching or strata leave."""
    imbalance = headline.arms.imbalance
    allowances = one_sided(reading.bias) + one_sided(-imbalance)
    allowance = float(allowances.max())
    ratio = allowance / headline.standard_error
    end = "high" if allowances[1] > allowances[0] else "low"
    consequence = (
        "Model error, not chance, limits this estimate, and the allowance for it is itself an estimate."
    )
    if abs(imbalance) > abs(reading.bias):
        consequence = (
            "The matched sets or strata leave an imbalance, which biases the estimate. Rely on the interval, "
            "or use more strata, a narrower caliper, or weighting without [matching]."
        )
    return verdict(
        "model_bias",
        ratio,
        ratio <= _MOST_ALLOWANCE,
        f"The interval's {end} end allows {allowance * headline.scaling.scale:.2g}, or {ratio:.2f} standard "
        "errors, for bias.",
        consequence,
    )


def _loss(reading: Reading, followed: Noisy) -> Diagnostic:
    what = (
        "Follow-up ends before the horizon" if reading.totals.plan.is_survival else "The outcome is missing"
    )
    shares, error = _shares(reading, followed, sealed.UNKNOWN)
    gap = abs(shares[1] - shares[0])
    return verdict(
        "differential_loss",
        gap,
        gap <= max(MOST_LOSS_GAP, critical(1) * error),
        f"{what} for about {shares[1]:.1%} of the treated arm and {shares[0]:.1%} of the control arm.",
        "Loss differs by arm. Weighting corrects that only if the covariates explain who is lost.",
    )


def deaths(reading: Reading) -> Diagnostic:
    """For an outcome that death cuts short, or leaves unmeasured."""
    followed = reading.totals.part("followed")
    assert followed
    shares, error = _shares(reading, followed, sealed.DIED)
    gap = abs(shares[1] - shares[0])
    return verdict(
        "deaths",
        gap,
        gap <= max(MOST_DEATH_GAP, critical(1) * error),
        f"By the last day that is measured, about {shares[1]:.1%} of the treated arm and {shares[0]:.1%} of "
        "the control arm had died.",
        "Deaths differ by arm, and those who die have no later values and fewer records. Study death as an "
        "outcome too.",
    )


def _shares(reading: Reading, followed: Noisy, row: int) -> tuple[Floats, float]:
    """Of each arm, and the standard error of their difference."""
    rows, counts, noise = reading.rows, followed.values[row], followed.variances[row]
    shares = np.minimum(np.where(counts > _SURE * np.sqrt(noise), counts, 0.0) / rows, 1.0)
    return shares, math.sqrt(total(shares * (1 - shares) / rows + noise / (rows * rows)))


def _unobserved(reading: Reading) -> Diagnostic:
    share = min(float(reading.never_recorded.max() / total(reading.rows)), 1.0)
    sentence = (
        f"About {share:.0%} of patients are of a kind whose outcome an arm never records, so the interval "
        "allows for any effect in them. Narrow the cohort to those whose outcome can be recorded."
    )
    return Diagnostic("unobserved_outcomes", share, "fail", sentence)


def _follow_up(reading: Reading, followed: Noisy) -> Diagnostic:
    """Of those who had no event, the share seen to the horizon, in the arm where it is smaller."""
    counts = np.maximum(followed.values, 0.0)
    event_free = np.maximum(counts[sealed.REACHED] + counts[sealed.UNKNOWN], 1.0)
    shares = counts[sealed.REACHED] / event_free
    could_be = shares + _SURE * np.sqrt(followed.variances[sealed.REACHED]) / event_free
    had_events = event_free < FEW_EVENT_FREE * reading.rows
    least = f"{shares.min():.0%}"
    how_many = "In at least one arm, next to none" if least == "0%" else f"In each arm, at least {least}"
    consequence = "The risk late in follow-up rests on very few patients."
    if reading.stops_short:
        consequence = "So the risk by then is unknown, though the hazard ratio and the earlier risks stand."
    return verdict(
        "follow_up",
        shares.min(),
        not reading.stops_short and bool((had_events | (could_be >= LEAST_FOLLOWED)).all()),
        f"{how_many} of those with no event were followed to the horizon.",
        f"{consequence} Choose an earlier horizon.",
    )


def _proportional_hazards(reading: Reading) -> Diagnostic:
    course = reading.course(reading.totals.plan.headline)
    ratio = None if course is None else course.hazard_ratio()
    if course is None or ratio is None:
        return Diagnostic("proportional_hazards", None, "not_evaluated", "There are too few events to tell.")
    trend, change = course.trend(ratio.estimate)
    passes = abs(trend) < _PLAINLY or abs(change) < _LEAST_CHANGE
    if passes:
        return Diagnostic(
            "proportional_hazards", trend, "pass", "The hazard ratio shows no plain trend over time."
        )
    sentence = (
        f"The hazard ratio {'rises' if trend > 0 else 'falls'} during follow-up, so it is an average that "
        "depends on the horizon. Read the curves and the risks."
    )
    return Diagnostic("proportional_hazards", trend, "fail", sentence)


def verdict(name: str, value: float, passes: bool, finding: str, consequence: str) -> Diagnostic:
    return Diagnostic(
        name, float(value), "pass" if passes else "fail", finding if passes else f"{finding} {consequence}"
    )


def unevaluated(name: str) -> Diagnostic:
    return Diagnostic(
        name, None, "not_evaluated", "There are too few patients to release the sums for this check."
    )


@cache
def critical(tests: int) -> float:
    return float(normal_quantile(1 - FALSE_ALARM / (2 * tests)))
