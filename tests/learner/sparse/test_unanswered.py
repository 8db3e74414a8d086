"""A study whose model of histories gets no answers is not published without that model."""

from itertools import count

import pytest

from fedeffect.local.inprocess import run_study
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.learner.sparse.test_studies import STUDY, hospital


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    folder = tmp_path_factory.mktemp("sites")
    return {f"site{at}": cdm.compiled(hospital(at, 1000)[0], folder, STUDY) for at in range(2)}


def run_without(tables, lost):
    """No summary comes back from those rounds. Profile is round 0, and the count and the tally follow."""
    numbers = count()

    def answers(ask, sites, *arguments):
        return [None] * len(sites) if next(numbers) in lost else map(ask, sites, *arguments)

    return run_study(parse_study(STUDY), tables, mapper=answers)


@pytest.mark.parametrize("first", [1, 2, 3, 4])
def test_the_study_fails_if_the_answers_stop_before_the_model_is_fitted(tables, first):
    with pytest.raises(StudyError, match="patients' histories"):
        run_without(tables, range(first, first + 3))


def test_two_lost_rounds_are_asked_again(tables):
    assert run_without(tables, {1, 3}).estimate.history.after.usual < 0.04
