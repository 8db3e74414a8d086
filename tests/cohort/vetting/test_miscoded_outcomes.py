"""A miscoded secondary outcome costs its site a place in that outcome alone."""

import pytest

from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.table.absent_columns import WithBlanks
from fedeffect.cohort.table.cache import TableCache
from fedeffect.messages.request import Header, header_of
from fedeffect.messages.sections import essence
from tests.worlds import hospitals
from tests.worlds.declaring import declaring, lines_in
from tests.worlds.wards import BINARY, EXACT, entry, run, study, tables, wards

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
    cache = TableCache(WorkStore(tmp_path), table.rows)
    whole, blanked = (WithBlanks(table, question, cache, frozenset(each)) for each in ([], ["sprain"]))
    for column in ("sprain", "hurt"):
        assert whole.table_cache.path("flag", column) != blanked.table_cache.path("flag", column)


def test_a_miscoded_secondary_outcome_leaves_its_site_in_the_main_outcome():
    sites = hospitals.hospitals(0, [4000] * 5)
    sites.columns["site_00"]["sprain_in_a_year"] ^= True
    estimate = sites.run(hospitals.BINARY | {"secondary_outcomes": ["sprain_in_a_year"]}).estimate
    site = entry(estimate, "site_00")
    assert site.status == "included", site.reason


def with_costs(factor, odd):
    sites = wards(6000, 3000, 3000, 3000)
    for name, own in sites.items():
        own["cost"] = (20 + own["risk"] + own["sprain"] + own["treated"]) * (factor if name == odd else 1)
    return sites


@pytest.mark.parametrize("factor", [1000, 0.001])
@pytest.mark.parametrize(("odd", "late"), [("site_0", []), ("site_1", []), ("site_0", ["site_0"])])
@pytest.mark.parametrize("outcome", ["cost", "taxed"])
def test_a_secondary_amount_in_other_units_leaves_its_site_in_the_main_outcome(factor, odd, late, outcome):
    sites = with_costs(factor, odd)
    asked = {"secondary_outcomes": [outcome]} | (
        {"derived": {"taxed": "cost + 1"}} if outcome == "taxed" else {}
    )
    found = run(sites, EXACT | {"late": late}, **asked).estimate
    assert entry(found, odd).status == "included"
    assert [(each.part, each.sites) for each in found.omissions] == [
        (f"secondary_outcomes.{outcome}", (odd,))
    ]
    assert any("coded unlike" in each and odd in each for each in found.warnings)
    del sites[odd]["cost"]
    cost, without = (
        each.secondary_outcomes[outcome].effect
        for each in (found, run(sites, EXACT | {"late": late}, **asked).estimate)
    )
    assert cost.estimate == pytest.approx(1, abs=0.04)
    assert (cost.low, cost.high) == pytest.approx((without.low, without.high), abs=0.002)


def test_a_kept_profile_is_not_reused_once_the_others_units_would_blank_an_amount():
    def key(*conventions):
        return essence(
            Header("profile", study(secondary_outcomes=["cost"]).question(), conventions).request()
        )

    usual = header_of(run(with_costs(1, None), secondary_outcomes=["cost"]).request).conventions
    assert key(*usual) != key() == key(*(each for each in usual if each.column != "cost"))
