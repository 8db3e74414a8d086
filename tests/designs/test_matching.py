"""Matching and strata: the sets themselves, whole studies, and what one patient can change."""

import math

import numpy as np
import pandas as pd
import pytest
from msgspec import structs
from scipy.special import expit

from benchmarks.accuracy.designs import matching, matchit, reference
from benchmarks.accuracy.designs.worlds import WORLDS, estimated
from fedeffect.cohort.workspace import Workspace
from fedeffect.console.form import values as form
from fedeffect.console.paper.protocol import protocol
from fedeffect.designs.matching import score, sets
from fedeffect.disclosure.cost import charged, noise_and_cost
from fedeffect.exact.message import sha256
from fedeffect.exact.random import Stream
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import header_of, with_header
from fedeffect.messages.score.plan import CLIP_FACTOR
from fedeffect.messages.summaries import sealed_layout
from fedeffect.site import answers
from fedeffect.site.access.policy import ColumnRules, Policy
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from fedeffect.study.writing import as_written

EXACT = Limits(mu=math.inf)
BY_MATCHIT = {1: "c8dc44a246d0535e", 3: "27f653fb3cfb6d38"}
"""Of the weights that MatchIt 4.7.2 gives to `scored`, by ratio."""


def scored(rows=600):
    draw = Stream("matching")
    scores, noise = draw.normal((2, rows))
    return scores, scores + 2 * noise > 1, np.arange(rows, dtype=np.uint64)


def weights_of(scores, treated, order, ratio):
    shares = sets.matched(scores, treated, order, ratio, 0.2, lambda: None)
    return np.nan_to_num(np.where(treated, shares / shares, shares / (1 - shares)))


def mark(weights):
    return sha256(np.rint(6 * weights).astype("<i8").tobytes())[:16]


@pytest.mark.parametrize("ratio", BY_MATCHIT)
def test_the_sets_are_those_that_matchit_gave(ratio):
    assert mark(weights_of(*scored(), ratio)) == BY_MATCHIT[ratio]


@pytest.mark.parametrize("ratio", BY_MATCHIT)
def test_matchit_still_gives_them(ratio):
    if not matchit.has_r():
        pytest.skip("R with MatchIt is not on the PATH")
    scores, treated, order = scored()
    rows = pd.DataFrame({"score": scores, "treated": treated * 1, "days": 1 + order, "died": 1, "site": "a"})
    assert mark(matchit.by_r(rows.assign(ratio=ratio, caliper=0.2))[0]) == BY_MATCHIT[ratio]


@pytest.mark.parametrize("digits", [0, 9])
def test_one_patient_changes_the_pairs_by_at_most_one_other(digits):
    scores, treated, order = scored(300)
    scores = scores.round(digits)
    everyone = weights_of(scores, treated, order, 1)
    others = [
        np.abs(
            weights_of(*(np.delete(each, at) for each in (scores, treated, order)), 1)
            - np.delete(everyone, at)
        ).sum()
        for at in range(300)
    ]
    assert max(others) == 1


def test_equal_scores_do_not_cross_an_edge_together():
    _, treated, order = scored(500)
    strata = sets.stratified(np.zeros(500), order, everyone := np.ones(500, bool), 5)
    shares, _ = sets.weighted_strata(strata, treated, everyone, np.full(500, 0.3), "ate")
    assert shares.tolist() == treated.reshape(5, 100).mean(axis=1).repeat(100).tolist()


@pytest.mark.parametrize("ratio", [1, 4])
def test_without_noise_the_figures_are_those_of_the_matched_rows(ratio):
    stays, rows = matchit.without_noise("stay", ratio, 0)
    for _, site in rows.groupby("site"):
        found = reference.nearest(
            site.score.to_numpy(), site.treated.to_numpy() == 1, ratio, site.caliper.iloc[0]
        )
        assert ((found >= 0) == (site.ours > 0)).all()
    assert rows.caliper[0] == pytest.approx(0.2 * rows.score.std(), rel=0.005)
    kept = rows[rows.ours > 0]
    arms = {name: kept[kept.treated == arm] for arm, name in enumerate(("control", "treated"))}
    age = next(line for line in stays.table_one.lines if line.covariate == "age")
    for name, arm in arms.items():
        assert getattr(stays.arms, name).rows == len(arm)
        assert getattr(stays.arms, name).outcome.estimate == pytest.approx(
            np.average(arm.stay, weights=arm.ours), abs=0.002
        )
        assert getattr(age.after, name).value == pytest.approx(np.average(arm.age, weights=arm.ours), abs=0.1)
    assert age.before.control.value == pytest.approx(rows.age[rows.treated == 0].mean(), abs=0.1)
    frail = [arm[arm.frail == 1] for arm in arms.values()]
    control, treated = (np.average(arm.stay, weights=arm.ours) for arm in frail)
    assert stays.subgroups["frail"].estimate == pytest.approx(treated - control, abs=0.002)
    assert ("unmatched", len(rows) - len(kept), len(kept)) in map(structs.astuple, stays.attrition)
    assert stays.estimand == "att" and not stays.warnings[1:]

    deaths, rows = matchit.without_noise("death", ratio, 0)
    given = rows.treated.to_numpy() == 1, rows.days.to_numpy(), rows.died.to_numpy(), rows.ours.to_numpy()
    by_cox = math.exp(reference.cox(*given, rows.index)[0])
    assert deaths.estimands.hazard_ratio.estimate == pytest.approx(by_cox, rel=0.002)


def hospitals(sizes=(1500, 1000)):
    draw = np.random.default_rng(1)
    made = {f"site_{at}": matching.hospital(draw, size) for at, size in enumerate(sizes)}
    return {site: table for site, (table, _) in made.items()}, pd.concat(rows for _, rows in made.values())


@pytest.mark.parametrize("estimand", ["ate", "att", "overlap"])
def test_without_noise_strata_are_weighted_as_the_estimand_says(estimand, monkeypatch):
    (tables, _), seen, stratified = hospitals((6000,)), [], sets.stratified
    monkeypatch.setattr(sets, "stratified", lambda *given: seen.append(given[0]) or stratified(*given))
    study = parse_study(matching.study("stay", strata=5) | {"estimand": estimand})
    estimate = run_study(study, tables, limits=EXACT).estimate
    rows = pd.DataFrame({name: tables["site_0"].read(name, 0, 6000) for name in ("treated", "stay")})
    rows["stratum"] = pd.qcut(seen[0], 5, labels=False)
    share, means = rows.groupby("stratum").treated.mean(), rows.groupby(["treated", "stratum"]).stay.mean()
    tilt = {"ate": 1 + 0 * share, "att": share, "overlap": share * (1 - share)}[estimand]
    assert estimate.effect.estimate == pytest.approx(np.average(means[1] - means[0], weights=tilt), abs=0.003)


def test_the_imbalance_that_strata_leave_moves_the_interval_and_does_not_widen_it():
    tables, rows = hospitals(matching.SIZES)
    effect = run_study(parse_study(matching.study("stay", strata=5)), tables).estimate.effect
    _, pooled, error = matching.stays(rows.assign(site=rows.index.to_series().eq(0).cumsum()), strata=5)[
        "effect"
    ]
    assert effect.high - effect.low < 1.15 * 3.92 * error
    assert (effect.low + effect.high) / 2 < effect.estimate - error / 2 < pooled + error


def test_the_interval_allows_for_what_two_strata_leave():
    tables, rows = hospitals((8000, 6000))
    effect = run_study(parse_study(matching.study("stay", strata=2)), tables).estimate.effect
    assert effect.low < rows.on_stay.mean() < effect.estimate - 3 * (effect.high - effect.estimate) / 2


def test_omop_patients_are_matched_on_their_histories_too(tmp_path):
    estimate, rows = estimated(WORLDS["pairs-omop"], 0, tmp_path)
    _, pooled, error = WORLDS["pairs-omop"].reference(rows)["effect"]
    assert estimate.effect.estimate == pytest.approx(pooled, abs=2 * error)
    assert estimate.history.before.usual > 2 * estimate.history.after.usual
    matched = next(check.value for check in estimate.diagnostics if check.name == "matching")
    assert matched == pytest.approx(estimate.arms.treated.rows / rows.treated.sum(), abs=0.01)


def test_a_large_site_is_matched_a_page_at_a_time(monkeypatch):
    (tables, _), sizes, matched = hospitals((6000,)), [], sets.matched
    study = parse_study(matching.study("stay", ratio=1))
    whole = run_study(study, tables, limits=EXACT).estimate
    monkeypatch.setattr(score, "PAGE_ROWS", 1000)
    monkeypatch.setattr(sets, "matched", lambda *given: sizes.append(len(given[0])) or matched(*given))
    paged = run_study(study, tables, limits=EXACT, threads=2).estimate
    assert sum(sizes) == 6000 and max(sizes) < 1000
    assert paged.arms.treated.rows == paged.arms.control.rows > 0.95 * whole.arms.treated.rows


def test_a_small_cohort_lowers_a_high_ratio_so_that_its_controls_can_be_counted():
    tables, rows = hospitals((800,))
    estimate = run_study(parse_study(matching.study("stay", ratio=100)), tables).estimate
    assert estimate.arms.control.rows == pytest.approx((rows.treated == 0).sum(), rel=0.35)
    assert any("each had at most" in check.sentence for check in estimate.diagnostics)


def test_trimmed_patients_are_not_matched():
    study = parse_study(matching.study("stay", ratio=1) | {"trim": [0.15, 0.5]})
    estimate = run_study(study, hospitals()[0], limits=EXACT).estimate
    lost = {each.step: each.lost for each in estimate.attrition}
    assert estimate.arms.treated.rows == estimate.arms.control.rows
    assert lost["trimmed by propensity"] > 300 and estimate.rows + sum(lost.values()) == 2500


@pytest.mark.parametrize(
    "section",
    [{"ratio": 1}, {"ratio": 10}, {"strata": 5}, {"strata": 40}, {"strata": 5, "estimand": "att"}],
    ids=str,
)
def test_one_patient_moves_the_sums_no_more_than_the_noise_and_the_budget_allow(section, tmp_path):
    tables, rows = hospitals((700, 700))
    columns = {name: rows[name].to_numpy(float)[:700] for name in tables["site_0"].kinds}
    columns["patient_id"] = np.array([*map(str, range(700))], object)
    estimand = {"estimand": section.pop("estimand")} if "estimand" in (section := dict(section)) else {}
    run = run_study(
        parse_study(matching.study("death", **section) | estimand),
        tables | {"site_0": MemoryTable.of(columns)},
    )

    def sums(without):
        table = MemoryTable.of({name: np.delete(each, without) for name, each in columns.items()})
        return answers.answer(run.request, "site_0", table, Limits(), Workspace(tmp_path / str(without))).sums

    treated = columns["treated"] == 1
    tried = [*np.flatnonzero(treated)[:12].tolist(), *np.flatnonzero(~treated)[:12].tolist()]
    moved = (np.array([*map(sums, tried)]) - sums([])) / sealed_layout(run.request).noise_steps
    _, cost = noise_and_cost(run.request, run.summaries["site_0"], seals=True)
    assert np.abs(moved).max() < CLIP_FACTOR
    assert np.square(moved).sum(axis=1).mean() < charged(header_of(run.request).question, cost).member


def test_a_patient_with_many_rows_displaces_only_a_few(tmp_path):
    tables, rows = hospitals((3000, 700))
    columns = {name: rows[name].to_numpy(float)[:3000] for name in tables["site_0"].kinds}
    hers = np.flatnonzero(columns["treated"])[:200]
    run = run_study(parse_study(matching.study("stay", ratio=1)), tables)
    names = np.array([*map(str, range(3000))], object)
    names[hers] = "her"
    moved = 0
    for sign, left_out in ((1, []), (-1, hers)):
        table = MemoryTable.of(
            {name: np.delete(each, left_out) for name, each in (columns | {"patient_id": names}).items()}
        )
        moved += (
            sign
            * answers.answer(run.request, "site_0", table, Limits(), Workspace(tmp_path / str(sign))).sums
        )
    layout = sealed_layout(run.request)
    assert np.abs(moved / layout.noise_steps)[layout.places["rows 0.0"]].max() <= CLIP_FACTOR


def test_a_site_refuses_a_request_whose_noise_has_no_room_for_the_ratio(tmp_path):
    tables, _ = hospitals()
    request = run_study(parse_study(matching.study("stay", ratio=4)), tables).request
    plan = header_of(request).totals
    plan = structs.replace(plan, as_weighted=structs.replace(plan.as_weighted, most_controls=1))
    lowered = with_header(request, structs.replace(header_of(request), totals=plan))
    with pytest.raises(NotEstimable, match="no room"):
        answers.answer(lowered, "site_0", tables["site_0"], Limits(), Workspace(tmp_path))


def test_a_policy_must_let_the_covariates_choose_patients():
    roles = {
        "treatment": ("treated",),
        "outcome": ("stay",),
        "covariate": (*matching.COVARIATES,),
        "subgroup": ("frail",),
    }
    policy, study = Policy(columns=ColumnRules(**roles)), matching.study("stay", ratio=1)
    assert "role 'cohort', which `matching` gives it" in policy.denial(parse_study(study).question())
    del study["matching"]
    assert policy.denial(parse_study(study).question()) is None


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"matching": {"ratio": 1}, "estimand": "att"}, "Remove `estimand`"),
        ({"matching": {"ratio": 1, "strata": 5}}, "either"),
        ({"matching": {"caliper": 0.2, "strata": 5}}, "either"),
        ({"matching": {"ratio": 0}}, "from 1 to 100"),
        ({"matching": {"strata": 0}}, "from 2 to 100"),
        ({"matching": {"caliper": math.nan}}, "caliper"),
        ({"matching": {"calliper": 0.1}}, "Did you mean 'caliper'"),
        (
            {"proxies": {"treatment": ["z"], "outcome": ["w"]}},
            r"\[proxies\] cannot be used with \[matching\]",
        ),
    ],
)
def test_a_mistake_is_named(changes, cause):
    with pytest.raises(StudyError, match=cause):
        parse_study(matching.study("stay") | changes)


@pytest.mark.parametrize("section", [{}, {"ratio": 3, "caliper": 0.1}, {"strata": 5}], ids=str)
def test_a_study_survives_its_file_and_the_form(section):
    study = parse_study(matching.study("stay", **section))
    texts = form.to_texts(as_written(study), "flat")
    written, faults = form.to_document(texts, "flat")
    assert not faults and not texts["other_keys"] and parse_study(written) == study
    assert "Within each hospital" in " ".join(protocol(study)["Assignment"])


def test_like_hospitals_with_no_identifiers_do_not_all_pick_the_same_controls():
    """With few flags, many controls tie. Each hospital's choice among them must be a draw of its own."""
    errors = []
    for seed in range(3):
        draw, flags, tables = np.random.default_rng(seed), [f"flag_{seed}_{at}" for at in range(2)], {}
        for site in range(24):
            columns = {name: draw.random(1000) < 0.3 for name in flags}
            score = np.sum([*columns.values()], axis=0)
            columns["treated"] = draw.random(1000) < 0.1 + 0.05 * score
            columns["died"] = draw.random(1000) < 0.3 + 0.1 * score - 0.1 * columns["treated"]
            tables[f"site_{site}"] = MemoryTable.of(columns)
        study = {"treatment": "treated", "outcome": "died", "outcome_type": "binary", "covariates": flags}
        effect = run_study(parse_study(study | {"features": 4, "matching": {}}), tables).estimate.effect
        errors.append((effect.estimate + 0.1) / ((effect.high - effect.low) / 3.92))
    assert np.square(errors).sum() < 14  # chi-squared passes it once in 350


def flat_study(covariates, **keys):
    study = {"treatment": "treated", "outcome": "died", "outcome_type": "binary", "covariates": covariates}
    return parse_study(study | {"features": 4} | keys)


@pytest.mark.parametrize("section", [{"ratio": 1}, {"strata": 10}], ids=str)
def test_a_subgroup_that_is_prescribed_for_otherwise_is_matched_on_its_own_score(section):
    draw, rows = np.random.default_rng(0), 20_000
    older, frail = draw.normal(size=rows), draw.random(rows) < 0.3
    treated, died = draw.random((2, rows)) < expit([older * ~frail - 1, older - 1.5])
    table = MemoryTable.of({"age": 65 + 12 * older, "frail": frail, "treated": treated, "died": died})
    study = flat_study(["age"], subgroups={"frail": "frail"}, matching=section)
    found = run_study(study, {"site": table}).estimate.subgroups["frail"]
    assert abs(found.estimate) < 0.05 and found.high - found.low < 0.09  # its error is 0.015


@pytest.mark.parametrize("estimand", ["ate", "att"])
@pytest.mark.parametrize("chance", [0.03, 0.3, 0.9])
@pytest.mark.parametrize("size", [2, 5, 20, 200])
def test_each_arm_stands_for_the_population_however_often_a_stratum_lacks_it(size, chance, estimand):
    rows = 400_000
    treated, everyone = np.random.default_rng(size).random(rows) < chance, np.ones(rows, bool)
    given = np.arange(rows) // size, treated, everyone, np.full(rows, chance)
    _, weights = sets.weighted_strata(*given, estimand)
    population = rows if estimand == "ate" else treated.sum()
    assert [weights[~treated].sum(), weights[treated].sum()] == pytest.approx([population] * 2, rel=0.03)


def test_strata_that_often_lack_an_arm_state_their_true_error():
    draw, harms, tables = np.random.default_rng(0), [f"harm_{at}" for at in range(150)], {}
    for site in range(12):
        severity = draw.normal(size=200)
        columns = {name: draw.random(200) < 0.1 + 0.4 * expit(severity) for name in ("died", *harms)}
        treated = draw.random(200) < expit(0.7 * severity - 3)
        tables[f"site_{site}"] = MemoryTable.of(columns | {"severity": severity, "treated": treated})
    study = flat_study(["severity"], secondary_outcomes=harms, matching={"strata": 10})
    effects = [each.effect for each in run_study(study, tables).estimate.secondary_outcomes.values()]
    assert np.mean([each.low < 0 < each.high for each in effects]) > 0.89


@pytest.mark.parametrize("is_timed", [False, True])
def test_intervals_allow_for_controls_whom_only_the_subgroups_score_would_match(is_timed):
    """Frailty confounds, and is no covariate. So it biases a further outcome, and the subgroup of men."""
    draw, rows = np.random.default_rng(0), 40_000
    older, (frail, male) = draw.normal(size=rows), draw.random(rows) < [[0.25], [0.5]]  # only men are frail
    risk = older / 2 + 2 * frail
    treated, died, bled = draw.random((3, rows)) < expit([risk - 3.5, risk - 2, risk - 2])
    columns = {"age": 65 + 12 * older, "frail": frail, "male": male, "treated": treated}
    keys = {"subgroups": {"frail": "frail", "male": "male"}, "secondary_outcomes": ["bled"]}
    for name, happened in ("died", died), ("bled", bled):
        columns |= {name: happened, f"to_{name}": np.where(happened, draw.integers(1, 30, rows), 40)}
    if is_timed:
        follow_up = {"time": "to_died", "horizon": 30, "times": {"bled": "to_bled"}}
        keys |= {"outcome_type": "survival", "follow_up": follow_up}
    study = flat_study(["age"], matching={"ratio": 1}, **keys)
    found = run_study(study, {"site": MemoryTable.of(columns)}).estimate
    for effect in found.secondary_outcomes["bled"].effect, found.subgroups["male"]:
        assert effect.estimate > 0.1 and -0.08 < effect.low < 0.03, effect  # the errors are 0.01 and 0.015
