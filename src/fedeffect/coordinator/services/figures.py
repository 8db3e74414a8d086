"""The figures that a series' comparison shows, from a stored result of any release."""

from collections.abc import Iterator

import msgspec

from fedeffect.coordinator.state import records
from fedeffect.study.spelling import some_of
from fedeffect.wire import study_api

MOST_NAMED = 8  # sites in one sentence


class _Site(msgspec.Struct, gc=False):
    status: str


class _Estimands(msgspec.Struct):
    risk_ratio: study_api.Span | None = None
    hazard_ratio: study_api.Span | None = None


class _Sensitivity(msgspec.Struct):
    calibrated_risk_ratio: study_api.Span | None = None
    calibrated_hazard_ratio: study_api.Span | None = None


class _Arms(msgspec.Struct):
    treated: study_api.ArmCounts
    control: study_api.ArmCounts


class _Outcome(msgspec.Struct):
    effect: study_api.Span | None
    risk_ratio: study_api.Span | None
    hazard_ratio: study_api.Span | None
    arms: _Arms | None
    calibrated_risk_ratio: study_api.Span | None = None
    calibrated_hazard_ratio: study_api.Span | None = None
    outcome_bounds: study_api.Bounds | None = None


class _RowLimit(msgspec.Struct):
    most: int
    source: str
    has_repeats: bool


class _Diagnostic(msgspec.Struct):
    name: str
    value: float | None = None
    verdict: str = "not_evaluated"


class _Headline(msgspec.Struct):
    """The little of an estimate that a comparison shows."""

    rows: int
    effect: study_api.Span
    face_value: study_api.Span
    whole_network: study_api.Bounds
    estimands: _Estimands
    sensitivity: _Sensitivity
    warnings: tuple[str, ...]
    sites: tuple[_Site, ...]
    outcome_type: str
    arms: _Arms
    negative_controls: dict[str, study_api.Span | None]
    secondary_outcomes: dict[str, _Outcome] = {}
    outcome_bounds: study_api.Bounds | None = None
    rows_per_patient: _RowLimit | None = None
    diagnostics: tuple[_Diagnostic, ...] = ()

    def check(self, *names: str) -> study_api.Check | None:
        """The worst of those that were evaluated."""
        found = (each for each in self.diagnostics if each.name in names and each.verdict != "not_evaluated")
        fails, value = max(
            ((each.verdict == "fail", each.value or 0.0) for each in found), default=(None, 0.0)
        )
        return None if fails is None else study_api.Check(value=value, passes=not fails)


def of_counts(content: bytes) -> study_api.Figures:
    counted = records.Counted.decode(content)
    sites = counted.sites
    rows = [site.rows or 0 for site in sites if site.status == "included"]
    uncounted: dict[str, list[str]] = {}
    for site in sites:
        if site.status != "included":
            uncounted.setdefault(site.reason or site.status, []).append(site.site)
    warnings = tuple(
        f"Not counted at {some_of(names, MOST_NAMED)}: {reason}" for reason, names in uncounted.items()
    )
    in_all = counted.totals["rows"] if counted.totals else sum(rows)
    return study_api.Figures(rows=in_all, contributed=len(rows), sites=len(sites), warnings=warnings)


def of_estimate(content: bytes, digest: str, outcome: str) -> study_api.Figures:
    headline = msgspec.json.decode(content, type=_Headline)
    limit = headline.rows_per_patient
    return study_api.Figures(
        rows=headline.rows,
        contributed=sum(site.status in ("included", "discordant") for site in headline.sites),
        sites=len(headline.sites),
        effect=headline.effect,
        risk_ratio=headline.estimands.risk_ratio,
        warnings=headline.warnings,
        digest=digest,
        face_value=headline.face_value,
        whole_network=headline.whole_network,
        hazard_ratio=headline.estimands.hazard_ratio,
        outcome_type=headline.outcome_type,
        outcomes=tuple(_outcomes(headline, outcome)),
        rows_per_patient=limit.most if limit and (limit.has_repeats or limit.source == "study") else None,
        balance=headline.check("balance", "history_balance"),
        equipoise=headline.check("equipoise"),
    )


def _outcomes(headline: _Headline, outcome: str) -> Iterator[study_api.OutcomeFigures]:
    ratios = headline.estimands
    main = _Outcome(
        headline.effect,
        ratios.risk_ratio,
        ratios.hazard_ratio,
        headline.arms,
        headline.sensitivity.calibrated_risk_ratio,
        headline.sensitivity.calibrated_hazard_ratio,
        headline.outcome_bounds,
    )
    for name, each in {outcome: main, **headline.secondary_outcomes}.items():
        yield study_api.OutcomeFigures(
            outcome=name,
            role="outcome" if each is main else "secondary_outcome",
            effect=each.effect,
            risk_ratio=each.risk_ratio,
            hazard_ratio=each.hazard_ratio,
            calibrated_risk_ratio=each.calibrated_risk_ratio,
            calibrated_hazard_ratio=each.calibrated_hazard_ratio,
            treated=each.arms.treated if each.arms else None,
            control=each.arms.control if each.arms else None,
            outcome_bounds=each.outcome_bounds,
        )
    for name, effect in headline.negative_controls.items():
        yield study_api.OutcomeFigures(outcome=name, role="negative_control", effect=effect)
