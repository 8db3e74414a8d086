"""A result's parts as pandas data frames. An interval becomes columns that end in `low` and `high`."""

import warnings
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa

from fedeffect.client.profiles import answers, causes, needed
from fedeffect.combining.bundle import Bundle
from fedeffect.combining.combine import intervals_of
from fedeffect.combining.estimate.types import (
    Arms,
    Attrition,
    Balance,
    Characteristic,
    Criterion,
    Diagnostic,
    Estimate,
    Totals,
)
from fedeffect.combining.estimate.unseen import PredictionError
from fedeffect.console.paper.answer import Paper
from fedeffect.console.paper.patients import table_one
from fedeffect.console.wording import RATIOS, Bounded, as_span
from fedeffect.study.spelling import unknown
from fedeffect.study.table import fold
from fedeffect.wire.shown import NotPublished, Shown
from fedeffect.wire.study_api import Series

_ENDS, _ARMS = ["estimate", "low", "high"], ["treated", "control"]
_RATIOS = ("risk_ratio", "hazard_ratio", "rate_ratio")


@dataclass(frozen=True)
class Frames:
    _result: Shown

    def sites(self) -> pd.DataFrame:
        """Every site in the study, with its `own`, `effect` and `borrowed` intervals."""
        sites, dates = self._result.estimate.sites, self._result.publication.extract_dates
        frame = _frame(sites, ["site", "status", "reason", "rows", "family", "summary_bytes"])
        _add_intervals(frame, sites, ["own", "effect", "borrowed"])
        _add_intervals(frame, sites, _RATIOS[1:] if self._result.estimate.survival else ())
        return frame.assign(extract_date=frame["site"].map(dates)).set_index("site")

    def secondary_outcomes(self) -> pd.DataFrame:
        """Each effect, its ratios and its arms. A `simultaneous` interval holds with all the others."""
        outcomes = self._result.estimate.secondary_outcomes or {}
        frame = _intervals(each.effect for each in outcomes.values())
        _add_intervals(frame, outcomes.values(), RATIOS)
        ranges = ["simultaneous", "simultaneous_risk_ratio", "simultaneous_hazard_ratio"]
        _add_intervals(frame, outcomes.values(), ranges)
        frame = frame.drop(columns=ranges)  # which have no estimate
        _add_arms(frame, [each.arms or None for each in outcomes.values()])
        bounds = [each.outcome_bounds for each in outcomes.values()]
        for end in ("low", "high") if any(bounds) else ():
            frame[f"outcome_{end}"] = [getattr(each, end, None) for each in bounds]
        return frame.set_axis(pd.Index(list(outcomes), name="outcome"))

    def subgroups(self) -> pd.DataFrame:
        """Each effect, with each arm's rows, events and adjusted outcome, and the ratios."""
        subgroups = self._result.estimate.subgroups
        frame = _frame(subgroups.values(), [*_ENDS, "rows", "omitted"])
        _add_arms(frame, [each.arms or None for each in subgroups.values()])
        _add_intervals(frame, subgroups.values(), _RATIOS)
        return frame.set_axis(pd.Index(list(subgroups), name="subgroup"))

    def table_one(self, *, formatted: bool = False) -> pd.DataFrame:
        """The covariates by arm, as numbers, or `formatted` as text for a paper.

        `attrs["notes"]` says whom it describes. It is empty for an estimate that has no Table 1.
        """
        estimate, made = self._result.estimate, table_one(Paper.of(self._result))
        if made is None or not estimate.table_one:
            return pd.DataFrame()
        if formatted:
            names = pd.Index(["  " * line.is_inset + line.name for line in made.lines], name=made.headings[0])
            columns = [*made.headings[1:]]
            cells = [[*line.cells, *[""] * (len(columns) - len(line.cells))] for line in made.lines]
            frame = pd.DataFrame(cells, names, columns)
        else:
            frame = _numbers_of(estimate.table_one.lines)
        frame.attrs["notes"] = list(made.notes)
        return frame

    def rates(self) -> pd.DataFrame:
        """Each arm's person-time, events and crude rate, and the rates' ratio. Empty without follow-up."""
        if not (rates := self._result.estimate.rates):
            return pd.DataFrame(columns=["person_time", "events", *_ends("rate")])
        frame = pd.DataFrame({"person_time": [rates.treated.person_time, rates.control.person_time, None]})
        frame["events"] = _counts([rates.treated.events, rates.control.events, None])
        frame[_ends("rate")] = _intervals([rates.treated.rate, rates.control.rate, rates.ratio])
        return frame.set_axis(pd.Index([*_ARMS, "ratio"], name="arm"))

    def modifiers(self) -> pd.DataFrame:
        """The effect along each modifier."""
        curves = self._result.estimate.modifiers.items()
        rows = [
            (name, p.value, *msgspec.structs.astuple(p.effect)) for name, points in curves for p in points
        ]
        return pd.DataFrame(rows, columns=["modifier", "value", *_ENDS])

    def survival(self) -> pd.DataFrame:
        """The adjusted risk by each time, with the numbers at risk. Empty without follow-up."""
        curve = survival.curve if (survival := self._result.estimate.survival) else ()
        frame = _frame(curve, ["time"])
        _add_intervals(frame, curve, [*_ARMS, "difference"])
        for arm in _ARMS:
            frame[f"{arm}_at_risk"] = _counts(getattr(point.at_risk, arm, None) for point in curve)
        return frame.set_index("time")

    def trimming(self) -> pd.DataFrame:
        """The rows that `trim` removed at each end of the propensity. Empty if the study has none."""
        ends = self._result.estimate.trimming or ()
        return _frame(ends, ["side", "propensity", *_ARMS, "sentence"]).set_index("side")

    def transfer(self) -> pd.DataFrame:
        """Each row says how much that site borrows from each site."""
        transfer = self._result.estimate.transfer
        sites = list(transfer.sites)
        return pd.DataFrame(
            np.vstack([*transfer.blocks()]), pd.Index(sites, name="borrower"), pd.Index(sites, name="lender")
        )

    def balance(self) -> pd.DataFrame:
        """Each covariate's standardised difference between the arms, before weighting and after."""
        return _frame(self._result.estimate.balance, Balance.__struct_fields__).set_index("covariate")

    def attrition(self) -> pd.DataFrame:
        """The rows lost at each step, in a study or a dry run."""
        return _frame(self._counted().attrition, Attrition.__struct_fields__).set_index("step")

    def criteria(self) -> pd.DataFrame:
        """The rows that each of the cohort's criteria excludes, in a study or a dry run."""
        return _frame(self._counted().criteria or (), Criterion.__struct_fields__).set_index("condition")

    def concept_sets(self) -> pd.DataFrame:
        """Each concept set's people, and its patients in doubt by reason, in a study or a dry run."""
        sets = self._counted().concept_sets or ()
        counts = [{"people": each.people, **each.doubts} for each in sets]
        return pd.DataFrame(counts, pd.Index([each.name for each in sets], name="name"), dtype="Int64")

    def _counted(self) -> Estimate | Totals:
        return self._result.totals or self._result.estimate

    def diagnostics(self, site: str | None = None) -> pd.DataFrame:
        """The network's checks, or one site's."""
        estimate = self._result.estimate
        of = {each.site: each.diagnostics for each in estimate.sites}
        if site is not None and site not in of:
            raise KeyError(unknown("site of this study", site, of))
        return _frame(
            estimate.diagnostics if site is None else of[site], Diagnostic.__struct_fields__
        ).set_index("name")

    def counts(self) -> pd.DataFrame:
        """Each site's cohort, from a dry run."""
        if (counts := self._result.status.counts) is None:
            raise NotPublished(f"Study {self._result.id} is not a finished dry run.")
        return _frame(counts, ["site", "status", "rows", "reason", *_ARMS]).set_index("site")


def of_records(records: Iterable[msgspec.Struct]) -> pd.DataFrame:
    return pd.DataFrame([msgspec.structs.asdict(record) for record in records])


def of_series(series: Series) -> pd.DataFrame:
    frame = _frame(series.members, ["name", "study", "state", "reason", "changes", "measure", "version"])
    figures = pd.json_normalize([msgspec.to_builtins(member.figures) or {} for member in series.members])
    names = {f"effect.{end}": end for end in _ENDS}
    for ratio in ("risk_ratio", "hazard_ratio"):
        names |= {f"{ratio}.estimate": ratio} | {f"{ratio}.{end}": f"{ratio}_{end}" for end in _ENDS[1:]}
    names |= {
        name: name for name in ("rows", "contributed", "sites", "warnings", "digest", "rows_per_patient")
    }
    mains = (
        each.figures.outcomes[0] if each.figures and each.figures.outcomes else None
        for each in series.members
    )
    bounds = [each and each.outcome_bounds for each in mains]
    for end in ("low", "high"):
        frame[f"outcome_{end}"] = pd.Series([getattr(each, end, None) for each in bounds], dtype=float)
    return frame.join(figures.reindex(columns=list(names)).rename(columns=names)).set_index("name")


def with_effects(bundle: Bundle, profiles: pd.DataFrame, site: str | None) -> pd.DataFrame:
    wanted = needed(bundle)
    read = profiles[[name for name in profiles if fold(str(name)) in wanted]]
    try:  # the index is kept so that it always has a column
        table = pa.Table.from_pandas(read.reset_index(drop=True), preserve_index=True)
    except (ValueError, TypeError) as error:
        raise PredictionError(
            f"Each column of the profiles needs its own name, and one type: {error}"
        ) from None
    answered = answers(bundle, table, site)
    for cause in causes(answered):
        warnings.warn(cause, stacklevel=3)
    found = _intervals(intervals_of(answered))
    return profiles.assign(**{end: found[end].to_numpy() for end in _ENDS})


def _frame(records: Iterable[Any], fields: Iterable[str]) -> pd.DataFrame:
    names = list(fields)
    return pd.DataFrame([[getattr(record, name) for name in names] for record in records], columns=names)


def _numbers_of(lines: Sequence[Characteristic]) -> pd.DataFrame:
    frame = _frame(lines, ["covariate", "statistic", "level"]).fillna("")
    for prefix, comparisons in (("", [x.before for x in lines]), ("weighted_", [x.after for x in lines])):
        for arm in _ARMS:
            figures = _frame((getattr(each, arm) for each in comparisons), ["value", "sd", "margin", "rows"])
            name = prefix + arm
            frame[[name, f"{name}_sd", f"{name}_margin"]] = figures.iloc[:, :3].astype(float)
            if not prefix:
                frame[f"{name}_rows"] = _counts(figures["rows"])
        differences = _frame(comparisons, ["difference", "margin"]).astype(float)
        frame[[f"{prefix}difference", f"{prefix}difference_margin"]] = differences
    return frame.set_index(["covariate", "statistic", "level"])


def _add_arms(frame: pd.DataFrame, by_row: Sequence[Arms | None]) -> None:
    for name in _ARMS:
        arms = [getattr(each, name) if each else None for each in by_row]
        frame[f"{name}_rows"] = _counts(arm and arm.rows for arm in arms)
        frame[f"{name}_events"] = _counts(arm and arm.events for arm in arms)
        frame[_ends(name)] = _intervals(arm and arm.outcome for arm in arms)


def _ends(name: str) -> list[str]:
    return [name, f"{name}_low", f"{name}_high"]


def _counts(counts: Iterable[int | None]) -> pd.Series:
    return pd.Series(list(counts), dtype="Int64")


def _add_intervals(frame: pd.DataFrame, records: Collection[object], fields: Iterable[str]) -> None:
    for name in fields:
        frame[_ends(name)] = _intervals(getattr(each, name) or None for each in records)


def _intervals(intervals: Iterable[Bounded | None]) -> pd.DataFrame:
    return pd.DataFrame([as_span(each) or (None,) * 3 for each in intervals], columns=_ENDS, dtype=float)
