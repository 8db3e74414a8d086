"""The dictionary through the commands: a question, its line, and the study that then runs."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest

from fedeffect.client import Client
from fedeffect.wire import routes
from fedeffect.wire.dial import Rejected
from fedeffect.wire.dictionary_api import Proposal
from tests.end_to_end.hospitals import ROWS, table, write_study
from tests.end_to_end.network import Network, fedeffect, fedeffect_json
from tests.worlds.declaring import lines_in


def changed_sites(folder, change):
    folder.mkdir()
    for at, name in enumerate(ROWS):
        pyarrow.parquet.write_table(change(table(name)), folder / f"ward {at + 7}.parquet")
    return folder


def with_nines(rows):
    stays = 1.0 + np.arange(len(rows)) % 40 - rows["early"].to_numpy()
    return rows.append_column("stay", pa.array(np.where(np.arange(len(rows)) % 21, stays, 999)))


def in_visits(rows):
    rows = rows.rename_columns(["chi_number", *rows.column_names[1:]])
    return pa.concat_tables([rows] * 4)


def test_the_line_for_a_code_lets_run_publish(tmp_path):
    sites = changed_sites(tmp_path / "sites", with_nines)
    study = write_study(tmp_path / "study.toml", outcome="stay", outcome_type="continuous")
    line = lines_in(fedeffect_json("run", study, "--sites", sites, expect=1)["reason"])[0]
    assert line == "columns.stay.missing = [999]"
    (sites / "dictionary.toml").write_text(f"{line}\ncolumns.stya.range = [0, 50]\n")
    done = fedeffect("run", study, "--sites", sites, "--json")
    assert '"published"' in done.stdout and "Did you mean 'stay'?" in done.stderr


def test_the_line_for_an_identifier_gives_the_standard_error_of_one_row_a_patient(sites, study, tmp_path):
    """The outside case identifier_of_unknown_name."""
    repeated = changed_sites(tmp_path / "repeated", in_visits)
    line = lines_in(fedeffect_json("run", study, "--sites", repeated, expect=1)["reason"])[0]
    assert line == 'identifier = "chi_number"'
    (repeated / "dictionary.toml").write_text(line)
    found, right = (fedeffect_json("run", study, "--sites", each) for each in (repeated, sites))
    assert found["standard_error"] == pytest.approx(right["standard_error"], rel=0.2)


def test_a_site_that_is_asked_is_named_in_its_line(study, tmp_path):
    sites = changed_sites(tmp_path / "sites", lambda rows: rows)
    rows = table("north")
    pyarrow.parquet.write_table(rows.set_column(4, "readmitted", [[0] * len(rows)]), sites / "ward 9.parquet")
    found = fedeffect_json("run", study, "--sites", sites)["sites"]
    assert lines_in(found[-1]["reason"]) == ["""columns.readmitted.at.'ward 9' = "checked\""""]


def test_a_draft_that_is_published_unedited_loses_no_site(sites, study):
    fedeffect("dictionary", "draft", "--sites", sites, "--out", sites / "dictionary.toml")
    drafted = (sites / "dictionary.toml").read_text()
    assert '# columns.payer.levels = ["medicare", "private"]' in drafted
    assert "# columns.age.range = [40, 90]" in drafted
    assert {site["status"] for site in fedeffect_json("run", study, "--sites", sites)["sites"]} == {
        "included"
    }
    assert (
        "exists already"
        in fedeffect(
            "dictionary", "draft", "--sites", sites, "--out", sites / "dictionary.toml", expect=2
        ).stderr
    )


def test_a_study_keeps_the_edition_that_it_began_with(sites, study, tmp_path):
    file = tmp_path / "dictionary.toml"
    with Network(sites, tmp_path / "home") as network:
        before = network.json("submit", study, "--wait")
        file.write_text("columns.unused.range = [0, 1]")
        assert [network.json("dictionary", "publish", file)["number"] for _ in range(2)] == [1, 1]
        network.kill("st_marys")  # it has most of the patients, so no round closes until it is back
        waiting = network.json("submit", study)["study"]
        file.write_text("columns.age.range = [0, 50]")
        network.command("dictionary", "publish", file)
        network.restart("st_marys")
        with Client(network.home) as analyst:
            analyst.wait(waiting, progress=False)
            assert network.json("show", waiting)["digest"] == before["digest"]
            with pytest.raises(Rejected):
                analyst.call(routes.PUBLISH, Proposal(after=2, dictionary={}))
        assert "`range`" in network.json("submit", study, "--wait", expect=1)["reason"]
        with Client(network.home / "operator") as operator, pytest.raises(Rejected, match="edition 2"):
            operator.call(routes.PUBLISH, Proposal(after=0, dictionary={"row": "patient"}))
    with Network(sites, tmp_path / "home") as network:
        assert network.command("dictionary", "show").stdout == "# Edition 2.\ncolumns.age.range = [0, 50]\n"
        assert "\ncolumns.age.range = [0, 50]\n" in network.command("dictionary", "draft").stdout


def test_a_mistake_in_the_file_is_named_before_any_work(sites, study):
    (sites / "dictionary.toml").write_text("columns.age.rnage = [0, 120]")
    assert "Did you mean 'range'?" in fedeffect("run", study, "--sites", sites, expect=2).stderr
