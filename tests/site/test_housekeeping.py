"""The disk limit, and `site check`."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedeffect.data.sources.source import Source
from fedeffect.exact.message import sha256
from fedeffect.site.access.policy import ColumnRules, Policy, Resources, open_policy
from fedeffect.site.check import check_table
from fedeffect.site.database import Database
from fedeffect.site.home import SiteHome
from fedeffect.site.release.outbox import Outbox
from fedeffect.site.tasks.workspaces import Workspaces


def test_working_files_go_oldest_first(tmp_path):
    workspaces = Workspaces(tmp_path / "work")
    studies = ("middle", "../../old", "new")
    folders = [workspaces.lend(study, "v1", Resources(), lambda: True).folder for study in studies]
    for time, folder in zip((1, 0, 2), folders, strict=True):
        assert folder.resolve().is_relative_to(tmp_path / "work")
        (folder / "codes").write_bytes(bytes(1000))
        os.utime(folder, (time, time))
    workspaces.shrink(2500)
    assert [folder.exists() for folder in folders] == [True, False, True]


def test_the_outbox_drops_its_oldest_and_never_gives_damaged_bytes(tmp_path):
    database = Database(tmp_path / "site.sqlite")
    outbox, bodies = Outbox(database), [bytes([n]) * 100 for n in range(10)]
    for n, body in enumerate(bodies):
        outbox.keep(body, f"key{n}")
    outbox.shrink(400)
    database.change("UPDATE bodies SET body = x'00' WHERE sha256 = ?", sha256(bodies[8]))
    assert [outbox.answer(f"key{n}") for n in (0, 6, 7, 8, 9)] == [None, None, bodies[7], None, bodies[9]]


@pytest.fixture
def check(tmp_path):
    def run(columns, policy=None):
        if columns:
            pq.write_table(pa.table(columns), tmp_path / "table.parquet")
        SiteHome(tmp_path).configure(Source(path="table.parquet"), policy or open_policy())
        return [finding for finding in check_table(tmp_path) if finding.severity != "note"]

    return run


N = np.arange(2000)
SOUND = {"patient_id": N, "age": 20 + N % 80, "drug": N % 2, "ward": np.where(N % 3, "north", "south")}


def test_a_sound_table_has_no_findings(check):
    assert check(SOUND | {"day": N.astype("M8[D]"), "month": [f"{1 + n % 12:02}" for n in N]}) == []


def test_many_rows_of_a_few_patients_are_too_few(check):
    (finding,) = check(SOUND | {"patient_id": N % 20})
    assert (finding.severity, "11 patients" in finding.message) == ("error", True)


@pytest.mark.parametrize(
    ("values", "problem"),
    [
        (np.full(len(N), np.nan), "blank"),
        (np.ones(len(N)), "one value"),
        (1 + N % 2, "1 and 2"),
        (np.where(N % 50, N % 89, 999), "999"),  # modulo 90, it would fix the drug and the ward
        (N + 10**6, "record number"),
        ([f"name {n}" for n in N], "a name"),
    ],
)
def test_a_suspect_column_is_named(check, values, problem):
    (finding,) = check(SOUND | {"odd": values})
    assert (finding.severity, finding.column) == ("warning", "odd")
    assert problem in finding.message


def test_a_policy_that_cannot_serve_a_study_is_an_error(check):
    found = check(SOUND, Policy(columns=ColumnRules(treatment=("drug",), covariate=("agee", "ward"))))
    assert [finding.severity for finding in found] == ["error", "warning"]
    assert "outcome" in found[0].message
    assert "Did you mean 'age'" in found[1].message


def test_a_missing_table_is_an_error(check):
    (finding,) = check(None)
    assert finding.severity == "error"
    assert "table.parquet" in finding.message
