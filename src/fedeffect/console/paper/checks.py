"""Whether to believe the estimate."""

import math

from fedeffect.combining.estimate.types import Interval
from fedeffect.console.exhibits import Axis, Chart, Layer, Line, TextTable
from fedeffect.console.paper.answer import Paper
from fedeffect.console.paper.effects import forest_of
from fedeffect.console.wording import (
    RATIOS,
    RISK_DIFFERENCE,
    Bounded,
    Scale,
    label,
    number,
    part,
    percent,
    ratio,
)
from fedeffect.exact.maths import Z_95

_LARGEST_ERROR = 1.5  # of a log ratio; by judgement, one that is larger would only squash the rest


def calibration(paper: Paper) -> Chart | None:
    """Each negative control's ratio against its standard error, in the funnel where chance would put it."""
    found = paper.estimate.calibration
    if not found:
        return None
    field = _ratio_of_controls(paper)
    main = getattr(paper.main, field)
    controls = [_point(each) for each in found.ratios.values() if each and _point(each)[1] < _LARGEST_ERROR]
    if not controls:
        return None
    layers = [Layer("dots", "main", controls, "Negative controls")]
    if main:
        layers.append(Layer("dots", "other", [_point(main)], label(paper.outcome)))
    top = 1.15 * max(error for layer in layers for _, error in layer.points)
    errors = [top * step / 20 for step in range(21)]

    def funnel(centre: float, doubt: float) -> list[tuple[float, float]]:
        reaches = [(math.exp(Z_95 * math.hypot(error, doubt)), error) for error in errors]
        return [(centre / by, y) for by, y in reversed(reaches)] + [(centre * by, y) for by, y in reaches]

    layers.insert(0, Layer("line", "own", funnel(1.0, 0.0), "p = 0.05"))
    notes = ["Without bias, 95% of the controls would lie between the lines."]
    if found.bias:
        layers.insert(0, Layer("area", "main", funnel(*_point(found.bias))))
        notes.append(
            f"They put an outcome's bias at a ratio of {ratio(found.bias)}. Outside the shading, a "
            "calibrated interval excludes 1."
        )
    else:
        notes.append("Too few of them are informative for the estimate to be calibrated.")
    across = Axis.over([x for layer in layers for x, _ in layer.points], RATIOS[field])
    up = Axis(0, top, Scale("Standard error of the log"))
    return Chart(across, up, layers, title="Calibration by negative controls", notes=notes)


def _ratio_of_controls(paper: Paper) -> str:
    return "hazard_ratio" if paper.estimate.outcome_type == "survival" else "risk_ratio"


def _point(value: Interval) -> tuple[float, float]:
    return value.estimate, math.log(value.high / value.low) / (2 * Z_95)


def negative_controls(paper: Paper) -> TextTable:
    note = "The treatment should not affect these outcomes, so their differences should be near zero."
    table = forest_of("Negative controls", "Outcome", paper.estimate.negative_controls, RISK_DIFFERENCE, note)
    if found := paper.estimate.calibration:
        cells = [ratio(found.ratios.get(line.name)) for line in table.lines]
        return table.beside(RATIOS[_ratio_of_controls(paper)].name, cells)
    return table


def sensitivity(paper: Paper) -> TextTable:
    found = paper.estimate.sensitivity
    notes = []
    if found.robustness_value is not None:
        notes.append(
            "Strength is the share that a confounder explains of what the covariates leave, in both the "
            f"outcome and the weights. One of {percent(found.robustness_value, 1)} could erase the estimate, "
            f"and one of {percent(found.robustness_value_interval, 1)} could take its interval to zero."
        )
    if found.e_value is not None:
        notes.append(
            f"The E-value is {number(found.e_value, 2)} for the estimate, and "
            f"{number(found.e_value_interval, 2)} for its interval."
        )
    values: dict[str, Bounded] = {"No hidden bias": paper.estimate.effect} if notes else {}
    values |= {f"A confounder of strength {percent(each.strength)}": each.interval for each in found.bounds}
    if found.calibrated:
        values["The negative controls' bias"] = found.calibrated
    return forest_of("Sensitivity to unmeasured confounding", "Supposing", values, paper.difference, *notes)


def diagnostics(paper: Paper) -> TextTable:
    checks = sorted(paper.estimate.diagnostics, key=lambda check: check.verdict)
    lines = [
        Line(
            label(check.name),
            [paper.named(check.sentence)],
            is_flagged=check.verdict == "fail",
            state=check.verdict,
        )
        for check in checks
    ]
    note = "In these sentences and the warnings, a risk is a proportion, so 0.004 is 4 per 1,000."
    return TextTable("Diagnostics", ["Check", "Finding"], lines, [note] * paper.is_risk)


def omissions(paper: Paper) -> TextTable:
    lines = [Line(part(each.part), [", ".join(each.sites)]) for each in paper.estimate.omissions or ()]
    return TextTable("Parts that leave out some sites", ["Part", "Left out"], lines)
