"""A result's parts as pandas data frames. An interval becomes columns that end in `low` and `high`."""

import warnings
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa

from fedeffect.client.profiles import answers, causes
from fedeffect.estimation.bundle import Bundle
from fedeffect.estimation.estimate import intervals_of
from fedeffect.estimation.estimate.types import Attrition, Balance, Diagnostic, Interval
from fedeffect.wire.shown import NotPublished, Shown

_ENDS = ["estimate", "low", "high"]


@dataclass(frozen=True)
class Frames:
    _result: Shown

    def sites(self) -> pd.DataFrame:
        """Every site in the study, with its `own`, `effect` and `borrowed` intervals."""
        sites, dates = self._result.estimate.sites, self._result.publication.extract_dates
        frame = _frame(sites, ["site", "status", "reason", "rows", "family", "summary_bytes"])
        for name in ("own", "effect", "borrowed"):
            frame[[name, f"{name}_low", f"{name}_high"]] = _intervals(getattr(site, name) for site in sites)
        return frame.assign(extract_date=frame["site"].map(dates)).set_index("site")

    def subgroups(self) -> pd.DataFrame:
        subgroups = self._result.estimate.subgroups
        return _frame(subgroups.values(), [*_ENDS, "rows", "omitted"]).set_axis(
            pd.Index(list(subgroups), name="subgroup")
        )

    def modifiers(self) -> pd.DataFrame:
        """The effect along each modifier."""
        curves = self._result.estimate.modifiers.items()
        rows = [
            (name, p.value, *msgspec.structs.astuple(p.effect)) for name, points in curves for p in points
        ]
        return pd.DataFrame(rows, columns=["modifier", "value", *_ENDS])

    def survival(self) -> pd.DataFrame:
        """The adjusted risk by each time, in each arm and as a difference. Empty without follow-up."""
        curve = survival.curve if (survival := self._result.estimate.survival) else ()
        frame = _frame(curve, ["time"])
        for name in ("treated", "control", "difference"):
            frame[[name, f"{name}_low", f"{name}_high"]] = _intervals(getattr(point, name) for point in curve)
        return frame.set_index("time")

    def transfer(self) -> pd.DataFrame:
        """Each row says how much that site borrows from each site."""
        transfer = self._result.estimate.transfer
        sites = list(transfer.sites)
        return pd.DataFrame(
            np.vstack([*transfer.blocks()]), pd.Index(sites, name="borrower"), pd.Index(sites, name="lender")
        )

    def balance(self) -> pd.DataFrame:
        return _frame(self._result.estimate.balance, Balance.__struct_fields__).set_index("covariate")

    def attrition(self) -> pd.DataFrame:
        return _frame(self._result.estimate.attrition, Attrition.__struct_fields__).set_index("step")

    def diagnostics(self, site: str | None = None) -> pd.DataFrame:
        """The network's checks, or one site's."""
        estimate = self._result.estimate
        of = {None: estimate.diagnostics} | {each.site: each.diagnostics for each in estimate.sites}
        return _frame(of[site], Diagnostic.__struct_fields__).set_index("name")

    def counts(self) -> pd.DataFrame:
        """Each site's cohort, from a dry run."""
        if (counts := self._result.status.counts) is None:
            raise NotPublished(f"Study {self._result.id} is not a finished dry run.")
        return _frame(counts, ["site", "status", "rows", "reason"]).set_index("site")


def of_records(records: Iterable[msgspec.Struct]) -> pd.DataFrame:
    return pd.DataFrame([msgspec.structs.asdict(record) for record in records])


def with_effects(bundle: Bundle, profiles: pd.DataFrame, site: str | None) -> pd.DataFrame:
    table = pa.Table.from_pandas(profiles, preserve_index=False)
    answered = answers(bundle, table, site)
    for cause in causes(answered):
        warnings.warn(cause, stacklevel=3)
    found = _intervals(intervals_of(answered))
    return profiles.assign(**{end: found[end].to_numpy() for end in _ENDS})


def _frame(records: Iterable[Any], fields: Iterable[str]) -> pd.DataFrame:
    names = list(fields)
    return pd.DataFrame([[getattr(record, name) for name in names] for record in records], columns=names)


def _intervals(intervals: Iterable[Interval | None]) -> pd.DataFrame:
    rows = [msgspec.structs.astuple(each) if each else (None,) * 3 for each in intervals]
    return pd.DataFrame(rows, columns=_ENDS, dtype=float)
