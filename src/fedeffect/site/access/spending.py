"""The entries of a site's record of spending, as text. Those of every release stay readable."""

from functools import lru_cache
from typing import Any

import msgspec
from msgspec.structs import replace

from fedeffect.disclosure.cost import Cost
from fedeffect.exact.message import canonical_json
from fedeffect.site.access.groups import Asked, Counts, Sums
from fedeffect.study.model import Question


def written(asked: Asked) -> str:
    return canonical_json(asked).decode()


@lru_cache(maxsize=512)
def read(text: str, spent: float) -> Asked:
    """Up to release 0.4.0 an entry's cost was not in its text, but in `spent`."""
    plain = msgspec.json.decode(text)
    if "cost" in plain:  # up to 0.5.0, a competing event cost what the outcome did
        if "competing" not in (cost := plain["cost"]):
            cost |= {"competing": cost.get("outcome", 0.0), "subgroup_competing": cost.get("subgroup", 0.0)}
        return msgspec.convert(plain, Sums)
    if "each" in plain:
        return msgspec.convert(plain, Counts)
    if "question" in plain:
        return _earlier_counts(plain, spent)
    return _earlier_study(msgspec.convert(plain, Question), spent)


def _earlier_study(question: Question, spent: float) -> Sums:
    """Its summary divided the cost in these shares."""
    subgroup = 0.255 / max(len(question.subgroups), 1)
    shares = Cost(
        outcome=1.0,
        subgroup=subgroup,
        other_outcome=1.0,
        member=0.64,
        side=2 * subgroup,
        covariate=min(0.12, 0.7 / max(len(question.covariates), 1)),
        criterion=0.02,
        competing=1.0,
    )
    return Sums(question, shares * spent)


def _earlier_counts(plain: dict[str, Any], spent: float) -> Asked:
    question = msgspec.convert(plain["question"], Question)
    if described := tuple(plain.get("described", ())):
        return Sums(replace(question, covariates=described), Cost(covariate=spent))
    conditions = [*plain["conditions"]]
    for subgroup, is_treated, is_inside in plain.get("cells", ()):
        sides = (question.cohort, True), (question.treatment, is_treated), (subgroup, is_inside)
        terms = (f"({text})" if holds else f"NOT ({text})" for text, holds in sides if text)
        conditions.append(" AND ".join(terms))
    return Counts(question, tuple(conditions), tuple(plain["columns"]), spent)
