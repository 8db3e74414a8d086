"""A miscoded secondary outcome costs its site a place in that outcome alone."""

import pytest

from fedeffect.cohort.table.absent_columns import WithBlanks
from fedeffect.cohort.table.cache import TableCache
from tests.estimation.pipeline.declaring import declaring, lines_in
from tests.estimation.pipeline.wards import BINARY, entry, known, run, study, tables, wards
from tests.pooled import hospitals

FAULTS = {"reversed": lambda values: 1 - values, "filled with 0": lambda values: 0 * values}
DERIVED = {"secondary_outcomes": ["hurt"], "derived": {"hurt": "sprain = 1 AND risk > -2"}}


def miscoded(fault="reversed"):
    sites = wards(*[3000] * 4)
    for own in sites.values():
        own["sprain"][::2] = 0
        own["time"] = own["until"] = own["days"].clip(1)
    sites["site_0"]["sprain"] = FAULTS[fault](sites["site_0"]["sprain"])
    return sites


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(
    "asked",
    [
        {},
        DERIVED,
        {
            "outcome_type": "survival",
            "follow_up": {"time": "time", "horizon": 10, "times": {"sprain": "until"}},
        },
    ],
    ids=["plain", "derived", "timed"],
)
def test_its_site_stays_in_the_main_outcome_and_is_asked_about_it(fault, asked):
    asked = BINARY | {"secondary_outcomes": ["sprain"]} | asked
    found = run(miscoded(fault), **asked).estimate
    assert entry(found, "site_0").status == "included" and found.rows == pytest.approx(12_000, abs=50)
    ((name, outcome),) = found.secondary_outcomes.items()
    assert [(each.part, each.sites) for each in found.omissions] == [
        (f"secondary_outcomes.{name}", ("site_0",))
    ]
    assert outcome.arms.treated.outcome.high < 0.15
    (warning,) = (each for each in found.warnings if "coded unlike" in each)
    assert not run(miscoded(fault), declaring(*lines_in(warning)), **asked).estimate.omissions


def test_the_site_is_still_refused_if_the_main_outcome_reads_that_column():
    found = run(
        miscoded("filled with 0"), **BINARY | {"outcome": "died = 1 OR sprain = 1"}, **DERIVED
    ).estimate
    assert "'sprain'" in entry(found, "site_0").reason


def test_no_other_study_reuses_what_was_cached_of_its_blanks(tmp_path):
    table, question = tables(miscoded())["site_0"], study(**BINARY, **DERIVED).question()
    cache = TableCache(tmp_path, table.rows)
    whole, blanked = (WithBlanks(table, question, cache, frozenset(each)) for each in ([], ["sprain"]))
    for column in ("sprain", "hurt"):
        assert whole.table_cache.path("flag", column) != blanked.table_cache.path("flag", column)


def test_a_miscoded_secondary_outcome_leaves_its_site_in_the_main_outcome():
    sites = hospitals.hospitals(0, [4000] * 5)
    sites.columns["site_00"]["sprain_in_a_year"] ^= True
    estimate = sites.run(hospitals.BINARY | {"secondary_outcomes": ["sprain_in_a_year"]}).estimate
    site = entry(estimate, "site_00")
    assert site.status == "included", site.reason


@known("R15: Profile describes a secondary amount, so its site is set aside for all outcomes")
def test_a_secondary_amount_in_other_units_leaves_its_site_in_the_main_outcome():
    sites = wards(*[3000] * 4)
    for at, own in enumerate(sites.values()):
        own["cost"] = (20 + own["risk"] + own["sprain"]) * (1 if at else 1000)
    assert entry(run(sites, secondary_outcomes=["cost"]).estimate, "site_0").status == "included"
