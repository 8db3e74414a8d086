"""What the negative controls show, and how much unmeasured confounding the estimate could stand."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from ...combining.estimate.intervals import around
from ...combining.estimate.types import (
    Calibration,
    Diagnostic,
    Interval,
    SecondaryOutcome,
    Sensitivity,
)
from ...combining.totals import outcomes
from ...combining.totals import sensitivity as bounds
from ...combining.totals.diagnostics import FALSE_ALARM, verdict
from ...combining.totals.hazards import LogRatio
from ...combining.totals.network import Network
from ...combining.totals.outcomes import omitted, other_measures
from ...combining.totals.stating import Contrast
from ...exact.maths import exp, floats, log, total
from ...messages.score import sealed
from ...messages.score.plan import Measure
from ...study.spelling import some_of
from ...support.caching import cached_property

_MOST_NAMED = 5
_MOST_EMPTY_NAMED = 10
_BEYOND_NOISE = 4.0
"""Deviations. At 3, noise alone gave one of six empty controls patients in one study in 60."""
_MOST_OMITTED = 0.2
"""Of the rows. A control shows the bias of the sites that record it, which need not be that of the others."""
MOST_CONTROL_RATIO = 0.05
"""A negative control's effect, over its risk without treatment."""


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
        return Calibration(ratios, _as_ratio(around(*errors)) if errors else None)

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
            ratio = outcomes.hazard_ratio_in(self.network.readings[0], self.measures[name], quantile)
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

    def calibrated_ratio(self, ratio: Interval | None, *, of_hazards: bool) -> Interval | None:
        """A ratio, if its bias is one more draw from the distribution of the controls' own."""
        errors = self._errors_of_hazards if of_hazards else self._errors_of_risks
        if ratio is None or errors is None:
            return None
        bias, doubt = errors
        centre, low, high = log([ratio.estimate, ratio.low, ratio.high]).tolist()
        return _as_ratio(around(centre - bias, math.sqrt((high - low) * (high - low) / 4 + doubt * doubt)))

    def with_calibrated(self, outcome: SecondaryOutcome) -> SecondaryOutcome:
        return replace(
            outcome,
            calibrated_risk_ratio=self.calibrated_ratio(outcome.risk_ratio, of_hazards=False),
            calibrated_hazard_ratio=self.calibrated_ratio(outcome.hazard_ratio, of_hazards=True),
        )

    def calibrated(self, headline: Interval, risk_ratio: Interval | None) -> Interval | None:
        """The same for the headline. Risks are compared as ratios, and other outcomes in standard
        deviations."""
        main = self.network.readings[0].headline
        assert main is not None
        ratio = self.calibrated_ratio(risk_ratio, of_hazards=False)
        if ratio is not None and risk_ratio is not None:
            ratios = floats([ratio.estimate, ratio.low, ratio.high])
            rows = self.network.readings[0].rows
            # Confounding hides only what the treated would have had without treatment.
            treated = (
                1.0 if self.network.request.question.resolved_estimand == "att" else rows[1] / total(rows)
            )
            untreated = main.arms.values[0] * (1 + treated * (risk_ratio.estimate / ratios - 1))
            ends = untreated * (ratios - 1) + headline.estimate - main.difference().estimate
            return self.network.possible(Interval(*ends.tolist()))
        usable = list(self._representative().values())
        if len(usable) < bounds.FEWEST_CONTROLS:
            return None
        in_errors = floats([each.estimate / each.standard_error for each in usable])
        bias, doubt = bounds.systematic_error(in_errors, np.ones(len(usable)))
        error = main.standard_error * main.scaling.scale
        reach = (headline.high - headline.low) / 2
        found = around(
            headline.estimate - bias * error, math.sqrt(reach * reach + doubt * error * doubt * error)
        )
        return self.network.possible(found)

    def _representative(self) -> dict[str, Contrast]:
        network = self.network
        rows = sum(map(network.rows_of, network.sites))
        return {
            name: contrast
            for name, contrast in self.contrasts.items()
            if sum(map(network.rows_of, omitted(network, self.measures[name]))) <= _MOST_OMITTED * rows
        }

    @cached_property
    def _errors_of_risks(self) -> tuple[float, float] | None:
        return self._systematic_error(of_hazards=False)

    @cached_property
    def _errors_of_hazards(self) -> tuple[float, float] | None:
        return self._systematic_error(of_hazards=True)

    def _systematic_error(self, of_hazards: bool) -> tuple[float, float] | None:
        ratios: list[LogRatio | None] = []
        reading = self.network.soundest  # the headline allows for lacking covariates already
        for name in self._representative():
            course = reading.course(self.measures[name]) if of_hazards or self._competes(name) else None
            if contrast := reading.contrast(self.measures[name]):
                ratios.append(course.hazard_ratio() if course else contrast.log_risk_ratio())
        known = [(ratio.estimate, ratio.standard_error) for ratio in ratios if ratio is not None]
        if len(known) < bounds.FEWEST_CONTROLS:
            return None
        return bounds.systematic_error(*floats(known).T)


def _as_ratio(logs: Interval) -> Interval:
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
