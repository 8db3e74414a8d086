"""Rows that share a `cluster` are not independent. The outside case is treatment_set_by_practice."""

import numpy as np
import pytest

from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from tests.worlds.hospitals import Hospitals, width

STUDY = {"treatment": "treated", "outcome": "died", "outcome_type": "binary", "covariates": ["age"]}


def practices(seed, sites, each, rows, treated_share=0.5, unevenness=0.0, by_practice=True):
    """The drug does nothing. Each practice has its own risk, and its own small effect if it gives both."""
    random, tables = np.random.default_rng(seed), {}
    is_treating = random.permutation(sites * each).reshape(sites, each) < treated_share * sites * each
    for site in range(sites):
        sizes = random.lognormal(0, unevenness, each)
        practice = random.choice(each, rows, p=sizes / sizes.sum())
        age = random.normal(size=rows)
        treated = is_treating[site][practice] if by_practice else random.random(rows) < 0.5
        own = random.uniform(-0.15, 0.15, (2, each))
        risk = 0.3 + own[treated * int(not by_practice), practice] + 0.1 * np.tanh(age)
        columns = {"age": age, "treated": 1.0 * treated, "died": 1.0 * (random.random(rows) < risk)}
        tables[f"site_{site}"] = columns | {"practice": practice * 1.0}
    return tables


def estimate(sites, limits=None, **changes):
    tables = {name: MemoryTable.of(columns) for name, columns in sites.items()}
    return run_study(parse_study(STUDY | changes), tables, limits=limits).estimate


def test_the_standard_error_is_that_of_the_practices_means():
    sites = practices(0, 3, 20, 4000)
    means = {0: [], 1: []}
    for columns in sites.values():
        for practice in range(20):
            own = columns["practice"] == practice
            means[columns["treated"][own][0]].append(columns["died"][own].mean())
    expected = np.sqrt(sum(np.var(each, ddof=1) / len(each) for each in means.values()))
    assert estimate(sites, cluster="practice").standard_error == pytest.approx(expected, rel=0.2)
    assert estimate(sites, estimand="ate").standard_error < expected / 2


def test_intervals_cover_with_few_practices_at_each_site():
    found = [estimate(practices(seed, 4, 4, 800), cluster="practice").effect for seed in range(20)]
    assert sum(each.low < 0 < each.high for each in found) >= 17
    assert np.median([each.high - each.low for each in found]) < 0.35


def test_text_and_numbers_name_the_same_clusters():
    sites = practices(1, 2, 15, 3000)
    named = {
        site: columns | {"practice": [f"p{each:.0f}" for each in columns["practice"]]}
        for site, columns in sites.items()
    }
    exact = Limits(mu=np.inf)
    first, second = (estimate(each, exact, cluster="practice").standard_error for each in (sites, named))
    assert first == pytest.approx(second, rel=0.01)


def test_a_patients_rows_in_different_clusters_are_not_independent_either():
    (columns,) = practices(2, 1, 1, 3000, by_practice=False).values()
    copies = {name: np.tile(values, 4) for name, values in columns.items()}
    copies["patient_id"] = np.tile(np.arange(3000), 4)
    copies["practice"] = np.random.default_rng(0).integers(0, 2000, 12_000) * 1.0
    once = estimate({"site": columns}, estimand="ate").standard_error
    assert estimate({"site": copies}, cluster="practice").standard_error == pytest.approx(once, rel=0.25)


def test_an_arm_of_one_cluster_is_refused():
    with pytest.raises(StudyError, match="too few clusters of 'practice'"):
        estimate(practices(3, 2, 5, 2000, treated_share=0.1), cluster="practice")


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"cluster": "patient_id"}, "always taken together"),
        ({"cluster": ""}, "must name a column"),
        ({"cluster": "x", "derived": {"x": "age > 3"}}, "is derived"),
        ({"cluster": "practice", "proxies": {"treatment": ["z"], "outcome": ["w"]}}, "proxies"),
    ],
)
def test_a_cluster_that_cannot_be_used_is_refused(changes, cause):
    with pytest.raises(StudyError, match=cause):
        parse_study(STUDY | changes)


def homes_that_differ_in_mortality(seed, spread, deaths=0.4, by_home=True):
    rng, rows = np.random.default_rng(seed), 12_000
    home = np.arange(rows) % 100
    fracture = rng.exponential(3000, rows)
    death = rng.exponential(365 / deaths / rng.lognormal(0, spread, 100)[home])
    treated = (rng.random(rows) < 0.5)[home if by_home else slice(None)]
    columns = {"age": rng.normal(80, 6, rows), "home": home, "treated": treated, "died": death < fracture}
    columns |= {"fracture": fracture < death, "days": np.minimum(fracture, death)}
    study = {"treatment": "treated", "outcome": "fracture", "outcome_type": "survival", "covariates": ["age"]}
    study |= {"cluster": "home", "follow_up": {"time": "days", "horizon": 365, "competing": "died"}}
    days = np.minimum(columns["days"], 365)
    control, on_drug = ((days - days[arm].mean()) * arm / arm.sum() for arm in (~treated, treated))
    pooled = 3.92 * np.linalg.norm(np.bincount(home, on_drug - control))
    return width(Hospitals({"only": columns}).run(study).estimate.survival.restricted_mean) / pooled


@pytest.mark.parametrize(("spread", "draws"), [(0.0, 60), (0.5, 4)])
def test_deaths_that_go_together_in_a_cluster_widen_the_restricted_mean(spread, draws):
    """The case clustered_deaths_count_as_independent. Widths are over those from the pooled rows."""
    assert 0.85 < np.mean([homes_that_differ_in_mortality(seed, spread) for seed in range(draws)]) < 1.5
