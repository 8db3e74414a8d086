"""What the negative controls show, and how much unmeasured confounding the estimate could stand."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedeffect.combining.estimate.figure import Figure, independent_sum
from fedeffect.combining.estimate.types import (
    Calibration,
    Diagnostic,
    Interval,
    SecondaryOutcome,
    Sensitivity,
)
from fedeffect.combining.totals import outcomes
from fedeffect.combining.totals import sensitivity as bounds
from fedeffect.combining.totals.diagnostics import FALSE_ALARM, verdict
from fedeffect.combining.totals.hazards import Course
from fedeffect.combining.totals.network import Network
from fedeffect.combining.totals.outcomes import omitted, other_measures
from fedeffect.combining.totals.stating import Contrast, exponentiated
from fedeffect.exact.maths import Floats, exp, floats, total
from fedeffect.messages.score import sealed
from fedeffect.messages.score.plan import Measure
from fedeffect.study.spelling import some_of
from fedeffect.support.caching import cached_property

_MOST_NAMED = 5
_MOST_EMPTY_NAMED = 10
_BEYOND_NOISE = 4.0
"""Deviations. At 3, noise alone gave one of six empty controls patients in one study in 60."""
_MOST_OMITTED = 0.2
"""Of the patients. A control shows the bias of the sites that record it, which need not be the others'."""
MOST_CONTROL_RATIO = 0.05
"""A negative control's effect, over its risk without treatment."""


class _SystematicError(NamedTuple):
    """That of one more outcome."""

    whole: Figure
    bias: Figure
    """The same estimate, with an interval for what an outcome's own measured imbalance leaves of it."""

    @classmethod
    def of(cls, effects: Floats, less_imbalance: Floats, errors: Floats) -> "_SystematicError":
        whole, left = (bounds.systematic_error(each, errors) for each in (effects, less_imbalance))
        return cls(whole, left.corrected(whole.estimate - left.estimate))

    def removed_from(self, log_ratio: Figure | None) -> Interval | None:
        if log_ratio is None or log_ratio.exponentiated() is None:
            return None
        return _as_ratio(independent_sum([log_ratio, self.bias.times(-1.0)]))


@dataclass(frozen=True)
class Controls:
    """Those that have enough events in both arms to say anything, in the agreeing sites."""

    network: Network
    measures: dict[str, Measure]
    contrasts: dict[str, Contrast]

    @classmethod
    def of(cls, network: Network) -> "Controls":
        everything = other_measures(network)
        measures = {name: everything[name] for name in network.request.question.negative_controls}
        contrasts = {}
        for name, measure in measures.items():
            contrast = network.readings[0].contrast(measure)
            if contrast is not None and _varies(contrast):
                contrasts[name] = contrast
        return cls(network, measures, contrasts)

    def effects(self) -> dict[str, Interval | None]:
        return {name: self.network.difference(measure) for name, measure in self.measures.items()}

    def calibration(self) -> Calibration:
        of_hazards = self.network.plan.is_survival
        ratio_of = outcomes.hazard_ratio if of_hazards else outcomes.risk_ratio
        ratios = {name: ratio_of(self.network, measure) for name, measure in self.measures.items()}
        errors = self._errors_of_hazards if of_hazards else self._errors_of_risks
        return Calibration(ratios, _as_ratio(errors.whole) if errors else None)

    def warnings(self) -> Iterator[str]:
        if empty := [name for name in self.measures if name not in self.contrasts]:
            remedy = "Check how they are coded."
            if self.network.request.question.intake.drops_prior_outcomes:
                remedy = (
                    "A patient who had one before day 0 is left out of it. If that is most of them, set "
                    "`outcome_washout_days`; if not, check the concepts."
                )
            yield (
                "These negative controls can show no bias, since next to no patients have them, or next to "
                f"all: {some_of(empty, _MOST_EMPTY_NAMED)}. {remedy}"
            )

    def diagnostic(self) -> Diagnostic:
        """Fails if some are surely and materially moved, or if all lean one way."""
        if not self.contrasts:
            sentence = "Too few patients had any of the negative controls for them to show a bias."
            return Diagnostic("negative_controls", None, "not_evaluated", sentence)
        quantile = 1 - FALSE_ALARM / (2 * len(self.contrasts))
        effects = {name: self._plain_effect(name, quantile) for name in self.contrasts}
        moved = [f"{name} ({effect})" for name, effect in effects.items() if effect]
        return verdict(
            "negative_controls",
            len(moved),
            not moved,
            f"The treatment seems to affect {len(moved)} of {len(self.contrasts)} negative controls.",
            f"It cannot affect {some_of(moved, _MOST_NAMED)}, so some confounding probably remains.",
        )

    def _plain_effect(self, name: str, quantile: float) -> str | None:
        """In words, if it is sure and material."""
        if self._competes(name):
            ratio = exponentiated(
                self.network.readings[0].log_ratio(Course.hazard_ratio, self.measures[name], quantile)
            )
            if ratio is None or ratio.low <= 1 <= ratio.high or abs(ratio.estimate - 1) <= MOST_CONTROL_RATIO:
                return None
            return f"hazard ratio {ratio.estimate:.2f}"
        contrast = self.contrasts[name]
        found = contrast.difference(quantile)
        is_material = abs(found.estimate) > MOST_CONTROL_RATIO * contrast.arms.values[0]
        return f"{found.estimate:+.2g}" if is_material and not found.low <= 0 <= found.high else None

    def _competes(self, name: str) -> bool:
        """If so, only its hazard shows bias: a drug that saves lives raises the risk of everything else."""
        return self.measures[name].has_hazards and self.network.plan.has_competing

    def calibrated_risk_ratio(self, measure: Measure) -> Interval | None:
        """If its bias is one more draw from the distribution of the controls' own."""
        if (errors := self._errors_of_risks) is None:
            return None
        return self.network.of_measure(
            measure, lambda contrast: errors.removed_from(contrast.log_ratio(contrast.log_risk_ratio()))
        )

    def calibrated_hazard_ratio(self, measure: Measure) -> Interval | None:
        if (errors := self._errors_of_hazards) is None:
            return None
        return self.network.of_ratio(Course.hazard_ratio, measure, show=errors.removed_from)

    def with_calibrated(self, name: str, outcome: SecondaryOutcome) -> SecondaryOutcome:
        measure = other_measures(self.network)[name]
        return replace(
            outcome,
            calibrated_risk_ratio=outcome.risk_ratio and self.calibrated_risk_ratio(measure),
            calibrated_hazard_ratio=outcome.hazard_ratio and self.calibrated_hazard_ratio(measure),
        )

    def calibrated(self, risk_ratio: Interval | None) -> Interval | None:
        """The same for the headline. Risks are compared as ratios, and other outcomes in standard
        deviations."""
        main = self.network.readings[0].headline
        assert main is not None
        headline = self.network.headline
        ratio = self.calibrated_risk_ratio(self.network.plan.headline)
        if ratio is not None and risk_ratio is not None:
            ratios = floats([ratio.estimate, ratio.low, ratio.high])
            rows = self.network.readings[0].rows
            # Confounding hides only what the treated would have had without treatment.
            treated = (
                1.0 if self.network.request.question.resolved_estimand == "att" else rows[1] / total(rows)
            )
            untreated = main.arms.values[0] * (1 + treated * (risk_ratio.estimate / ratios - 1))
            ends = untreated * (ratios - 1) + headline.estimate - main.figure().estimate
            return self.network.possible(Interval(*ends.tolist()))
        usable = list(self._representative().values())
        if len(usable) < bounds.FEWEST_CONTROLS:
            return None
        effects = [(each.estimate, each.estimate - each.arms.imbalance) for each in usable]
        whole, less_imbalance = floats(effects).T / [each.standard_error for each in usable]
        in_errors = _SystematicError.of(whole, less_imbalance, np.ones(len(usable))).bias
        removed = in_errors.times(-main.standard_error * main.scaling.scale)
        return self.network.stated(independent_sum([headline, removed]))

    def _representative(self) -> dict[str, Contrast]:
        network = self.network
        return {
            name: contrast
            for name, contrast in self.contrasts.items()
            if network.share_of(omitted(network, self.measures[name])) <= _MOST_OMITTED
        }

    @cached_property
    def _errors_of_risks(self) -> _SystematicError | None:
        return self._systematic_error(of_hazards=False)

    @cached_property
    def _errors_of_hazards(self) -> _SystematicError | None:
        return self._systematic_error(of_hazards=True)

    def _systematic_error(self, of_hazards: bool) -> _SystematicError | None:
        known = []
        reading = self.network.soundest  # the headline allows for lacking covariates already
        for name in self._representative():
            course = reading.course(self.measures[name]) if of_hazards or self._competes(name) else None
            contrast = reading.contrast(self.measures[name])
            if contrast and (ratio := course.hazard_ratio() if course else contrast.log_risk_ratio()):
                imbalance = contrast.arms.imbalance * contrast.slope(ratio)
                known.append((ratio.estimate, ratio.estimate - imbalance, ratio.standard_error))
        return _SystematicError.of(*floats(known).T) if len(known) >= bounds.FEWEST_CONTROLS else None


def _as_ratio(figure: Figure) -> Interval:
    logs = figure.interval()
    return Interval(*exp(np.clip([logs.estimate, logs.low, logs.high], -50, 50)).tolist())


def _varies(control: Contrast) -> bool:
    risks = control.arms.values
    return bool((np.minimum(risks, 1 - risks) > _BEYOND_NOISE * np.sqrt(control.arms.noise)).any())


def sensitivity(
    network: Network, headline: Interval, risk_ratio: Interval | None, calibrated: Interval | None
) -> Sensitivity:
    """From sigma^2, the mean squared residual, and nu^2, the mean squared weight."""
    if not network.request.question.design.rests_on_covariates:
        return Sensitivity(None, None, (), None, None, None)
    reading = network.readings[0]
    errors = reading.totals.part("errors")
    means = reading.totals.part("means 0.0")
    main = reading.headline
    assert errors and means and main
    rows = float(total(reading.rows))
    size = float(main.arms.denominators[0])
    scale = main.scaling.scale
    to_mean = floats([scale * scale / rows, rows / (size * size) / network.plan.rows_each])
    squares = floats([errors.values[1], total(means.values[sealed.SQUARED_WEIGHTS])]) * to_mean
    noise = floats([errors.variances[1], total(means.variances[sealed.SQUARED_WEIGHTS])]) * to_mean * to_mean
    moments = bounds.Moments(
        floats([headline.estimate, *np.maximum(squares, np.sqrt(noise))]),
        floats([np.square(main.standard_error * scale), *noise]),
    )
    return bounds.of_moments(moments, headline, risk_ratio, calibrated, is_risk=main.is_risk)
