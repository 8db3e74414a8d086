"""Every form of a result says what was estimated."""

import csv

import numpy as np
import pyarrow as pa

from fedeffect.client import Client
from tests.end_to_end.hospitals import write_study
from tests.end_to_end.network import Network, fedeffect, fedeffect_json
from tests.end_to_end.test_dictionary import changed_sites

BOUNDS, ROWS = "limited to 0 to 30", "at most 2 rows a patient"


def in_stays(rows):
    rows = pa.concat_tables([rows] * 3)
    return rows.append_column("stay", pa.array(1.0 + np.arange(len(rows)) % 41))


def said(*arguments):
    return " ".join(fedeffect(*arguments).stdout.replace("\N{BOX DRAWINGS LIGHT VERTICAL}", " ").split())


def test_a_study_and_a_series_name_their_limits_in_every_form(tmp_path):
    keys = {"outcome": "stay", "outcome_type": "continuous", "outcome_bounds": [0, 30], "rows_per_patient": 2}
    study = write_study(tmp_path / "study.toml", **keys)
    series = write_study(tmp_path / "series.toml", **keys, variants={"first": {"rows_per_patient": 1}})
    with Network(changed_sites(tmp_path / "sites", in_stays), tmp_path / "home") as network:
        home = "--home", network.home
        result = fedeffect_json("submit", study, *home, "--wait")
        assert result["rows_per_patient"] == {"most": 2, "source": "study", "has_repeats": True}
        fedeffect("report", result["study"], *home, "--out", tmp_path / "report.html")
        report = (tmp_path / "report.html").read_text()
        assert report.count(f"Estimates are for stay {BOUNDS}; {ROWS}.") >= 5
        with Client(network.home) as client:
            shown = repr(client.show(result["study"]))
        name = fedeffect_json("submit", series, *home, "--wait")["series"]
        compared = said("show", name, *home)
        fedeffect("export", name, *home, "--out", tmp_path / "series.csv")
        for text in (said("show", result["study"], *home), shown, compared):
            assert BOUNDS in text and ROWS in text
    with (tmp_path / "series.csv").open(encoding="utf-8-sig") as file:
        rows = [(row["outcome_high"], row["rows_per_patient"]) for row in csv.DictReader(file)]
    assert [(float(high), int(most)) for high, most in rows] == [(30, 2), (30, 1)]
