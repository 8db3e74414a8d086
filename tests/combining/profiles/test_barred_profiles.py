"""A profile's interval allows for as many never-treated patients as there are among such patients."""

import numpy as np
from scipy.special import expit

from fedeffect.study.memory import MemoryTable
from tests.worlds.wards import BINARY, covers, run

RISK, IF_TREATED = 0.2, 0.9  # the second is that of the patients who are barred; others have no effect


def barred_share(age):
    return 0.6 * expit(3 * (age - 1.6))


def hospital(seed, rows=8000, share=barred_share):
    random = np.random.default_rng(seed)
    age = random.normal(size=rows)
    bleed = 1.0 * (random.random(rows) < share(age))
    treated = (random.random(rows) < expit(0.5 * age)) * (1 - bleed)
    return {"age": age, "bleed": bleed, "treated": treated, "died": 1.0 * (random.random(rows) < RISK)}


def test_the_allowance_is_where_the_barred_patients_are():
    sites = {f"site_{at}": hospital(at) for at in range(4)}
    finished = run(sites, covariates=["age", "bleed"], modifiers=["age"], **BINARY)
    for site in (None, "site_0"):
        young, old = (finished.predict(MemoryTable.of({"age": np.array([x])}), site)[0] for x in (-0.5, 2.2))
        assert covers(old, barred_share(2.2) * (IF_TREATED - RISK))
        assert covers(young, 0.0) and young.high - young.low < 0.15


def test_the_allowance_is_whole_just_past_a_step_into_barred_patients():
    sites = {f"site_{at}": hospital(at, share=lambda age: 0.3 * (age > 1.55)) for at in range(4)}
    finished = run(sites, covariates=["age", "bleed"], modifiers=["age"], **BINARY)
    for site in (None, "site_0"):
        young, old = (finished.predict(MemoryTable.of({"age": np.array([x])}), site)[0] for x in (-0.5, 1.7))
        assert covers(old, 0.3 * (IF_TREATED - RISK))
        assert covers(young, 0.0) and young.high - young.low < 0.15


def test_a_flag_that_decides_who_is_barred_has_no_step_to_allow_for():
    sites = {f"site_{at}": hospital(at, share=lambda age: 0.3 * (age > 0.8)) for at in range(4)}
    for columns in sites.values():
        columns["frail"] = 1.0 * (columns["age"] > 0.8)
    study = {"covariates": ["age", "frail", "bleed"], "subgroups": {"same": "frail = 1"}} | BINARY
    alone, with_age = (run(sites, modifiers=each, **study) for each in (["frail"], ["frail", "age"]))
    same = alone.estimate.subgroups["same"]
    for found in (
        alone.predict(MemoryTable.of({"frail": [1.0]}))[0],
        with_age.estimate.modifiers["frail"][1].effect,
    ):
        assert covers(found, 0.3 * (IF_TREATED - RISK))
        assert found.high - found.low < 1.2 * (same.high - same.low)
