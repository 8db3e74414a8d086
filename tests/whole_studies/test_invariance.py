"""The same rows give the same bytes, however they are ordered, cut up or computed."""

import os
import subprocess
import sys
import tracemalloc
from pathlib import Path

import numpy as np
import pytest

from fedeffect.cohort import blocks
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.outgoing import outgoing
from fedeffect.messages.protocol import Limits
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from tests.worlds.wards import BINARY, rows_of, run, ward, wards

RICH = {
    "cohort": "age >= 40",
    "modifiers": ["age", "lab", "payer"],
    "subgroups": {"old": "age >= 75", "diabetic": "diabetes"},
    "negative_controls": ["sprain"],
    "features": 40,
}
SURVIVAL = {"outcome": "died", "outcome_type": "survival", "follow_up": {"time": "days", "horizon": 12}}
KINDS = {"continuous": {}, "binary": BINARY, "survival": SURVIVAL}


def network():
    """One site has repeated admissions, and both have blanks."""
    sites = wards(2500, 1200)
    sites["site_0"]["patient_id"] = np.arange(2500) % 2200
    for columns in sites.values():
        columns["lab"][::7], columns["days"][::13] = np.nan, np.nan
    return sites


def digest(kind, sites=None, **options):
    return run(sites or network(), options, **RICH, **KINDS[kind]).estimate.digest()


@pytest.fixture(scope="module", params=KINDS)
def known(request):
    return request.param, digest(request.param)


def test_row_order_and_site_order(known):
    kind, expected = known
    sites = {name: rows_of(site, np.argsort(site["treated"])) for name, site in reversed(network().items())}
    assert digest(kind, sites) == expected


def test_block_size_and_threads(known, monkeypatch):
    kind, expected = known
    monkeypatch.setattr(blocks, "BLOCK_ROWS", 97)
    assert digest(kind, threads=3) == expected


def test_another_blas_kernel_and_instruction_set(known):
    kind, expected = known
    dispatched = " ".join(np._core._multiarray_umath.__cpu_dispatch__)
    older = {
        "OPENBLAS_CORETYPE": "Nehalem",
        "OPENBLAS_NUM_THREADS": "2",
        "NPY_DISABLE_CPU_FEATURES": dispatched,
    }
    code = f"from tests.whole_studies.test_invariance import digest; print(digest({kind!r}))"
    root = Path(__file__).parents[2]
    assert (
        subprocess.check_output(
            [sys.executable, "-c", code], env=os.environ | older, cwd=root, text=True
        ).strip()
        == expected
    )


def test_a_kept_workspace_gives_the_bytes_of_an_empty_one_and_never_serves_another_study(tmp_path):
    sites = wards(1500)
    table, kept = MemoryTable.of(sites["site_0"]), Workspace(tmp_path)
    for finished in [run(sites), run(sites, cohort="age >= 60")] * 2:
        draft = answers.answer(finished.request, "site_0", table, Limits(), kept)
        sent = outgoing(finished.request, "site_0", draft, Limits()).summary
        assert sent.encode() == finished.summaries["site_0"].encode()


def test_a_cancelled_answer_leaves_nothing_behind(tmp_path):
    sites = wards(1500)

    def cancel():
        if any(tmp_path.iterdir()):
            raise InterruptedError

    with pytest.raises(InterruptedError):
        table = MemoryTable.of(sites["site_0"])
        answers.answer(run(sites).request, "site_0", table, Limits(), Workspace(tmp_path, checkpoint=cancel))
    assert not any(tmp_path.iterdir())


def test_a_sites_memory_does_not_grow_with_its_rows_even_with_thousands_of_features(tmp_path, monkeypatch):
    """Once it has well over as many as the models are fitted on."""
    monkeypatch.setattr("fedeffect.messages.learner.plan._ROWS_PER_ROOT", 10**6)  # so both fit on the most
    request, peaks = run(wards(3000), **RICH | {"features": 4000}).request, []
    for rows in (1_600_000, 4_800_000):
        columns = ward(rows, 0)
        table = MemoryTable.of(
            {name: columns[name] for name in ("age", "lab", "diabetes", "treated", "days")}
        )
        tracemalloc.start()
        answers.answer(request, "site_0", table, Limits(), Workspace(tmp_path))
        peaks.append(tracemalloc.get_traced_memory()[1])
        tracemalloc.stop()
    assert peaks[1] < 1.1 * peaks[0] < 200e6
