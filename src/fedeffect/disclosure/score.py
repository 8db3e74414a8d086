"""Every number of a Score summary, with its noise. An array that is not made here is sent as zeros."""

import math
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.disclosure import counts
from fedeffect.disclosure.ablations import ablations
from fedeffect.disclosure.basis import basis
from fedeffect.disclosure.effects import BIAS, effects
from fedeffect.disclosure.fourier import fourier
from fedeffect.disclosure.noise import Noise, Noisy, Share
from fedeffect.disclosure.scales import Scales, scales
from fedeffect.disclosure.table_one import baseline
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.messages import layout
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import ScoreRequest
from fedeffect.messages.score import summary as at
from fedeffect.messages.score.balance_terms import LEADING_ROWS, THOUSAND, WITHHELD
from fedeffect.messages.score.bias_evidence import MOST_PROBE_ROWS, SAMPLE_ROWS, SIZES, BiasEvidence
from fedeffect.study.outcomes import FURTHEST_LABEL, shapes_outcome

# The shares of mu squared, and the constants below, are judgements between precision and privacy.
# journal/noise.md has the whole budget, and journal/small-studies.md what MISFIT's share costs in power.
OFF_BASIS = Share(0.03, reads_outcome=True)
EXPLAINED, FOLLOWED = Share(0.01, reads_outcome=True), Share(0.02, reads_outcome=True)
LOST, SUPPORT, HISTOGRAM = Share(0.03), Share(0.02), Share(0.01)
BALANCE, PROXIES = Share(0.02), Share(0.01)
MISFIT, SQUARED_ERROR = Share(0.03, reads_outcome=True), Share(0.005, reads_outcome=True)

VERDICTS = ("released", "levelled", "odd", "filled", "comparable")
"""Arrays that hold no sum, and so get no noise: which parts the small-cell rule withheld, and which columns
are miscoded or mostly blank."""

_BIAS_REACH = 0.15  # the estimated sensitivity of the evidence on bias, as a fraction of one event's
_LEAST_EVENTS = 30  # effective events, with fewer of which the variation off the basis is not sent


def noisy_summary(noise: Noise, request: ScoreRequest, exact: Message, limits: Limits) -> Message:
    arrays, site = exact.arrays, scales(noise, request, exact, limits)
    sent: dict[str, Any] = {name: arrays[name] for name in VERDICTS}
    sent["rows"] = site.rows
    sent["effects"], sent["unshrunk"] = effects(noise, request, exact, site, limits)
    sent |= basis(noise, request, exact, site, sent["effects"])
    headline = sent["effects"][0]
    n_events = _events(headline, site)

    sent["count_noise"], events = np.zeros(2), None
    if request.question.outcome_type != "continuous":
        events = noise.add(counts.EVENTS, arrays["events"], 1.0, n_events / 20)
        sent["events"], sent["count_noise"][0] = np.rint(events.values), events.variance[0]
    else:
        cut = noise.add(counts.CUT, arrays["cut"], math.sqrt(2))
        sent["cut"], sent["cut_noise"] = np.rint(cut.values), cut.variance[0]
    sent["attrition"], sent["unknown"], sent["reached"] = _losses(noise, request, exact, site, limits)
    sent["histogram"] = np.minimum(
        counts.sent(noise, HISTOGRAM, arrays["histogram"], 1.0, limits), site.total
    )
    sent["support"] = _support(noise, exact, site, limits)
    sent["balance"], sent["count_noise"][1] = _balance(noise, arrays["balance"], site)
    sent["explained"] = _explained(noise, arrays["explained"], site, n_events)
    sent["sensitivity"] = _sensitivity(noise, exact, site, headline, n_events)
    of_labels = (
        replace(site, reach=min(site.reach, FURTHEST_LABEL)) if shapes_outcome(request.question) else site
    )
    sent["bias"] = _bias_evidence(noise, BiasEvidence(*arrays["bias"]), of_labels, headline).clip(-1e6, 1e6)
    sent["knockouts"] = _knockouts(noise, request, exact, site).clip(-1e6, 1e6)
    if "proxies" in arrays:
        sent["proxies"] = noise.scale(PROXIES, arrays["proxies"], 2 / site.total)
    if "fourier" in arrays:
        sent |= fourier(noise, request.basis.fourier, exact, site, float(headline[at.SQUARES][2]))
    if "off_basis" in arrays:
        sent["off_basis"] = _off_basis(
            noise, arrays["off_basis"], n_events * min(LEADING_ROWS / site.total, 1)
        )
    sent |= counts.excluded(noise, exact, limits) | counts.subgroup_tallies(
        noise, exact, site, events, n_events
    )
    if request.times:
        sent["at_risk"] = counts.at_risk(noise, exact, site, n_events, limits)
    withheld = np.array(at.parts(request))[arrays["released"] == 0]
    if "baseline" not in withheld:
        sent |= baseline(noise, request.encoding, exact, site, limits)

    summary = layout.zeros(at.shapes(request))
    for name in sent.keys() - set(withheld):
        summary[name][:] = sent[name]
    return Message({}, summary)


def _events(headline: Floats, site: Scales) -> float:
    """The headline's variance, counted in events."""
    return max(float(total(headline[at.EXPECTED] / site.influence)), 1.0)


def _knockouts(noise: Noise, request: ScoreRequest, exact: Message, site: Scales) -> Floats:
    """A negative control is an event, whatever the outcome is. One that is withheld gets zeros."""
    gaps = len(request.gaps)
    *groups, controls = np.split(exact.arrays["knockouts"], [gaps, at.ablation_rows(request)[0]])
    found = [ablations(noise, group, site) for group in groups]
    if len(controls):
        released = dict(zip(at.parts(request), exact.arrays["released"].tolist(), strict=True))
        shown = np.repeat([released[f"control {index}"] for index in range(len(controls) // gaps)], gaps)
        found.append(np.where(shown[:, None], ablations(noise, controls, replace(site, residual=None)), 0.0))
    return np.vstack(found)


def _bias_evidence(noise: Noise, evidence: BiasEvidence, site: Scales, headline: Floats) -> Floats:
    """A zero marks a figure that was not computed, and gets no noise."""
    sizes, misfit = floats(evidence[:SIZES]), np.zeros(2)
    if sizes.any():
        reach = _BIAS_REACH * math.sqrt(site.influence.max()) / min(site.total, MOST_PROBE_ROWS)
        sizes = noise.add(BIAS, sizes, reach).values * (sizes != 0)
    if evidence.misfit:  # in standard errors, so one event, or one treatment, moves it by about this much
        share = min(_events(headline, site) / site.total, site.tilt)
        events = share * min(float(total(site.patients)), SAMPLE_ROWS)
        noisy = noise.add(MISFIT, [evidence.misfit], 1 / math.sqrt(max(events, 1.0)))
        misfit = np.r_[noisy.values, noisy.variance]
    return np.r_[sizes, misfit]


def _losses(
    noise: Noise, request: ScoreRequest, exact: Message, site: Scales, limits: Limits
) -> tuple[Floats, Floats, Floats]:
    """Noisy counts of attrition, of unknown outcomes by arm, and of those followed to the horizon by arm.

    A patient is lost at one step at most, so one share covers the first two. Being followed to the horizon
    implies no event, so that count reads the outcome.
    """
    arrays = exact.arrays
    noisy = noise.add(LOST, np.r_[arrays["lost"][:-1], arrays["all unknown"]], 1.0)
    values, variance = (np.r_[each, total(each[-2:])] for each in (noisy.values, noisy.variance))
    lost = counts.shown(
        Noisy(values, variance), np.r_[arrays["lost"][:-1], arrays["unknown"], arrays["lost"][-1]], limits
    )
    unknown, reached = np.minimum(lost[-3:-1], site.rows), np.zeros(2)
    if request.times:
        reached = np.minimum(counts.sent(noise, FOLLOWED, arrays["reached"], 1.0, limits), site.rows)
    return np.r_[lost[:-3], min(lost[-1], site.total)], unknown, reached


def _support(noise: Noise, exact: Message, site: Scales, limits: Limits) -> Floats:
    """The counts on overlap. Patients off support are found only in large groups, so never shown as zero."""
    groups, off_support = exact.arrays["groups"], exact.arrays["barred"]
    found = counts.sent(noise, SUPPORT, np.r_[groups[1:], off_support], math.sqrt(2), limits)
    found = np.minimum(found, site.total)
    off_support = np.maximum(found[4:], limits.min_cell) * (off_support > 0)
    effective, causes = np.rint(site.effective * site.rows), exact.arrays["barred by"] * (off_support > 0)
    return np.r_[(site.total - found[0]) * (groups[0] > 0), found[1:4], effective, off_support, causes]


def _balance(noise: Noise, exact: Floats, site: Scales) -> tuple[NDArray[np.int16], float]:
    """Standardised differences in thousandths, and their noise's variance. NaN marks a withheld term.

    A patient moves every difference by about one part in the arm's rows.
    """
    rows = site.rows * min(LEADING_ROWS / site.total, 1.0)
    bound = math.sqrt(exact.size / (rows[0] * rows[1]))
    noisy = noise.add(BALANCE, np.nan_to_num(exact), bound)
    shown = np.where(np.isnan(exact), WITHHELD, np.rint(THOUSAND * np.clip(noisy.values, -30.0, 30.0)))
    return shown.astype(np.int16), float(noise.variance(BALANCE, bound))


def _explained(noise: Noise, exact: Floats, site: Scales, n_events: float) -> Floats:
    """The models' explained variance, shrunk towards 0 so that noise alone does not make it negative."""
    noisy = noise.add(EXPLAINED, exact, 0.5 / np.array([2 * site.patients.min(), n_events]), 1 / site.total)
    best = noisy.towards(0.0, 0.03 + 1 / math.sqrt(site.total)).values
    return np.rint(THOUSAND * np.clip(best, -9.0, 1.0))


def _sensitivity(noise: Noise, exact: Message, site: Scales, headline: Floats, n_events: float) -> Floats:
    """sigma^2 and nu^2 for the sensitivity analysis, and their variances."""
    if site.residual is None:
        risks = np.clip(headline[at.MEANS], 0.0, 1.0)
        usual = float(total(risks * (1 - risks) * site.rows)) / site.total
        noisy = noise.add(SQUARED_ERROR, exact.arrays["squared error"], 1 / float(total(site.patients)))
        sigma = max(float(noisy.towards(usual, usual / 3 + 1 / site.total).values[0]), 0.0)
    else:
        sigma = float(total(site.residual * site.rows)) / site.total
    unsteady = max(float(total(site.heavy / site.weight)) / 2 - 1, 0.0) / float(total(site.patients))
    spread = float(total(site.kurtosis)) / 2 / (n_events if site.residual is None else site.total)
    return np.array([sigma, site.riesz, sigma * sigma * spread, site.riesz * site.riesz * unsteady])


def _off_basis(noise: Noise, exact: Floats, n_events: float) -> Floats:
    measured = exact[:, 1] > 0
    found = np.zeros_like(exact)
    if measured.any() and (n_events >= _LEAST_EVENTS or noise.is_off):
        error = noise.scale(OFF_BASIS, exact[measured, 1], 2 / n_events, least=0.02)
        missed = noise.add(
            OFF_BASIS, exact[measured, 0], error * math.sqrt(2 * len(error) / n_events), error * error
        )
        found[measured] = np.column_stack([missed.values, np.sqrt(error * error + missed.variance)])
    return found
