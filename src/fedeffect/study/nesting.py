"""When one cohort may take its models from a wider one: if it lies within it, and is cut out by covariates.

The chances of treatment and outcome, given the covariates, are then the same in both, as in a subgroup.
"""

import math
from collections.abc import Iterator

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from fedeffect.study.conditions import All, Condition, conjuncts
from fedeffect.study.derived import Formulas
from fedeffect.study.formulas import names
from fedeffect.study.model import Question, StudyError
from fedeffect.study.roles import condition_of, formulas, without_unused
from fedeffect.study.table import to_precision


def wider(question: Question) -> Question:
    """The same question of the cohort, and at the horizon, for which its shared models are fitted."""
    assert question.fit_cohort is not UNSET
    if question.follow_up and question.fit_horizon is not UNSET:
        follow_up = replace(question.follow_up, horizon=question.fit_horizon)
        question = replace(question, follow_up=follow_up, fit_horizon=UNSET)
    return without_unused(
        replace(question, cohort=question.fit_cohort or None, fit_cohort=UNSET, noise=UNSET)
    )


def check_fit_cohort(question: Question) -> None:
    if (horizon := question.fit_horizon) is not UNSET:
        if question.fit_cohort is UNSET or not question.follow_up:
            raise StudyError("`fit_horizon` needs `fit_cohort` and a [follow_up] section.")
        if not question.follow_up.horizon < horizon < math.inf:
            raise StudyError("`fit_horizon` must be later than `follow_up.horizon`.")
    if question.fit_cohort is UNSET:
        return
    if question.is_omop:
        raise StudyError("`fit_cohort` cannot be used with OMOP tables.")
    if question.proxies:
        raise StudyError("`fit_cohort` cannot be used with [proxies].")
    own = _criteria(question)
    if not all(_follows(criterion, own) for criterion in _criteria(wider(question))):
        raise StudyError("`cohort` must have every criterion of `fit_cohort`, or a stricter one.")
    if unadjusted := cutting_columns(question) - {*question.covariates}:
        raise StudyError(
            f"`cohort` narrows `fit_cohort` by {min(unadjusted)!r}, which is not a covariate, so the wider "
            "cohort's models would not hold for it."
        )


def cutting_columns(question: Question) -> set[str]:
    """The columns by which the cohort is cut out of the wider one.

    A derived column that is not a covariate counts as the columns that it reads.
    """
    shared, derived = _criteria(wider(question)), formulas(question)
    read = (name for each in _criteria(question) if each not in shared for name in each.columns())
    return {found for name in read for found in _down_to(name, question.covariates, derived)}


def _down_to(column: str, covariates: tuple[str, ...], derived: Formulas) -> Iterator[str]:
    if column in covariates or column not in derived:
        yield column
    else:
        for name in names(derived[column]):
            yield from _down_to(name, covariates, derived)


def _criteria(question: Question) -> list[Condition]:
    return list(conjuncts(condition_of(question, question.cohort))) if question.cohort else []


def _follows(criterion: Condition, given: list[Condition]) -> bool:
    """Whether `given` implies the criterion: it is among them, or they narrow its range of one number."""
    if criterion in given:
        return True
    column, *others = criterion.columns()
    alike = All(tuple(each for each in given if each.columns() == (column,)))
    tests = [*criterion.tests(), *alike.tests()]
    numbers = [each for test in tests for each in test.constants]
    is_numeric = all(isinstance(each, float) for each in numbers) and all(t.operator != "flag" for t in tests)
    if others or not alike.operands or not is_numeric:
        return False
    points = to_precision([0.0, *map(float, numbers)]).astype(np.float64)
    values = {column: np.r_[np.nextafter(points, -np.inf), points, np.nextafter(points, np.inf), np.nan]}
    return not (alike.evaluate(values).holds & ~criterion.evaluate(values).holds).any()
