"""The balance of the flags in patients' histories, before weighting and after."""

import math

import numpy as np

from ...combining.estimate.types import (
    BALANCE_LIMIT,
    CommonConcept,
    Diagnostic,
    FlagBalance,
    HistoryBalance,
    NamedBalance,
)
from ...combining.totals.diagnostics import critical, effective_rows, verdict
from ...combining.totals.reading import Reading
from ...exact.maths import Floats, total
from ...messages.learner.published import HistoryFlags
from ...messages.score import sealed
from ...messages.score.history_balance import NAME, arm_scales, is_negated, summed_shares
from ...study.model import Question
from ...study.omop.design import design_of

_MOST_NAMED = 10


def balance(reading: Reading, flags: HistoryFlags, question: Question) -> HistoryBalance:
    contrasts = reading.totals.part(NAME)
    means = reading.totals.part("means 0.0")
    assert contrasts and means  # they open together
    weights = np.array([reading.eligible, np.maximum(means.values[sealed.DENOMINATORS], 1.0)])
    arm_totals = total(np.abs(arm_scales(reading.totals.plan)) * weights) / 2
    shares = summed_shares(flags.shares)
    units = arm_totals[:, None] * np.sqrt(shares * (1 - shares))
    differences = (contrasts.values[:, :-1] - shares * contrasts.values[:, -1:]) / units
    differences *= np.where(is_negated(flags.shares), -1.0, 1.0)
    noise = (contrasts.variances[:, :-1] + shares * shares * contrasts.variances[:, -1:]) / (units * units)
    before = _described(differences[0], noise[0], reading.eligible)
    after = _described(differences[1], noise[1], effective_rows(reading))
    design = design_of(question)
    named = []
    common = []
    for place, concept, name, domain in flags.named:
        window = flags.numbers[place] % len(design.windows)
        if window >= len(design.baseline):  # balance is that of day 0
            continue
        days = design.windows[window].days
        crude, weighted = differences[:, place].tolist()
        named.append(NamedBalance(concept, name, days, crude, weighted))
        if domain:
            share = float(flags.shares[place])
            common.append(CommonConcept(concept, name, days, crude, weighted, domain, share))
    worst = sorted(named, key=lambda flag: -abs(flag.after))[:_MOST_NAMED]
    common.sort(key=lambda flag: (flag.domain, -flag.share))
    return HistoryBalance(len(shares), flags.selected, before, after, tuple(worst), tuple(common))


def _described(differences: Floats, noise: Floats, rows: Floats) -> FlagBalance:
    """`noise` has variances, and `rows` what each arm counts for."""
    sizes = np.abs(differences)
    usual = math.sqrt(max(float(total(sizes * sizes - noise)) / len(sizes), 0.0))
    beyond_chance = sizes - critical(len(sizes)) * np.sqrt(noise + total(1 / rows))
    return FlagBalance(usual, float(sizes.max()), int(np.count_nonzero(beyond_chance > BALANCE_LIMIT)))


def diagnostic(history: HistoryBalance, remedy: str = "") -> Diagnostic:
    before = history.before
    after = history.after
    finding = (
        f"The estimate is adjusted for the patients' histories. Over {history.flags:,} flags, the arms "
        f"usually differ by {before.usual:.3f} standard deviations before weighting and {after.usual:.3f} "
        f"after. The most, with its noise, is {before.largest:.3f} before and {after.largest:.3f} after."
    )
    if after.imbalanced and history.worst and abs(history.worst[0].after) == after.largest:
        worst = history.worst[0]
        first, last = worst.days
        finding += f" That is for {worst.name!r} (concept {worst.concept}) in days {first} to {last}."
    advice = f". {remedy}" if remedy else ': narrow the cohort, or set `estimand = "overlap"`.'
    consequence = (
        f"In {after.imbalanced:,} of them the difference passes {BALANCE_LIMIT} by more than chance "
        f"explains. A concept that almost decides the treatment cannot be balanced{advice}"
    )
    return verdict("history_balance", after.largest, not after.imbalanced, finding, consequence)
