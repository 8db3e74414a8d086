"""A study that is built in a notebook holds NumPy's and pandas' values."""

import json
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pandas as pd
import pytest

from fedeffect.client import Client, StudyError
from fedeffect.client.series import SeriesCalls
from tests.data.omop import records as cdm

STUDY = {"treatment": "treated", "outcome": "died", "outcome_type": "binary", "covariates": ["age", "sex"]}


class Sent(Exception):
    pass


def call(_, submission):
    raise Sent(msgspec.json.encode(submission))


def sent(submit, document):
    with pytest.raises(Sent) as caught:
        submit(document)
    return caught.value.args


def as_study(document):
    Client.submit(SimpleNamespace(call=call), document, key="k")


def as_series(document):
    SeriesCalls(SimpleNamespace(call=call), None).submit(document | {"variants": {"b": {"seed": 9}}}, key="k")


@pytest.mark.parametrize("submit", [as_study, as_series])
@pytest.mark.parametrize(
    ("key", "given", "plain"),
    [
        ("seed", np.int64(3), 3),
        ("trim", np.array([0.1, 0.9]), [0.1, 0.9]),
        ("trim", [np.float64(0.1), 0.9], [0.1, 0.9]),
        ("covariates", pd.Index(["age", "lab"]), ["age", "lab"]),
        ("covariates", pd.Series(["age", "lab"]), ["age", "lab"]),
        ("subgroups", {np.str_("old"): np.str_("age > 70")}, {"old": "age > 70"}),
    ],
)
def test_numpy_values_make_the_same_study(submit, key, given, plain):
    assert sent(submit, STUDY | {key: given}) == sent(submit, STUDY | {key: plain})


@pytest.mark.parametrize("submit", [as_study, as_series])
@pytest.mark.parametrize("value", [object(), pd.NA, np.timedelta64(30, "ns"), np.array([1, 2])])
def test_a_value_that_no_study_can_hold_is_refused_by_its_key(submit, value):
    with pytest.raises(StudyError, match="seed"):
        submit(STUDY | {"seed": value})


@pytest.mark.parametrize("submit", [as_study, as_series])
@pytest.mark.parametrize(("name", "encoding"), [("bleed.json", "utf-8"), (Path("bleed.json"), "utf-16")])
def test_a_concept_set_may_be_a_file_as_in_a_study_file(submit, name, encoding, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    export = {"items": [{"concept": {"CONCEPT_ID": 777}, "includeDescendants": True}]}
    Path(name).write_text(json.dumps(export), encoding=encoding)
    [submission] = sent(submit, cdm.study(concepts={"bleed": name}))
    assert json.loads(submission)["study"]["concepts"]["bleed"] == {"include": [777]}
