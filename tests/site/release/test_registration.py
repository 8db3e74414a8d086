"""A registration shows a few patients just as it shows none."""

import numpy as np
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.protocol import Limits
from fedeffect.site.catalogue import MOST_LEVELS, offer, registration
from fedeffect.study.check import Offer, check_columns
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import Question, StudyError

ROWS = 3000


def table(usual, rare=None, patients=0):
    values = np.resize(np.array(usual, object), ROWS)
    values[:patients] = rare
    is_text = isinstance(rare or usual[0], str)
    return MemoryTable.of({"patient_id": np.arange(ROWS), "x": values if is_text else values.astype(float)})


def shape(found, folder, secret):
    """All that is registered of the column, but for the values of its noisy counts."""
    sent = registration(found, ["x"], ["x"], Limits(secret=secret), Workspace(folder))
    described, tally = sent.profile["x"].description, sent.profile["x"].tally
    (column,) = (each for each in sent.columns if each.name == "x")
    return (
        column,
        described.kind,
        *described.levels,
        *tally.levels,
        bool(tally.rarer),
        len(sent.pairs.indicators),
    )


@pytest.mark.parametrize("patients", [1, 10])
@pytest.mark.parametrize(
    ("usual", "rare"),
    [(["negative"], "positive"), (["f", "m"], "x"), ([None], 4.5), ([None], "positive")],
    ids=["constant", "complete", "one number", "one word"],
)
def test_a_value_that_a_few_have_is_registered_as_one_that_none_has(usual, rare, patients, tmp_path):
    few, none = table(usual, rare, patients), table(usual)
    with_few, with_none = ({shape(each, tmp_path, str(n)) for n in range(60)} for each in (few, none))
    assert with_few <= with_none


def test_one_rare_value_does_not_make_too_many_to_name():
    def chance(count):
        found = table([f"ward {number}" for number in range(count)])
        return np.mean([bool(offer(found, "x", Limits(secret=str(n))).levels) for n in range(120)])

    chances = [chance(MOST_LEVELS + more) for more in range(12)]
    assert (chances[0], chances[-1]) == (1, 0)
    assert np.diff(chances).min() > -0.3


@pytest.mark.parametrize("patients", [0, 3])
def test_a_list_may_hold_a_rare_value_but_no_misspelt_one(patients):
    def check(cohort):
        check_columns(
            Question(treatment="y", outcome="y", outcome_type="binary", covariates=(), cohort=cohort), catalog
        )

    found = table(["home", "hospice", "i50.1"], "morgue", patients)
    catalog = {"x": [offer(found, "x", Limits())], "y": [Offer("number")]}
    check("x IN ('hospice', 'morgue', 'i50.9')")
    with pytest.raises(StudyError, match="Did you mean 'hospice'"):
        check("x IN ('home', 'hospise')")
