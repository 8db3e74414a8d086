"""A site counts by its share of each figure, and not by its rows."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.combining.totals.judging.judge import judge
from fedeffect.messages.pooled import PooledScore
from tests.worlds.confounding import errors_off
from tests.worlds.wards import BINARY, redrawn, run

STUDY = BINARY | {"covariates": ["age", "inr", "transplant"]}


def hospital(rows, seed, treated=0.5, transplant=0.003, by_inr=0.0, effect=0.0):
    """`inr` sways the treatment. It sways death too if `by_inr` says so, and always the bleed."""
    random = np.random.default_rng(seed)

    def drawn(chances):
        return 1.0 * (random.random(rows) < chances)

    columns = {"age": random.normal(65, 12, rows).round(), "inr": random.normal(0, 1, rows).round(2)}
    columns["transplant"] = drawn(transplant)
    columns["treated"] = drawn(expit(np.log(treated / (1 - treated)) + columns["inr"]))
    risk = expit(by_inr * columns["inr"] + (columns["age"] - 65) / 30 - 1.2)
    columns["died"] = drawn(risk + effect * columns["treated"] * columns["transplant"])
    return columns | {"bleed": drawn(expit(1.5 * columns["inr"] - 1.5))}


def general(rows, count=3, **options):
    return {f"site_{at}": hospital(rows, at, **options) for at in range(count)}


def without(columns, name):
    return {each: values for each, values in columns.items() if each != name}


@pytest.mark.parametrize("estimand", ["ate", "att", "overlap"])
def test_each_sites_share_of_each_figure_is_known_from_its_summary(estimand):
    sites = general(6000, treated=0.1, transplant=0.02) | {"centre": hospital(2000, 9, 0.6, transplant=0.8)}
    sites["site_0"] = without(sites["site_0"], "bleed")
    study = {"subgroups": {"transplant": "transplant"}, "secondary_outcomes": ["bleed"], "estimand": estimand}
    found = run(sites, **STUDY, **study)
    request = PooledScore.read(found.request)
    sizes = judge(request, found.summaries).sizes
    for measure in request.plan.measures():
        true = {}
        for site, columns in sites.items():
            chance = expit(np.log(1.5 if site == "centre" else 1 / 9) + columns["inr"])
            tilt = {"ate": chance * 0 + 1, "att": chance, "overlap": chance * (1 - chance)}
            members = tilt[measure.population_plan.estimand] * (not measure.outcome or "bleed" in columns)
            true[site] = members @ columns["transplant"] ** (measure.population_plan.subgroup is not None)
        share = true["centre"] / sum(true.values())
        assert sizes.share(["centre"], sites, measure) == pytest.approx(share, abs=0.06)


def test_an_absent_site_may_have_most_of_the_treated():
    sites = general(10_000, treated=0.04, transplant=0.2, effect=0.3)
    centre = hospital(3000, 9, treated=0.8, transplant=0.95)
    study = {"modifiers": ["transplant"], "estimand": "att"}
    found = run(sites, {"absent": {"centre": 3000}}, **STUDY, **study).estimate
    everyone = [*sites.values(), centre]
    truth = 0.3 * np.concatenate([each["transplant"][each["treated"] == 1] for each in everyone]).mean()
    assert found.effect.high < truth < found.whole_network.high


def test_a_subgroup_at_a_site_that_lacks_a_confounder_allows_for_that():
    centre = without(hospital(4000, 9, transplant=0.8, by_inr=0.5), "inr")
    sites = general(20_000, by_inr=0.5) | {"centre": centre}
    found = run(sites, **STUDY, subgroups={"transplant": "transplant"}).estimate
    subgroup = found.subgroups["transplant"]
    assert subgroup.rows > 3000 and subgroup.estimate > 0.04 and subgroup.low < 0
    assert found.contrasts[0].difference.low < 0
    assert any("'inr'" in each and "subgroups.transplant" in each for each in found.warnings)


def test_the_treated_at_a_site_that_lacks_a_confounder_are_allowed_for():
    centre = without(hospital(2500, 9, treated=0.7, by_inr=0.25), "inr")
    sites = general(15_000, treated=0.01, by_inr=0.25) | {"centre": centre}
    found = run(sites, **STUDY, estimand="att").estimate
    assert found.sites[0].status == "included" and found.bias_allowance > 0.03


def test_an_outcome_that_only_a_lacking_site_records_allows_for_that():
    sites = {name: without(columns, "bleed") for name, columns in general(8000).items()}
    sites["centre"] = without(hospital(8000, 9), "inr")
    found = run(sites, **STUDY, secondary_outcomes=["bleed"]).estimate
    bleed = found.secondary_outcomes["bleed"].effect
    assert bleed.estimate > 0.1 and errors_off(bleed, 0.0) < 2.3
    assert any("'inr'" in each and "secondary_outcomes.bleed" in each for each in found.warnings)


def test_copies_count_once_in_every_figure_that_rests_on_them():
    sites = {name: without(each, "bleed") for name, each in general(15_000, treated=0.005).items()}
    sites["centre"] = hospital(5000, 9, transplant=0.8)
    study = {"subgroups": {"transplant": "transplant"}, "secondary_outcomes": ["bleed"], "estimand": "att"}

    def widths(held):
        """Over several draws, since an outcome that few record has much noise."""
        found = [run(held, redrawn(draw), **STUDY, **study).estimate for draw in range(4)]
        figures = [
            (each.effect, each.subgroups["transplant"], each.secondary_outcomes["bleed"].effect)
            for each in found
        ]
        return np.mean([[each.high - each.low for each in row] for row in figures], axis=0)

    assert widths(sites | {"again": sites["centre"]}) == pytest.approx(widths(sites), rel=0.15)


def test_a_lone_site_has_no_spread():
    found = run(general(20_000, count=1, treated=0.005), **STUDY).estimate
    assert found.heterogeneity.site_spread is None
    assert not any("effects differ" in each for each in found.warnings)
