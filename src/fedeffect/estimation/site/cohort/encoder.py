"""Applies the network's encoding to one site's table."""

from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.disclosure.decisions import counted_by, is_enough, lowered, slack
from fedeffect.estimation.messages.cohort.encoding import Category, Codes, Encoding, Number, Typical
from fedeffect.estimation.messages.protocol import Limits, NotEstimable
from fedeffect.estimation.site.cohort.level_rates import LevelRates
from fedeffect.estimation.site.cohort.top_coding import Fence
from fedeffect.estimation.site.profile.sample import PATIENTS, PatientSample, in_order, rough_spread
from fedeffect.estimation.site.vetting import numerals
from fedeffect.estimation.site.vetting.leaks import Leaks
from fedeffect.estimation.site.vetting.missing_codes import codes_among
from fedeffect.estimation.site.vetting.unrecorded import has_pile_of_zeros
from fedeffect.estimation.site.workspace import Workspace
from fedeffect.exact.maths import Floats
from fedeffect.study.model import Question
from fedeffect.study.roles import reads
from fedeffect.study.table import Kind, Labels, Values, is_blank

FEW = 1e-9
"""The share filled that is reported where a column has values in the table, but too few in the cohort."""

# Both shares are judgements, between missing a miscoding and flagging a sound site.
_ODD_SHARE = 0.05  # of patients, who may have levels that the network does not expect
_MOST_MERGED = 0.2  # of patients, whose distinct levels may be merged for want of a name
_NUMBERS_ELSEWHERE = (
    "numbers at other sites. Recode it here; or if they are codes, list it under `text` there"
)
_UNSEEN = "no site that answered in time had any. Submit the study again"


@dataclass(frozen=True)
class Vetted:
    """The faults that vetting found, with which the site can stay in the study."""

    miscoded: frozenset[str]
    """Covariates that the site can still adjust for, though it can form no subgroup on them."""
    unrecorded: frozenset[str]
    """Columns that say no for everyone. The site counts as lacking them."""


@dataclass(frozen=True)
class Encoder:
    """The network's encoding, with the adjustments that this site's columns need.

    A column in other units would land on a few end codes, and so could not be adjusted for. It is moved onto
    the network's scale by its own median and spread instead, and the site is flagged.
    """

    encoding: Encoding
    moves: dict[int, tuple[float, float]]  # column to (gain, shift). A gain of NaN blanks it
    odd: tuple[int, ...]  # columns coded unlike the network's
    fence: Fence  # of a continuous outcome
    filled: dict[str, float]  # the share of patients with a value, for each column that a site may lack
    miscoded: frozenset[str]  # covariates on which no subgroup can be formed here
    rates: tuple[LevelRates, ...]  # for each crowded category

    @classmethod
    def of(
        cls,
        question: Question,
        encoding: Encoding,
        sample: PatientSample,
        fence: Fence,
        vetted: Vetted,
        limits: Limits,
        workspace: Workspace,
    ) -> "Encoder":
        moves, odd, filled, leaks = {}, set(), {}, Leaks(question, sample, limits)
        study = counted_by(question), question.derived or {}
        for index, column in enumerate(encoding.described):
            values, kind = sample.read(column.name), sample.table.kinds[column.name]
            about = column.name, study
            if _is_filler(column, values, limits, about) and _is_filler(
                column, sample.table.read(column.name, 0, PATIENTS), limits, [about, "table"]
            ):
                values, kind, moves[index] = np.full(len(values), np.nan), "blank", (np.nan, 0.0)
            filled[column.name] = _filled(values, kind, limits, about)
            leaks.check(column.name, values)
            strange = column.name in vetted.miscoded
            if isinstance(column, Category):
                is_flag = "1" in column.levels and sample.table.flag(column.name, 0, 0) is not None
                if index not in encoding.crowded and not is_flag:
                    _check_named(column, values, limits, about)
                # Its own levels adjust a site as well as the network's would, but mean nothing to others.
                strange |= column.name in question.modifiers and _has_odd_levels(
                    column, values, limits, about
                )
            elif isinstance(values, Labels):
                others = _NUMBERS_ELSEWHERE if column.typical else _UNSEEN
                raise NotEstimable(f"Column {column.name!r} holds text here, but {others}.")
            elif (column.continuous or not column.typical) and (
                move := _rescaling(column.typical, values, limits)
            ):
                moves[index] = move
                strange |= column.typical is not None
            if isinstance(column, Number) and isinstance(values, np.ndarray) and kind == "number":
                numerals.check(column.name, values, sample, slack(limits, "numerals", about))
            odd |= {index} if strange else set()
        for role, name in reads(question):
            if role in ("subgroup", "negative_control") and name not in filled:
                filled[name] = _filled(sample.read(name), sample.table.kinds[name], limits, (name, study))
        filled |= dict.fromkeys(sorted(vetted.unrecorded), FEW)
        crowded = (encoding.columns[index].name for index in encoding.crowded)
        rates = tuple(LevelRates.of(name, question, sample.table, limits, workspace) for name in crowded)
        return cls(
            encoding, moves, tuple(sorted(odd)), fence, filled, vetted.miscoded | vetted.unrecorded, rates
        )

    @property
    def adjustments(self) -> tuple[object, ...]:
        """All that the rows' codes and outcomes depend on, beside the network's encoding."""
        return self.moves, self.fence, self.rates

    def encode(self, index: int, values: Values) -> Codes:
        column = self.encoding.described[index]
        if isinstance(column, Category):
            return column.encode(values)
        assert isinstance(column, Number) and not isinstance(values, Labels)
        if index in self.moves:
            gain, shift = self.moves[index]
            values = values * gain + shift
        return column.encode(values)


def _is_filler(column: Number | Category, values: Values, limits: Limits, about: object) -> bool:
    """Whether all but a few have one value of a measurement that varies elsewhere. That means a blank."""
    if (
        isinstance(column, Category)
        or isinstance(values, Labels)
        or not (column.typical and column.typical.spread)
    ):
        return False
    if not is_enough(len(filled := values[~np.isnan(values)]), limits, "filler", about, least=100):
        return False
    others = int(np.count_nonzero(filled != np.partition(filled, len(filled) // 2)[len(filled) // 2]))
    return 20 * others < len(filled) and lowered(others, len(filled), limits, "others", about) <= 2


def _filled(values: Values, kind: Kind, limits: Limits, about: object) -> float:
    patients = int(np.count_nonzero(~is_blank(values)))
    if not is_enough(patients, limits, "filled", about):
        return FEW * (kind != "blank")
    return max(lowered(patients, len(values), limits, "share filled", about), limits.min_cell) / len(values)


def _check_named(column: Category, values: Values, limits: Limits, about: object) -> None:
    """Refuses a column with many patients in levels that the encoding does not name, which share a code."""
    unnamed = values[column.positions(values) == len(column.levels)]
    counts = np.unique(unnamed.codes if isinstance(unnamed, Labels) else unnamed, return_counts=True)[1]
    merged, most = int(counts.sum() - counts.max(initial=0)), max(_MOST_MERGED * len(values), 100)
    if is_enough(merged, limits, "unnamed", about, least=most):
        raise NotEstimable(
            f"The covariate {column.name!r} cannot be adjusted for here: the sites that shaped the study "
            "have other values in it. Recode it in the site's mapping, or submit the study again."
        )


def _rescaling(typical: Typical | None, values: Floats, limits: Limits) -> tuple[float, float] | None:
    """The gain and shift that put a column on the network's scale, or None if it needs none.

    Codes for unknown, such as 999 or a pile of zeros, are left out, or they would pass for a wider scale.
    """
    if not _rescaling_of_all(typical, values, limits):
        return None
    codes = [*codes_among(values), *[0.0] * has_pile_of_zeros(values)]
    return _rescaling_of_all(typical, values[~np.isin(values, codes)], limits)


def _rescaling_of_all(typical: Typical | None, values: Floats, limits: Limits) -> tuple[float, float] | None:
    ordered = in_order(values)
    if len(ordered) < 2 * limits.min_cell:
        return None
    centre, spread = float(ordered[len(ordered) // 2]), rough_spread(ordered)
    if typical is None:
        return 1 / (spread or 1.0), -centre / (spread or 1.0)
    if not typical.in_other_units(centre, spread):
        return None
    gain = typical.spread / spread
    return gain, typical.centre - centre * gain


def _has_odd_levels(column: Category, values: Values, limits: Limits, about: object) -> bool:
    positions = column.positions(values)
    strange = (positions >= column.expected) & (positions <= len(column.levels))
    return column.expected > 0 and is_enough(
        int(np.count_nonzero(strange)), limits, "odd levels", about, least=_ODD_SHARE * len(positions)
    )
