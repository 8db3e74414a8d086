"""A modifier's levels are summed over, so another study must not come within a few patients of one."""

import numpy as np
import pytest

from fedeffect.estimation.disclosure import modifier_name
from fedeffect.estimation.protocol import Limits
from tests.estimation.pipeline.test_disclosure import levelled, sums_of
from tests.estimation.pipeline.wards import run
from tests.site.test_padding import Site, hospital

KINDS = ["flag", "code", "ward", "lab"]


def with_modifiers():
    """Each modifier sets apart the patients under 900. Three patients have a ward to themselves."""
    columns = hospital()
    n = columns["n"]
    wards = np.select([n < 900, n < 1500, n < 3997], ["a", "b", "c"], "d").astype(object)
    lab = np.where(n < 900, np.nan, np.random.default_rng(0).normal(size=len(n)))
    return columns | {"flag": (n < 900) * 1.0, "code": 2.0 - (n < 900), "ward": wards, "lab": lab}


def modified_by(*columns):
    return {"covariates": columns, "modifiers": columns}


def analyse(column, limits=None, **changes):
    changes |= {"treatment": "drug", "outcome": "cost", "covariates": [column]}
    return run({"site_0": with_modifiers()}, {"limits": limits}, **changes)


def test_unchecked_a_level_and_a_subgroup_would_show_one_patients_outcome():
    level = analyse("flag", modifiers=["flag"]).summaries["site_0"].arrays["vectors"][1, 1]
    other = analyse("flag", subgroups={"one more": "n <= 900"})
    columns, score = with_modifiers(), other.summaries["site_0"].arrays["vectors"][1, 1] - level
    cost, usual = columns["cost"], columns["cost"][columns["drug"] == 1].mean()
    scale = sums_of(other).everyone.estimate * len(cost) / other.summaries["site_0"].arrays["vectors"][1, 0]
    assert usual + score * scale / 2 == pytest.approx(cost[900], rel=0.05)


@pytest.mark.parametrize("column", KINDS)
def test_a_group_near_an_earlier_level_is_not_released(column):
    site = Site(with_modifiers())
    assert site.release(**modified_by(column)) == set()
    assert site.release(subgroups={"near": "n <= 900", "same": "n < 900"}) == {"near"}
    site.refusal(cohort="n <= 900")


@pytest.mark.parametrize("column", KINDS)
def test_a_modifier_with_a_level_near_an_earlier_group_is_in_no_sum(column):
    site = Site(with_modifiers())
    site.release(cohort="n <= 900")
    withheld = site.release(**modified_by(column, "other_drug"))
    assert withheld == {modifier_name(column)}
    assert sums_of(analyse(column, modifiers=[column])).basis.gram[1:, 1:].any()
    finished = analyse(column, Limits(withheld_subgroups=withheld), modifiers=[column])
    assert levelled(finished)
    assert np.linalg.matrix_rank(sums_of(finished).basis.gram) == 1


def test_modifiers_that_agree_with_subgroups_and_cohorts_cost_nothing():
    site = Site(with_modifiers())
    for cohort in (None, "ward <> 'a'", "flag = 1", "n > 400"):
        assert (
            site.release(cohort=cohort, subgroups={"b": "ward = 'b'"}, **modified_by("flag", "lab")) == set()
        )
    assert site.release(**modified_by(*KINDS)) == set()
