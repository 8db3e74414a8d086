"""What a summary may hold: a fixed size, and no sum over a few patients, even by subtraction."""

import itertools

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedeffect import estimation
from fedeffect.estimation.cohort.profile import read_profile
from fedeffect.estimation.disclosure import FlagSpan
from fedeffect.estimation.protocol import BadSummary, Limits, Workspace
from fedeffect.estimation.request import ScoreRequest
from fedeffect.estimation.score import isolation, survey
from fedeffect.estimation.score.reading import read_summary
from fedeffect.exact.message import Message
from fedeffect.study.memory import MemoryTable
from tests.estimation.pipeline.wards import BINARY, rows_of, run, study, ward, wards


def sums_of(finished, site="site_0"):
    return read_summary(ScoreRequest.read(finished.request), finished.summaries[site])


def with_groups(**groups):
    """One site of 2,000 with alternating arms, and a subgroup for each set of rows."""
    sites = wards(2000)
    sites["site_0"]["treated"] = np.arange(2000) % 2
    sites["site_0"] |= {name: np.isin(np.arange(2000), rows) * 1.0 for name, rows in groups.items()}
    return sites, {name: name for name in groups}


def released(**groups):
    sites, subgroups = with_groups(**groups)
    return {name for name, effect in sums_of(run(sites, subgroups=subgroups)).subgroups.items() if effect}


@pytest.mark.parametrize(
    ("groups", "expected"),
    [
        ({"a": range(22), "b": range(100, 121)}, {"a"}),
        ({"a": range(1978), "b": range(3, 2000)}, {"a"}),
        ({"a": range(500), "b": range(503)}, {"a"}),
        ({"a": range(500), "b": range(500, 1000), "c": range(1001)}, {"a", "b"}),
        ({"a": range(500), "b": range(500, 1997)}, {"a"}),
        ({"a": range(500), "b": range(500, 2000), "c": range(500)}, {"a", "b", "c"}),
        ({"a": range(500), "b": range(497, 1000), "c": range(0)}, {"a", "b", "c"}),
        ({"a": range(0, 500, 2)}, set()),
    ],
    ids=[
        "ten in an arm",
        "few left out",
        "nested",
        "union",
        "remainder",
        "partition",
        "small overlap",
        "one arm",
    ],
)
def test_a_subgroup_is_withheld_only_if_it_would_single_out_a_few_patients(groups, expected):
    assert released(**groups) == expected


def test_flags_that_differ_only_beyond_the_gathered_atoms_are_still_told_apart(monkeypatch):
    monkeypatch.setattr(survey, "_ROWS", 300)
    monkeypatch.setattr(survey, "_MOST_ATOMS", 1)
    for extra in range(1000, 1004):
        assert released(a=range(1000), b=[*range(1000), extra], c=range(1000, 2000)) == {"a", "c"}


def test_subgroups_that_differ_only_in_a_few_patients_with_no_outcome_are_not_both_released():
    sites, subgroups = with_groups(a=range(500), b=range(503))
    sites["site_0"]["days"][500:520] = np.nan
    assert sums_of(run(sites, subgroups=subgroups)).subgroups["b"] is None


@settings(max_examples=200, deadline=None)
@given(st.lists(st.sampled_from([0, 0, 1, 2, 5, 10, 11, 40, 10**7]), min_size=8, max_size=8))
def test_no_combination_of_accepted_flags_isolates_a_few_patients(sizes):
    atoms = np.flatnonzero(sizes)
    patients = np.array(sizes)[atoms]
    if patients.sum() < 11:
        return
    span, accepted = FlagSpan(patients, Limits()), [np.ones(len(atoms))]
    for bit in (1, 2, 4, 3):
        flag = atoms & bit == bit
        if (axes := span.extended(flag)) is not None:
            span.accept(axes)
            accepted.append(flag)
    flags = np.array(accepted, float)
    for chosen in map(np.array, itertools.product([False, True], repeat=len(atoms))):
        if 0 < patients[chosen].sum() < 11:
            assert np.linalg.matrix_rank(flags[:, ~chosen]) == np.linalg.matrix_rank(flags)


def test_the_gram_matrix_shows_no_small_overlap_rare_level_or_rare_value():
    sites, subgroups = with_groups(a=range(500), b=range(497, 1000))
    sites["site_1"] = ward(2000, 1) | {
        "a": np.zeros(2000),
        "b": np.zeros(2000),
        "visits": np.arange(2000) % 4,
    }
    sites["site_0"]["visits"] = np.where(np.arange(2000) < 3, 3, 1)
    sites["site_0"]["payer"][:] = np.where(np.arange(2000) < 4, "c", "a")
    names = ["payer", "visits"]
    finished = run(sites, subgroups=subgroups, covariates=names, modifiers=names)
    basis, sums = ScoreRequest.read(finished.request).basis, sums_of(finished)
    assert {basis.names[column] for column in sums.basis.levelled} == {"b", "payer = c", "visits"}
    assert np.linalg.matrix_rank(sums.basis.gram) == 2
    assert sums.subgroups["b"].rows == 503


def levelled(finished, site="site_0"):
    names = ScoreRequest.read(finished.request).basis.names
    return {names[column] for column in sums_of(finished, site).basis.levelled}


def with_a_few_odd_patients(kind, rows, few):
    """Two sites, a study's changes, and the number that could isolate `few` treated patients of the first."""
    sites, random = wards(rows, 4000), np.random.default_rng(1)
    for columns in sites.values():
        size = len(columns["age"])
        columns["x"] = random.normal(size=size) if kind == "cosines" else random.integers(1, 4, size) * 1.0
        columns["marked"] = random.integers(0, 2, size) * 1.0
    here, subgroups, modifiers = sites["site_0"], {}, ["x"]
    odd = np.isin(np.arange(rows), np.flatnonzero(here["treated"] * (1 - here["diabetes"]))[:few])
    usual = here["marked"] + 1
    if kind in ("subgroup", "beside others"):
        here["x"], subgroups = np.where(odd, 5, usual), {"two": "x >= 2"}
        modifiers += ["age", "lab", "diabetes"] * (kind == "beside others")
    elif kind == "no rare value":
        here["x"], subgroups = np.where(odd, 3 - usual, usual), {"marked": "marked = 1"}
    elif kind in ("square", "cosines"):
        here["x"] = np.where(odd, 0 if kind == "cosines" else 5, usual)
    elif kind == "nearly constant":
        here["x"] = np.where(odd, 4.0, 5.0)
    elif kind == "product":
        here["x"], modifiers = here["x"] * (here["diabetes"] + odd), ["x", "diabetes"]
    return sites, {"covariates": modifiers, "modifiers": modifiers, "subgroups": subgroups}


@pytest.mark.parametrize(
    "kind", ["subgroup", "beside others", "no rare value", "square", "cosines", "nearly constant", "product"]
)
@pytest.mark.parametrize(("rows", "few"), [(400, 1), (400, 10), (5000, 1), (5000, 10), (5000, 11)])
def test_a_number_is_levelled_only_if_its_terms_would_isolate_a_few_patients(kind, rows, few):
    sites, changes = with_a_few_odd_patients(kind, rows, few)
    finished = run(sites, **changes)
    assert (levelled(finished), levelled(finished, "site_1")) == ({"x"} if few < 11 else set(), set())
    assert all(sums_of(finished).subgroups.values())


def test_one_patients_outcome_is_not_a_number_less_a_subgroup():
    sites, changes = with_a_few_odd_patients("subgroup", 400, 1)
    sites["site_1"] = rows_of(sites["site_1"], slice(500))
    arms = sums_of(run(sites, **changes)).basis.arms
    assert np.linalg.matrix_rank(arms[1][:-1, :-1]) == 2  # everyone, and the subgroup


def test_an_odd_patient_is_found_beyond_the_first_rows(monkeypatch):
    monkeypatch.setattr(isolation, "_FIRST_ROWS", 1)
    monkeypatch.setattr(isolation, "_BLOCK_ROWS", 300)
    sites, changes = with_a_few_odd_patients("beside others", 2000, 2)
    assert levelled(run(sites, **changes)) == {"x"}


def test_continuous_modifiers_are_kept_at_small_sites():
    finished = run(wards(3000, 400, 150, 80, 60, 45), modifiers=["age", "lab"])
    released = [site for site in finished.summaries if sums_of(finished, site).basis]
    assert len(released) == 6
    assert not any(levelled(finished, site) for site in released)


def test_each_arms_regression_is_released_only_where_no_cell_of_an_arm_is_small():
    sites, names = wards(700, 700), ["age", "diabetes", "payer"]
    rare = (sites["site_1"]["payer"] == "c") & (sites["site_1"]["diabetes"] == 1)
    sites["site_1"]["treated"][rare] = np.arange(rare.sum()) < 3
    finished = run(sites, covariates=names, modifiers=names)
    sums, columns = sums_of(finished).basis, sites["site_0"]
    assert sums_of(finished, "site_1").basis.arms is None
    assert sums.arms.sum(0)[:-1, :-1] == pytest.approx(sums.gram)
    count, total, squares = sums.arms[1][[0, 0, -1], [0, -1, -1]]
    assert squares / count - (total / count) ** 2 == pytest.approx(
        columns["days"][columns["treated"] == 1].var()
    )


def test_what_is_released_never_depends_on_outcomes():
    changes = BINARY | {
        "subgroups": {"old": "age >= 75"},
        "modifiers": ["diabetes"],
        "negative_controls": ["sprain"],
    }
    sites = wards(600, 200, 100, 40, 30)
    before = run(sites, **changes).summaries
    for columns in sites.values():
        columns["died"][:], columns["sprain"][:] = 0, 0
    after = run(sites, **changes).summaries
    assert len({summary.arrays["released"].tobytes() for summary in before.values()}) > 2
    assert all((after[site].arrays["released"] == before[site].arrays["released"]).all() for site in before)


def test_a_profile_holds_no_patients_value_rare_level_or_small_count(tmp_path):
    columns = ward(400, 0)
    columns["lab"][0], columns["payer"][:10], columns["treated"][:3] = 987654.25, "secret", np.nan
    columns["age"][5:9] = np.nan
    request = estimation.first_step(study().question()).request
    summary = estimation.answer(
        request, "site", MemoryTable.of(columns), Limits(), Workspace(tmp_path)
    ).summary
    age, lab, _, payer = read_profile(summary).covariates
    assert b"secret" not in summary.encode()
    assert not np.isin(lab.quantiles, np.r_[columns["lab"], columns["lab"].astype(np.float32)]).any()
    assert np.sort(columns["lab"])[5] < lab.quantiles[0] < lab.quantiles[-1] < np.sort(columns["lab"])[-5]
    assert all(count % 11 == 0 for count in (age.blanks, *payer.levels.values()))
    assert [step.lost for step in estimation.attrition(summary)] == [0, None, 0]


def test_a_summarys_size_is_set_by_the_request():
    finished = run(wards(20_000, 2000, 40), modifiers=["age", "lab", "payer"], subgroups={"old": "age > 70"})
    sizes = {len(summary.encode()) for summary in finished.summaries.values()}
    assert sizes == {estimation.summary_bytes(finished.request, "anyone")}


def test_the_largest_study_keeps_its_summary_near_a_hundred_kilobytes():
    sites, random = wards(600), np.random.default_rng(0)
    levels = np.array(list("abcdefgh"), object)
    sites["site_0"] |= {f"x{index}": random.choice(levels, 600) for index in range(32)}
    names, subgroups = (
        [f"x{index}" for index in range(32)],
        {f"g{cut}": f"age > {cut}" for cut in range(45, 77)},
    )
    finished = run(sites, covariates=names, modifiers=names, subgroups=subgroups)
    assert 50_000 < estimation.summary_bytes(finished.request, "site_0") < 110_000


def test_a_damaged_summary_is_refused_or_else_cannot_stop_the_estimate():
    finished = run(
        wards(900, 700, 500), modifiers=["age"], subgroups={"old": "age > 70"}, negative_controls=["sprain"]
    )
    sound, random, refused = finished.summaries["site_1"], np.random.default_rng(0), 0
    for name, value in itertools.product(sound.arrays, [0, -1, 127, 1e-300, 1e15, 1e99, np.nan, "shape"]):
        array = sound.arrays[name].copy()
        if value == "shape":
            array = array.ravel()[1:]
        elif array.size and (array.dtype.kind == "f" or value in (0, 127)):
            array.flat[random.integers(array.size, size=1 + (value == 0) * array.size)] = value
        else:
            continue
        damaged = Message({}, {**sound.arrays, name: array})
        try:
            estimation.check_summary(finished.request, "site_1", damaged)
        except BadSummary:
            refused += 1
        else:
            assert type(finished)(
                finished.request, finished.summaries | {"site_1": damaged}, ()
            ).estimate.encode()
    assert refused > 30
