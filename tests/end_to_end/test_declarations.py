"""A guess through the commands: the result lists it, `site check` drafts it, and the hospital declares it."""

import time
import tomllib

import numpy as np
import pyarrow as pa
import pytest

from tests.end_to_end.hospitals import write_study
from tests.end_to_end.network import Network, fedeffect, fedeffect_json
from tests.end_to_end.test_dictionary import changed_sites


def with_stays(rows):
    """It has no identifier, and a twentieth of its stays are blank."""
    stays = np.where(np.arange(len(rows)) % 20, 1.0 + np.arange(len(rows)) % 40, np.nan)
    return rows.drop_columns("patient_id").append_column("stay", pa.array(stays))


def guesses(result):
    return {each["setting"]: each["sites"] for each in result["guesses"]}


@pytest.fixture
def long_stays(tmp_path):
    return changed_sites(tmp_path / "sites", with_stays), write_study(
        tmp_path / "s.toml", outcome="stay > 20", modifiers=[], subgroups={}
    )


def test_run_lists_each_guess_until_the_hospital_declares_it(long_stays):
    sites, study = long_stays
    every = sorted(path.stem for path in sites.iterdir())
    before = fedeffect_json("run", study, "--sites", sites)
    assert guesses(before) == dict.fromkeys(("row", "declared.stay.blank", "declared.stay.unit"), every)
    lines = 'row = "patient"\ndeclared.Stay.blank = "zero"\ndeclared.stay.unit = "days"\n'
    (sites / "ward 7.source.toml").write_text(lines)
    assert "Column 'Stay' is declared twice" in fedeffect("run", study, "--sites", sites, expect=2).stderr
    (sites / "ward 7.source.toml").write_text(lines.replace("Stay", "stay"))
    after = fedeffect_json("run", study, "--sites", sites)
    assert guesses(after) == dict.fromkeys(guesses(before), every[1:])
    assert after["attrition"][-1]["lost"] < before["attrition"][-1]["lost"] - 20
    assert "A blank in 'stay' is taken as unknown" in " ".join(
        fedeffect("run", study, "--sites", sites).stdout.split()
    )


def test_a_series_lists_the_guesses_of_all_its_studies(long_stays, tmp_path):
    series = write_study(tmp_path / "series.toml", outcomes={"long": {"outcome": "stay > 20"}})
    assert "declared.stay.blank" in fedeffect("run", series, "--sites", long_stays[0]).stdout


def test_a_running_site_takes_up_the_draft_once_it_is_renamed(long_stays):
    sites, study = long_stays
    with Network(sites, sites.parent / "home") as network:
        home = network.home / "nodes" / "sites" / "ward 7"
        assert "declarations.draft.toml" in fedeffect("site", "check", "--home", home, "--json").stdout
        draft = home / "declarations.draft.toml"
        assert tomllib.loads(draft.read_text()) == {
            "row": "patient",
            "declared": {"stay": {"blank": "unknown"}},
        }
        draft.write_text(
            draft.read_text().replace('# declared.stay.unit = ""', 'declared.stay.unit = "days"')
        )
        draft.write_text(draft.read_text().replace('# declared.age.unit = ""', 'declared.age.unit = "years"'))
        draft.rename(home / "declarations.toml")
        deadline = time.monotonic() + 60
        while (
            "ward 7"
            in guesses(result := fedeffect_json("submit", study, "--home", network.home, "--wait"))["row"]
        ):
            assert time.monotonic() < deadline
        assert not any("ward 7" in each for each in guesses(result).values())
        fedeffect("site", "check", "--home", home)
        assert not draft.exists()
        hidden = network.home / "report.html"
        fedeffect("report", result["study"], "--home", network.home, "--out", hidden, "--hide-names")
        assert "Guesses about the data" in hidden.read_text() and "ward 8" not in hidden.read_text()
