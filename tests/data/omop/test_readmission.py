"""Early heparin and readmission, with every stay as a row, on the synthetic hospitals made for it."""

import json
import math
import tomllib

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.message import Message
from fedeffect.local.inprocess import run_study
from fedeffect.messages.learner.sparse.request import Request
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of
from fedeffect.messages.score.history_balance import NAME as BALANCE
from fedeffect.messages.score.plan import CLIP_FACTOR
from fedeffect.messages.sections import sections_of
from fedeffect.messages.summaries import covered, sealed_layout
from fedeffect.site import answers
from fedeffect.study.parse import parse_study
from fedeffect.synth.omop import stays
from tests.data.omop import records as cdm
from tests.end_to_end.network import fedeffect, fedeffect_json

STUDY = tomllib.loads(stays.STUDY)


def holds(interval, truth):
    """With room for three standard errors, since a dozen figures are checked."""
    return abs(interval["estimate"] - truth["difference"]) <= 0.77 * (interval["high"] - interval["low"])


def test_the_tutorial_runs_to_an_audited_estimate_of_the_true_effects(tmp_path):
    sites, bundle = tmp_path / "sites", tmp_path / "bundle"
    fedeffect("synth", stays.NAME, "--out", sites, "--scale", 0.3)
    truth = json.loads((sites / "truth.json").read_text())
    result = fedeffect_json("run", sites / "study.toml", "--sites", sites, "--bundle", bundle)
    assert result["digest"] in fedeffect("audit", bundle).stdout
    assert result["rows"] == pytest.approx(truth["effect"]["rows"], rel=0.02)
    assert holds(result["effect"], truth["effect"]) and result["effect"]["high"] < 0
    assert all(holds(result["subgroups"][name], each) for name, each in truth["subgroups"].items())
    assert all(holds(each["effect"], truth["sites"][each["site"]]) for each in result["sites"])
    (tmp_path / "profiles.csv").write_text("\n".join(["age,sex", *truth["profiles"]]))
    profiles = fedeffect_json("predict", bundle, tmp_path / "profiles.csv")
    assert all(map(holds, profiles, truth["profiles"].values())) and len(profiles) == 3


def with_frequent_patient(folder):
    """She has 60 stays, each with heparin and an embolism, and each followed by a readmission."""
    days = np.arange(17_000, 18_200, 20).astype("datetime64[D]")
    added = {
        "person": [[8532], [1940]],
        "observation_period": [days[:1] - 999, days[-1:] + 999],
        "visit_occurrence": [[9201] * 60, days, days + 5],
        "drug_exposure": [[1367571] * 60, days, days],
        "condition_occurrence": [[440417] * 60, days],
    }
    for name, columns in added.items():
        table = pq.read_table(folder / f"{name}.parquet")
        rows = pa.table([[10**6] * len(columns[0]), *columns], schema=table.schema)
        pq.write_table(pa.concat_tables([table, rows]), folder / f"{name}.parquet")
    return folder


def test_a_patient_with_many_stays_moves_the_histories_and_the_score_as_one_patient(tmp_path):
    stays.write_stays(stays.Stays((2500,)), tmp_path / "sites")
    without = cdm.compiled(tmp_path / "sites/hospital_01", tmp_path, STUDY)
    with_her = cdm.compiled(with_frequent_patient(tmp_path / "sites/hospital_01"), tmp_path, STUDY)
    assert with_her.rows == without.rows + 60
    requests, moves = [], {}

    def noting(ask, *sites):
        requests.append(Message.decode(ask.args[0]))
        return map(ask, *sites)

    run = run_study(parse_study(STUDY), {"site": without}, mapper=noting)
    patients = len(np.unique(without.keys(0, without.rows)))
    assert (
        0.6 * patients < covered(run.request, run.summaries["site"]) < 0.9 * patients
    )  # the rest fail a rule
    for request in (section.request for each in requests for section in sections_of(each)):
        if not (Request.of(request) or header_of(request).step == "score"):
            continue
        before, after = (
            answers.answer(request, "site", table, Limits(mu=math.inf), Workspace(tmp_path / name)).sums
            for name, table in (("without", without), ("with", with_her))
        )
        layout = sealed_layout(request)
        for name in layout.places:
            move = (np.abs(after - before) / layout.noise_steps)[layout.places[name]]
            moves[name] = max(moves.get(name, 0), move.max())
    assert max(moves[name] for name in ("cells", "patients", "gradient", BALANCE)) <= CLIP_FACTOR, moves
    assert "table" in moves and max(moves.values()) <= 1.5 * CLIP_FACTOR, (
        moves
    )  # she also moves others' weights
