"""Each point of a modifier's curve, and each profile, is for the patients whom it names."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.combining.combine import effects_or_causes
from fedeffect.combining.estimate.types import Omission
from fedeffect.study.memory import MemoryTable
from tests.worlds.declaring import declaring
from tests.worlds.wards import EXACT, covers, redrawn, run


def network(sizes, draw, effect, seed=7):
    """`draw` gives a site's further columns, and `effect` each patient's from them."""

    def hospital(at, rows):
        random = np.random.default_rng([seed, at])
        age, error = random.normal(size=(2, rows))
        columns = {"age": age} | draw(random, rows, at)
        treated = 1.0 * (random.random(rows) < expit(0.5 * age))
        return columns | {"treated": treated, "days": age + effect(columns) * treated + error}

    return {f"site_{at}": hospital(at, rows) for at, rows in enumerate(sizes)}


def kinds(*shares):
    names = np.array([f"k{at:02}" for at in range(len(shares))], object)
    return lambda random, rows, at: {"kind": random.choice(names, rows, p=np.array(shares) / sum(shares))}


def by_kind(sites, **changes):
    return run(sites, **{"covariates": ["age", "kind"], "modifiers": ["kind"]} | changes)


def curve(finished, name="kind"):
    return {point.value: point.effect for point in finished.estimate.modifiers[name]}


def predicted(finished, **columns):
    values = {k: np.array(v, object if isinstance(v[0], str) else float) for k, v in columns.items()}
    table = MemoryTable.of(values | {"place": np.arange(len(values["kind"]))})
    found = finished.predict(table)
    return [found[at] for at in np.argsort(table.read("place", 0, table.rows))]


def is_near(found, truth, width):
    """Within three standard errors, in an interval that is no wider than `width`."""
    return abs(found.estimate - truth) < 0.75 * (found.high - found.low) < 0.75 * width


@pytest.mark.parametrize("modifiers", [["kind"], ["kind", "age"]], ids=["alone", "with a number"])
def test_levels_beyond_the_twelfth_do_not_count_as_the_commonest(modifiers):
    sites = network([40_000], kinds(3, *[1] * 19), lambda c: 1.0 * (c["kind"] != "k00"))
    finished = by_kind(sites, modifiers=modifiers)
    assert is_near(curve(finished)["k00"], 0, 0.3)
    assert is_near(predicted(finished, kind=["k00"], age=[0])[0], 0, 0.4)


def test_levels_that_small_sites_withhold_do_not_count_as_the_commonest():
    sites = network([3000] + [250] * 20, kinds(70, *[3] * 10), lambda c: 1.0 * (c["kind"] != "k00"))
    assert is_near(curve(by_kind(sites))["k00"], 0, 0.3)


def test_the_few_whom_each_small_site_hides_are_allowed_for():
    def flag(random, rows, at):
        return {"kind": 1.0 * (random.random(rows) < 0.03)}

    found = curve(by_kind(network([3000] + [250] * 40, flag, lambda c: 6 * c["kind"])))["0"]
    assert found.low < 0 < found.high < found.low + 0.6


def test_a_site_that_does_not_record_a_flag_is_not_counted_as_without_it():
    sites = network(
        [8000] * 4, lambda r, rows, at: {"kind": 1.0 * (r.random(rows) < 0.4)}, lambda c: c["kind"]
    )
    sites["site_0"]["kind"] *= 0
    finished = by_kind(sites)
    assert is_near(curve(finished)["0"], 0, 0.15) and is_near(predicted(finished, kind=[0])[0], 0, 0.15)


@pytest.mark.parametrize("gone", ["k00", "k02"])
def test_a_level_that_the_cohort_lacks_has_no_effect(gone):
    sites = network([6000] * 3, kinds(3, 2.5, 2.4, 2), lambda c: 2.0 * (c["kind"] == gone))
    for site in sites.values():
        site["elsewhere"] = 1.0 * (site["kind"] == gone)
    finished = by_kind(sites, cohort="elsewhere = 0")
    assert curve(finished).keys() == {"k00", "k01", "k02", "k03"} - {gone}
    absent, present = predicted(finished, kind=[gone, "k01"])
    assert absent is None and is_near(present, 0, 0.3)


@pytest.mark.parametrize("rows", [3000, 25_000])
def test_a_number_with_few_values_need_not_act_in_a_line(rows):
    sites = network(
        [rows] * 2, lambda r, n, at: {"kind": 1.0 * r.integers(1, 5, n)}, lambda c: np.isin(c["kind"], (2, 3))
    )
    finished = by_kind(sites)
    assert finished.estimate.heterogeneity.p_value < 1e-9
    assert [each.estimate for each in curve(finished).values()] == pytest.approx([0, 1, 1, 0], abs=0.2)


def test_a_curve_over_a_few_weeks_has_its_points_within_them():
    sites = network([3000] * 2, lambda r, n, at: {"kind": 18_331.0 + r.integers(0, 50, n)}, lambda c: 1.0)
    days = [*curve(by_kind(sites))]
    assert len(days) >= 7 and min(days) >= 18_331 and max(days) <= 18_380


def test_a_profile_needs_a_known_value_in_a_subgroups_column():
    sites = network([3000] * 2, kinds(1, 1), lambda c: 1.0 * (c["kind"] == "k01"))
    finished = run(sites, covariates=["age"], modifiers=["age"], subgroups={"one": "kind = 'k01'"})
    inside, outside, *unseen = predicted(finished, age=[0] * 4, kind=["k01", "k00", "K.01", None])
    assert is_near(inside, 1, 0.5) and is_near(outside, 0, 0.5) and unseen == [None, None]


def test_a_curve_is_for_the_small_sites_patients_too():
    def flag(random, rows, at):
        return {"kind": 1.0 * (random.random(rows) < (0.1 if at else 0.9))}

    sites = network([100_000] + [3000] * 30, flag, lambda c: c["kind"])
    finished = by_kind(sites, modifiers=["age", "kind"])
    middle = sorted(each.estimate for each in curve(finished, "age").values())[4]
    assert middle == pytest.approx(finished.estimate.effect.estimate, abs=0.02)


def test_a_small_studys_profiles_at_a_site_average_to_that_sites_effect():
    sites = network([400] * 3, lambda r, n, at: {"site": np.full(n, at)}, lambda c: 1.0 + (c["site"] == 0))
    finished = run(sites, covariates=["age"], modifiers=["age"])
    found = finished.predict(MemoryTable.of({"age": sites["site_0"]["age"]}), "site_0")
    mean = np.mean([each.estimate for each in found if each])
    assert mean == pytest.approx(finished.estimate.sites[0].effect.estimate, abs=0.05)


def with_a_hidden_level(usual):
    def flag(random, rows, at):
        return {"kind": 1.0 * ((np.arange(rows) < 8) != usual)}

    return network([200] * 30, flag, lambda c: 6 * (c["kind"] != usual))


@pytest.mark.parametrize("usual", [0, 1])
def test_a_level_that_every_site_hides_is_allowed_for_in_the_other(usual):
    sites = with_a_hidden_level(usual)
    finished = by_kind(sites, modifiers=["kind", "age"])
    assert covers(curve(finished)[str(usual)], 0)
    assert covers(predicted(finished, kind=[usual], age=[0])[0], 0)
    exact = by_kind(sites, options=EXACT, modifiers=["kind", "age"])  # a draw of noise can widen any curve
    assert min(each.high - each.low for each in curve(exact, "age").values()) < 0.35


def test_a_level_that_every_site_hides_leaves_another_curve_narrow():
    for usual in (0, 1):
        sites = with_a_hidden_level(usual)
        noisy = [by_kind(sites, options=redrawn(draw), modifiers=["kind", "age"]) for draw in range(5)]
        widths = [min(each.high - each.low for each in curve(one, "age").values()) for one in noisy]
        assert max(widths[0], np.median(widths)) < 0.45


def test_an_effect_that_needs_two_flags_is_given_to_the_patients_with_both():
    def flags(random, rows, at):
        return dict(zip(("kind", "other"), 1.0 * (random.random((2, rows)) < 0.2), strict=True))

    sites = network([1500] * 8, flags, lambda c: c["kind"] * c["other"])
    finished = by_kind(sites, covariates=["age", "kind", "other"], modifiers=["kind", "other"])
    found = predicted(finished, kind=[0, 0, 1, 1], other=[0, 1, 0, 1])
    assert [each.estimate for each in found] == pytest.approx([0, 0, 0, 1], abs=0.25)


def test_a_site_whose_modifier_is_on_another_scale_does_not_shift_the_curve():
    def troponin(random, rows, at):
        return {"kind": random.lognormal(2 + 3 * (at == 2), 1.5, rows)}

    finished = by_kind(network([4000] * 6, troponin, lambda c: np.log(c["kind"]) / 2 - 1))
    assert {site.status for site in finished.estimate.sites} == {"included"}
    assert all(covers(effect, np.log(value) / 2 - 1) for value, effect in curve(finished).items())
    assert Omission("modifiers.kind", ("site_2",)) in finished.estimate.omissions
    assert finished.predict(MemoryTable.of({"kind": np.array([150.0])}), "site_2") == [None]


def test_products_of_levels_leave_room_for_age_by_each_level():
    def levels(random, rows, at):
        shares = {"payer": (4, 3, 2, 1), "kind": (8, 5, 3, 2, 2), "sex": (1, 1)}
        return {name: kinds(*each)(random, rows, at)["kind"] for name, each in shares.items()}

    names = ["payer", "kind", "sex", "age"]
    sites = network([10_000] * 8, levels, lambda c: c["age"] * (c["kind"] == "k02"))
    finished = run(sites, covariates=names, modifiers=names)
    found = predicted(finished, payer=["k00"] * 2, kind=["k02"] * 2, sex=["k00"] * 2, age=[-1.5, 1.5])
    assert [each.estimate for each in found] == pytest.approx([-1.5, 1.5], abs=0.5)


def test_a_site_that_numbers_a_flag_from_one_is_left_out_of_its_curve():
    sites = network(
        [8000] * 4, lambda r, rows, at: {"kind": 1.0 * (r.random(rows) < 0.4)}, lambda c: 2 * c["kind"]
    )
    sites["site_0"]["kind"] += 1
    finished = by_kind(sites)
    assert is_near(curve(finished)["0"], 0, 0.4) and is_near(curve(finished)["1"], 2, 0.4)
    assert {each.part: each.sites for each in finished.estimate.omissions}["modifiers.kind"] == ("site_0",)


@pytest.mark.parametrize("levels", [(0.0, 1.0), ("north", "south", "west")], ids=["flag", "category"])
def test_a_hospitals_own_trait_leaves_out_no_site_that_its_curve_rests_on(levels):
    def trait(random, rows, at):
        return {"kind": np.full(rows, levels[at % len(levels)], object if len(levels) > 2 else float)}

    finished = by_kind(network([2000] * 6, trait, lambda c: 1.0 * (c["kind"] == levels[1])))
    assert sorted(each.estimate for each in curve(finished).values())[-2:] == pytest.approx([0, 1], abs=0.3)
    assert "modifiers.kind" not in {each.part for each in finished.estimate.omissions}


def test_a_rare_pair_of_flags_is_covered_at_small_sites():
    def flags(random, rows, at):
        return {"kind": 1.0 * (np.arange(rows) < 60), "other": 1.0 * (np.arange(rows) % 6 == 0)}

    sites = network([300] * 20, flags, lambda c: c["kind"] * c["other"])
    finished = by_kind(sites, covariates=["age", "kind", "other"], modifiers=["kind", "other"])
    assert covers(predicted(finished, kind=[1], other=[1])[0], 1)


def both_flags_among_many_modifiers(draw):
    def levels(random, rows, at):
        random.random(draw * rows)
        flags = dict(zip(("kind", "other"), 1.0 * (random.random((2, rows)) < 0.2), strict=True))
        return flags | {
            name: kinds(*[1] * 7)(random, rows, at)["kind"] for name in ("payer", "ward", "region")
        }

    names = ["age", "payer", "ward", "region", "kind", "other"]
    sites = network([10_000] * 4, levels, lambda c: c["kind"] * c["other"])
    usual = {"age": [0], "payer": ["k00"], "ward": ["k00"], "region": ["k00"]}
    return predicted(run(sites, covariates=names, modifiers=names), kind=[1], other=[1], **usual)[0]


def test_a_pair_of_flags_is_mostly_covered_among_many_modifiers():
    """Intervals of 95% miss over two of twenty one time in thirteen."""
    found = [both_flags_among_many_modifiers(draw) for draw in range(20)]
    assert sum(covers(each, 1) for each in found) >= 18
    assert np.median([each.high - each.low for each in found]) < 2


def test_a_flag_within_another_needs_no_allowance_for_their_product():
    def flags(random, rows, at):
        return {"kind": 1.0 * ((draw := random.random(rows)) < 0.3), "other": 1.0 * (draw < 0.1)}

    sites = network([5000] * 4, flags, lambda c: c["kind"] + c["other"])
    finished = by_kind(sites, covariates=["age", "kind", "other"], modifiers=["kind", "other"])
    (found,) = predicted(finished, kind=[1], other=[1])
    assert is_near(found, 2, 0.6)


def test_a_site_that_numbers_classes_lower_is_left_out_though_the_first_class_is_absent():
    def classes(random, rows, at):
        return {"kind": (random.integers(2, 5, rows) - (at == 0)).astype(str).astype(object)}

    finished = by_kind(network([6000] * 4, classes, lambda c: 0))
    assert Omission("modifiers.kind", ("site_0",)) in finished.estimate.omissions


def with_areas(spelt, *lines):
    def areas(random, rows, at):
        names = np.array([spelt(n, at) for n in range(5)], object)
        return {"kind": random.choice(names, rows), "diabetes": 1.0 * (random.random(rows) < 0.3)}

    names = ["kind", "diabetes"]
    sites = network([8000] * 3, areas, lambda c: 2 * c["diabetes"])
    return run(sites, declaring(*lines), covariates=names, modifiers=names)


def own_wards(n, at):
    return str(1 + n + 10 * at * (n > 1) + 50 * (n > 1))


@pytest.mark.parametrize(
    "spelt",
    [
        pytest.param(lambda n, at: f"{3 * at + n + 21:03}", id="021"),
        pytest.param(lambda n, at: f"{(3 * at + n + 21) * (n > 0):03}", id="000"),
        pytest.param(lambda n, at: str(3 * at + n + 1001), id="1001"),
    ],
)
def test_areas_in_digits_that_differ_by_hospital_leave_the_other_curves(spelt):
    found = curve(with_areas(spelt), "diabetes")
    assert found["1"].estimate - found["0"].estimate == pytest.approx(2, abs=0.2)


def test_wards_that_are_numbered_from_one_leave_the_other_curves_once_they_are_declared_as_codes():
    found = curve(with_areas(own_wards, 'columns.kind.type = "code"'), "diabetes")
    assert found["1"].estimate - found["0"].estimate == pytest.approx(2, abs=0.2)


def test_predict_names_the_column_that_no_site_has_on_the_networks_scale():
    finished, profile = with_areas(own_wards), {"kind": ["1"], "diabetes": np.ones(1)}
    (cause,) = effects_or_causes(
        finished.request, finished.summaries, MemoryTable.of(profile), None, finished.opening
    )
    assert "Column 'kind' is not on one scale" in cause


def test_the_range_of_years_that_a_study_saw_is_given_in_years():
    finished = by_kind(
        network([3000] * 2, lambda r, rows, at: {"kind": r.uniform(2000, 2020, rows)}, lambda c: 0)
    )
    profile = MemoryTable.of({"kind": np.array([2200.0])})
    (cause,) = effects_or_causes(finished.request, finished.summaries, profile, None, finished.opening)
    assert "about 2000 to 2020" in cause
