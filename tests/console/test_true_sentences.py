"""What a report says of an odd result agrees with its figures."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from fedeffect.cli.results import finish
from fedeffect.client import StudyError
from fedeffect.combining.estimate import types as t
from fedeffect.combining.estimate.omop import OmopSource
from fedeffect.combining.totals.controls import Controls
from fedeffect.console.form.values import to_document, to_texts
from fedeffect.console.paper import patients
from fedeffect.designs.words import words_of
from fedeffect.study.model import Terms
from fedeffect.study.omop import columns
from fedeffect.study.parse import parse_study
from fedeffect.synth.omop import Question
from fedeffect.wire.shown import Shown
from tests.console.results import described, estimate, shown, with_outcomes
from tests.console.test_paper import TRIAL, paper, words
from tests.scoring.test_survival import SURVIVAL, network, run

OMOP = Question().document()


def test_a_concept_with_no_name_goes_by_its_id():
    usual = t.FlagBalance(0.1, 0.2, 0)
    nameless = t.NamedBalance(4321, "", (-365, -1), 0.3, 0.1)
    history = t.HistoryBalance(flags=9, selected=2, before=usual, after=usual, worst=(nameless,))
    assert (
        patients.balance(paper(estimate(history=history))).lines[-1].name == "Concept 4321, days -365 to -1"
    )


def test_an_exclusion_names_every_rule_behind_it():
    table = patients.attrition(estimate(criteria=(t.Criterion(columns.OBSERVED, 64, 0, 900),)))
    assert all(rule in table.lines[1].name for rule in ("alive", "observation on day 0", "prior observation"))


def test_the_methods_claim_no_more_of_the_tables_than_is_known():
    source = OmopSource(
        release="2019-05-25", vocabulary=None, unmapped_percent={}, differing_sets=(), unusable_sets=()
    )
    text = words(estimate(omop={"county": source}), parse_study(OMOP))
    assert "their own release as 2019-05-25" in text and "were extracted" not in text
    assert "Where a hospital records deaths, one that is not the outcome is a competing event." in text


def test_a_missing_ratio_and_the_sum_of_allowances_are_explained():
    sound = with_outcomes(estimate(), 1)
    lacking = {name: replace(each, risk_ratio=None) for name, each in sound.secondary_outcomes.items()}
    assert "cannot be told from none" in words(replace(sound, secondary_outcomes=lacking))
    assert "cannot be told from none" not in words(sound)
    assert "All allowances for bias and the unobserved per 1,000" in words(sound)


def test_the_terminal_keeps_the_sign_in_an_arms_name(capsys):
    study = replace(TRIAL, labels=Terms(treated="<65mg", control=">=65mg"))
    finish(Shown(shown(described(estimate()), study)), as_json=False, full=True)
    text = capsys.readouterr().out
    assert text.count("65mg") == text.count("<65mg") + text.count(">=65mg") > 4


def test_the_advice_on_a_mistake_works():
    texts = to_texts(OMOP, "new_users")
    for key, mistake, advice in (
        ("trim", "5 to 95", "[0.05, 0.95]"),
        ("cohort", "gender = 'female'", "sex = 'female'"),
        ("cohort", "sex = female", "sex = 'female'"),
    ):
        with pytest.raises(StudyError) as error:
            parse_study(to_document(texts | {key: mistake}, "new_users")[0])
        document, faults = to_document(texts | {key: advice}, "new_users")
        assert advice in str(error.value) and not faults and parse_study(document)


@pytest.fixture(scope="module")
def cut_short():
    sites = network(3000, 2000)
    for table in sites.values():
        late = np.flatnonzero(table["time"] > 40)
        table["time"][late], table["readmitted"][late], table["died"][late] = 40, 0, 0
    return run(sites, **SURVIVAL).estimate


def test_a_risk_that_is_unknown_is_not_stated(cut_short):
    made = paper(cut_short)
    assert (
        "is unknown" in made.answer() and "hazard ratio" in made.answer() and "per 1,000" not in made.answer()
    )
    assert [text for _, text in made.key_figures()][:2] == ["unknown"] * 2


def test_nobody_followed_to_the_horizon_is_not_called_at_least_none(cut_short):
    assert "next to none of those with no event were followed" in words(cut_short)


def test_an_empty_control_in_omop_tables_points_to_the_outcome_washout():
    of_omop = SimpleNamespace(request=SimpleNamespace(question=parse_study(OMOP)))
    (warning,) = Controls(of_omop, {"sinusitis": None}, {}).warnings()
    assert "sinusitis" in warning and "`outcome_washout_days`" in warning


@pytest.mark.xfail(strict=True, reason="P33: a label that holds a hospital's name by chance is hidden too")
def test_a_sound_label_that_holds_a_hospitals_name_is_shown():
    assert "lowest_risk" in words(
        estimate(), replace(TRIAL, subgroups={"lowest_risk": "age < 9"}), hide_names=True
    )


@pytest.mark.parametrize("matching", [{}, {"strata": 5}])
def test_the_methods_do_not_call_a_matched_or_stratified_risk_doubly_robust(matching):
    study = parse_study(
        {key: value for key, value in OMOP.items() if key != "estimand"} | {"matching": matching}
    )
    sentences = " ".join(words_of(study).estimation(estimate(), str))
    assert "Aalen-Johansen" in sentences and "doubly robust" not in sentences
