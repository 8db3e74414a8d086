"""Checks a site's whole table against the network's units and codes."""

from collections.abc import Sequence
from functools import cache

import numpy as np
from msgspec.structs import replace

from fedeffect.cohort.profile.describing import describe
from fedeffect.cohort.profile.sample import PatientSample, in_order
from fedeffect.cohort.vetting.numeral_text import as_numbers
from fedeffect.disclosure.decisions import is_enough, leeway, lowered, most_leeway
from fedeffect.messages.cohort.conventions import Clock, Codes, Convention, Leeway, Majority, Prefix, Units
from fedeffect.messages.cohort.description import FEW_VALUES, Description, Kind, level_of
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.study.conditions import Condition, Mask
from fedeffect.study.dates import TEMPORAL
from fedeffect.study.formulas import spelt
from fedeffect.study.model import Question
from fedeffect.study.roles import condition_of, conditions, feeds_a_formula, uses
from fedeffect.study.table import Labels, Values, is_blank

_EXACT = Limits(min_cell=1, rows_per_entry=1.0)
_ADAPTABLE = {"covariate", "modifier", "subgroup"}
"""A miscoded covariate with only these roles can still be adjusted for."""
_MOST_MOVED = 0.03  # of the patients whom a condition selects, who may depend on the units; a judgement


def check(
    question: Question, conventions: Sequence[Convention], sample: PatientSample, limits: Limits
) -> frozenset[str]:
    """Raises NotEstimable, or returns the miscoded covariates with which the site can stay in the study."""

    def read(column: str, numeric: bool) -> Values:
        values = sample.read(column)
        numbers = as_numbers(values) if numeric else None
        return values if numbers is None else numbers

    @cache
    def counted(column: str, numeric: bool) -> tuple[Description, Leeway]:
        (spare,) = leeway(1, limits, "codes", column).tolist()
        return _with_levels(read(column, numeric), spare), Leeway(spare, most_leeway(limits) - spare)

    known = {each.column: each.known for each in conventions if isinstance(each, Codes)}
    miscoded = set()
    for each in conventions:
        column, kind = each.column, sample.table.kinds[each.column]
        roles = {role for role, name in uses(question) if name == column}
        is_plain = not feeds_a_formula(question, column)
        if isinstance(each, Units) and kind not in TEMPORAL:
            own = describe(_blurred(read(column, each.of_text), limits, column), _EXACT)[0]
            events = _event_share(question, sample, limits) if each.events else 0.0
            fault = each.fault(own, events)
            if fault and is_plain and roles <= {"cohort", *_ADAPTABLE}:
                fault = fault if _moves_patients(each, own, question, sample, limits) else None
        elif isinstance(each, Majority):
            fault = each.fault(*counted(column, not each.text), known.get(column, ()))
        elif isinstance(each, Codes | Prefix):
            fault = each.fault(*counted(column, isinstance(each, Codes) and not each.text))
        else:
            fault = each.fault(kind) if isinstance(each, Clock) else None
        if fault and not (is_plain and "covariate" in roles and roles <= _ADAPTABLE):
            raise NotEstimable(fault)
        miscoded |= {column} if fault else set()
    return frozenset(miscoded)


def _with_levels(values: Values, spare: int) -> Description:
    """Every level's count, since one patient could push a level off a shorter list.

    A number has levels if all but `spare` patients share a few values.
    """
    own = describe(values, _EXACT, most_levels=0)[0]
    if isinstance(values, Labels):
        codes, counts = np.unique(values.codes[~is_blank(values)], return_counts=True)
        levels = [values.levels[code] for code in codes]
    elif own.kind == Kind.NUMBER:
        numbers, counts = np.unique(in_order(values), return_counts=True)
        levels = [*map(level_of, numbers)] if np.sort(counts)[:-FEW_VALUES].sum() <= spare else []
    else:
        return own
    return replace(own, levels=dict(zip(levels, counts.tolist(), strict=False)))


def _blurred(values: Values, limits: Limits, column: str) -> Values:
    """The numbers, with a secret few more or fewer at each end, so that no patient decides their units.

    Those that are added have the value at which `rough_spread` brings that end in.
    """
    if isinstance(values, Labels) or not len(ordered := in_order(values)):
        return values
    low, high = (leeway(2, limits, "units", column) - most_leeway(limits) // 2).tolist()
    outer = min(len(ordered) // 20 + 1, len(ordered) - 1)
    added = np.repeat(ordered[[outer, -1 - outer]], [max(-low, 0), max(-high, 0)])
    return np.r_[ordered[max(low, 0) : max(len(ordered) - max(high, 0), 0)], added]


def _holds(condition: Condition, sample: PatientSample, changed: dict[str, Values]) -> Mask:
    columns = {name: sample.read(name) for name in condition.columns()}
    for name, values in columns.items():
        if isinstance(values, np.ndarray) and (temporal := TEMPORAL.get(sample.table.kinds[name])):
            columns[name] = values.view(temporal)
    return condition.evaluate(columns | changed).holds


def _event_share(question: Question, sample: PatientSample, limits: Limits) -> float:
    events = _holds(condition_of(question, question.outcome), sample, {})
    about = "event share", question.outcome, question.derived or {}
    return lowered(int(np.count_nonzero(events)), len(events), limits, *about) / max(len(events), 1)


def _moves_patients(
    units: Units, own: Description, question: Question, sample: PatientSample, limits: Limits
) -> bool:
    """Whether a cohort or a subgroup would have other patients, were the column in the network's units.

    Only a threshold can be tried so, since a conversion is too rough to give an exact value.
    """
    column, values = units.column, as_numbers(sample.read(units.column))
    tests = [test for _, each in conditions(question) for test in each.tests() if test.column == column]
    if values is None or not own.spread or not units.typical.spread:
        return True
    if any(test.operator[0] not in "<>" and test.operator != "blank" for test in tests):
        return True
    gain, shift = units.typical.conversion(own.centre, own.spread)
    for condition in (each for _, each in conditions(question) if column in each.columns()):
        read, meant = (_holds(condition, sample, {column: each}) for each in (values, values * gain + shift))
        moved, selected = int(np.count_nonzero(read != meant)), np.count_nonzero(read | meant)
        about = "moved", spelt(condition), units, question.derived or {}
        if is_enough(moved, limits, *about, least=_MOST_MOVED * selected):
            return True
    return False
