"""An outcome has the same figures, up to noise, as a secondary outcome and as the main one."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.exact.message import Message
from fedeffect.messages.learner.further import FurtherModels
from fedeffect.messages.pooled import learner_request
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of
from fedeffect.messages.sections import sections_of
from fedeffect.planning import score_plan
from tests.disclosure.test_noise import draft_of
from tests.scoring.test_at_risk import after_earlier_bleeds
from tests.scoring.worlds import plan_of, pooled, survival
from tests.worlds.hospitals import Hospitals, errors, width
from tests.worlds.wards import known

EXACT = Limits(mu=1000)


def patients(kind, rows=6000, seed=0):
    """The drug does nothing. Frailty sways it, and `y` has strong causes that the outcome `other` lacks."""
    rng = np.random.default_rng(seed)
    frailty, grip, gait, habit = rng.normal(size=(4, rows))
    flag = rng.random(rows) < 0.05
    treated = rng.random(rows) < expit(0.8 * frailty)
    columns = {
        "frailty": frailty,
        "grip": grip,
        "gait": gait,
        "habit": habit,
        "flag": flag,
        "treated": treated,
    }
    lost = rng.exponential(np.exp(-frailty) * 1.5).clip(max=1.1)
    for name, index in (("y", frailty + grip * (1 + gait / 2) + 2 * flag - 1.5), ("other", habit - 1)):
        onset = rng.exponential(np.exp(-index))
        columns[f"to_{name}"] = np.minimum(onset, lost)
        by_kind = {
            "binary": onset < 1,
            "continuous": index + rng.normal(size=rows) / 2,
            "survival": onset < lost,
        }
        columns[name] = by_kind[kind]
    return {name: 1.0 * each for name, each in columns.items()}


def run(columns, kind, main, *others, sites=3, **options):
    study = {"treatment": "treated", "outcome": main, "outcome_type": kind, "secondary_outcomes": [*others]}
    study["covariates"] = ["frailty", "grip", "gait", "habit", "flag"]
    if kind == "survival":
        study["follow_up"] = {
            "time": f"to_{main}",
            "horizon": 1,
            "times": {each: f"to_{each}" for each in others},
        }
    tables = {f"site_{at}": {name: each[at::sites] for name, each in columns.items()} for at in range(sites)}
    return Hospitals(tables).run(study, **options)


@pytest.mark.parametrize("kind", ["binary", "continuous", "survival"])
def test_an_outcome_has_the_same_figures_in_either_role(kind):
    gaps, widths = [], []
    for seed in range(4):
        columns = patients(kind, seed=seed)
        main = run(columns, kind, "y", limits=EXACT).estimate
        second = run(columns, kind, "other", "y", limits=EXACT).estimate.secondary_outcomes["y"]
        pairs = (main.effect, second.effect), (main.arms.control.outcome, second.arms.control.outcome)
        gaps.append([errors(same, one.estimate) for one, same in pairs])
        widths.append([width(same) / width(one) for one, same in pairs])
    assert np.mean(gaps, axis=0).max() < 0.75
    assert np.abs(np.subtract(widths, 1)).mean(axis=0).max() < 0.15


@pytest.mark.parametrize("kind", ["binary", "survival"])
def test_a_rare_strong_flag_does_not_throw_the_fit(kind):
    columns = patients(kind, 20_000)
    rng = np.random.default_rng(1)
    columns["y"] = 1.0 * (rng.random(20_000) < np.where(columns["flag"], 0.4, 0.02))
    columns["to_y"] = np.where(columns["y"], rng.random(20_000), 1.1) * columns["to_other"].clip(min=1)
    regressions = FurtherModels.of(run(columns, kind, "other", "y").request).regressions
    (regression,) = (each for each in regressions if each.label == "outcome")
    assert max(map(abs, regression.coefficients)) == pytest.approx(3.3, abs=0.5)


def test_earlier_cases_do_not_confound_at_many_small_sites():
    """The case prior_outcome_confounds_at_small_sites."""
    found = after_earlier_bleeds([150] * 120)
    assert errors(found.effect, 0) < 2.5 and errors(found.hazard_ratio, 1) < 2.5


def test_the_census_flag_for_short_follow_up_does_not_choose_the_estimator(monkeypatch):
    columns, surely = patients("survival"), score_plan.Counted.surely
    columns["to_y"] = np.where(columns["y"], columns["to_y"], 1.1)
    found = []
    for flag in (0.0, 1.0):
        monkeypatch.setattr(
            score_plan.Counted,
            "surely",
            lambda self, name, flag=flag: [flag] if name == "short" else surely(self, name),
        )
        found.append(
            run(columns, "survival", "other", "y", limits=EXACT).estimate.secondary_outcomes["y"].effect
        )
    assert errors(found[0], found[1].estimate) < 0.05


def rounds_of_further_models(columns, kind, *others):
    requests = []

    def noting(ask, *arguments):
        sections = sections_of(Message.decode(ask.args[0]))
        requests.extend(request for request, _ in sections if header_of(request).fits_others)
        return map(ask, *arguments)

    run(columns, kind, "other", *others, sites=1, mapper=noting)
    return requests


def test_an_outcome_with_next_to_no_events_costs_one_round():
    columns = patients("binary", 2000) | {"rare": 1.0 * (np.arange(2000) < 3)}
    assert len(rounds_of_further_models(columns, "binary", "rare")) == 1


@pytest.mark.parametrize("kind", ["binary", "survival"])
def test_the_gradients_that_become_coefficients_tell_no_more_of_an_outcome_than_is_charged(kind):
    columns = patients(kind, 2000)
    request = rounds_of_further_models(columns, kind, "y")[-1]
    layout, usual = learner_request(request).layout, draft_of(request, columns).sums
    told = []
    for patient in np.flatnonzero(columns["y"])[:15]:
        changed = {name: each.copy() for name, each in columns.items()}
        changed["y"][patient] = 0
        steps = (draft_of(request, changed).sums - usual) / layout.noise_steps
        told.append(np.square(steps[layout.places["gradient 0"]]).sum())
    assert 0.05 < max(told) < 0.13


def test_a_rare_outcomes_risks_have_less_noise_than_their_own_sums_and_say_so():
    rows, _ = survival(np.random.default_rng(0), 2000, rate=0.004, others=1)
    plan = plan_of(rows)
    draws = [pooled(rows, plan=plan, limits=Limits(secret=str(draw))) for draw in range(60)]
    risks = [each.means(plan.measures()[-1]) for each in draws]
    spread = np.std([each.values for each in risks], axis=0).mean()
    assert spread < 0.85 * np.sqrt(draws[0].part("means 0.1").variances[2:4]).mean() / rows.rows
    assert spread == pytest.approx(np.sqrt([each.noise for each in risks]).mean(), rel=0.2)


@known("W40: waves are sought for the treatment and the main outcome alone")
def test_a_faint_wave_that_confounds_a_secondary_outcome_alone_is_adjusted_for():
    def error(seed):
        columns, rng = patients("continuous", 4000, seed), np.random.default_rng([seed, 1])
        wave = np.sin(4 * columns["grip"] + 3 * columns["gait"])
        columns["treated"] = 1.0 * (rng.random(4000) < expit(0.8 * columns["frailty"] + 0.12 * wave))
        columns["y"] = 2 * wave + rng.normal(size=4000)
        effect = run(columns, "continuous", "other", "y").estimate.secondary_outcomes["y"].effect
        return effect.estimate / width(effect) * 3.92

    assert np.mean([error(seed) for seed in range(8)]) < 0.5
