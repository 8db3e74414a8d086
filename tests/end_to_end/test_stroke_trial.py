"""The International Stroke Trial, one site a country, through three coordinators and the default policy.

Data: Sandercock, Niewada and Czlonkowska (2011), doi:10.7488/ds/104, for the IST Collaborative Group.
"""

import csv
import gzip
import statistics
from collections import defaultdict

import tomli_w

from tests.end_to_end.network import Network, fedeffect
from tests.machine import STROKE_TRIAL, needs_public_data

DIFFERENCE, STANDARD_ERROR = -0.00895, 0.00258
STUDY = {
    "treatment": "RXHEP <> 'N'",
    "outcome": "ISC14 = 1 OR NK14 = 1",
    "outcome_type": "binary",
    "covariates": [
        *("AGE", "RSBP", "RDELAY", "SEX", "RCONSC", "RSLEEP", "RATRIAL", "RCT", "RVISINF", "RHEP24", "RASP3"),
        *("STYPE", *(f"RDEF{number}" for number in range(1, 9))),
    ],
    "modifiers": ["AGE"],
    "subgroups": {"atrial_fibrillation": "RATRIAL = 'Y'"},
}
RELATED = [
    {"outcome": "ISC14 = 1"},
    {"outcome": "ISC14 = 1 OR NK14 = 1 OR H14 = 1"},
    {"outcome": "ID14 = 1"},
    {"subgroups": {"old": "AGE >= 80", "older": "AGE >= 81"}},
]
"""Analyses of the same patients, each within a few of another at some country. None may lose one."""


@needs_public_data
def test_heparin_prevents_as_many_recurrent_strokes_as_the_trial_found(tmp_path):
    countries = defaultdict(list)
    with gzip.open(STROKE_TRIAL, "rt", encoding="utf-8", newline="") as file:
        for patient in csv.DictReader(file):
            countries[patient["COUNTRY"]].append(patient)
    (sites := tmp_path / "sites").mkdir()
    for country, patients in countries.items():
        with (sites / f"{country}.csv").open("w", encoding="utf-8", newline="") as file:
            writer = csv.DictWriter(file, patients[0])
            writer.writeheader()
            writer.writerows(patients)
    (study := tmp_path / "study.toml").write_text(tomli_w.dumps(STUDY))

    with Network(sites, tmp_path / "home", "--replicas", 3) as network:
        result = network.json("submit", study, "--wait")
        network.command("export", result["study"], "--out", tmp_path / "bundle")
        later = []
        for change in (*RELATED, *({"seed": seed} for seed in range(1, 5))):
            study.write_text(tomli_w.dumps(STUDY | change))
            later.append(network.json("submit", study, "--wait"))

    effect = result["effect"]
    assert abs(effect["estimate"] - DIFFERENCE) < STANDARD_ERROR
    widths = [each["effect"]["high"] - each["effect"]["low"] for each in (result, *later[len(RELATED) :])]
    assert max(widths[0], statistics.median(widths)) < 1.3 * 2 * 1.96 * STANDARD_ERROR
    assert {site["site"] for site in result["sites"]} == countries.keys()
    allowed, large = ({name for name in countries if len(countries[name]) >= least} for least in (11, 21))
    assert (len(countries), len(allowed), len(large)) == (36, 34, 32)
    for each in (result, *later):
        assert large <= {site["site"] for site in each["sites"] if site["summary"]} <= allowed
    assert result["digest"] in fedeffect("audit", tmp_path / "bundle").stdout
