"""Honest series that the budget still holds. journal/bugs/miscodings-that-pass.md has the background."""

import pytest
from msgspec.structs import asdict

from fedeffect.study.series import parse_series
from tests.site.access.test_budget import answered


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the cohorts and the outcome are charged to one column"
)
def test_a_series_whose_outcome_reads_a_column_of_its_cohorts_is_not_held():
    study = {
        "treatment": "drug",
        "outcome": "died AND age >= 18",
        "outcome_type": "binary",
        "covariates": ["n"],
    }
    study["subgroups"] = {"old": "age >= 60"}
    variants = {str(k): {"restrict": f"n <> {17 if k % 2 else -1} AND age < {100 + k}"} for k in range(29)}
    members = [asdict(member.study.question()) for member in parse_series(study | {"variants": variants})]
    assert answered(members) == len(members)
