"""Estimates that were once published must recompute bit for bit, in every release and on every CPU."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from numpy._core._multiarray_umath import __cpu_dispatch__

from fedeffect import frozen
from fedeffect.combining.bundle import audit
from fedeffect.exact.message import sha256
from tests.fixtures.make_bundles import KINDS, KINDS_SINCE_METHOD_5
from tests.fixtures.stored_predictions import FOLDER, PREDICTIONS, predictions_digest

STORED = sorted(FOLDER.glob("*.zip"))
PINNED = json.loads(PREDICTIONS.read_text())
FROZEN = "434113429b7775f7a2b9a18c086d5bdf8321d8d80d0a29659481a097129912e9"
FROZEN_5 = "8beab64152f96f90bda470f69aef22f793b1baf9c2422bb0dde52f5511413e48"
PLAIN = {"NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__), "OPENBLAS_CORETYPE": "Nehalem"}


def test_every_kind_of_study_is_stored_for_the_last_frozen_method():
    assert {f"method{frozen.LAST_METHOD}-{kind}.zip" for kind in KINDS} <= {path.name for path in STORED}


def test_every_kind_of_study_is_stored_for_method_5():
    assert {f"method5-{kind}.zip" for kind in KINDS | KINDS_SINCE_METHOD_5} <= {path.name for path in STORED}


@pytest.mark.parametrize("path", STORED, ids=lambda path: path.stem)
def test_a_stored_bundle_passes_its_audit(path):
    assert path.stem.endswith(audit(path).study)


@pytest.mark.parametrize("name", PINNED)
def test_a_stored_bundle_predicts_what_it_first_did(name):
    assert predictions_digest(FOLDER / name) == PINNED[name]


@pytest.mark.parametrize(("folder", "pinned"), [(".", FROZEN), ("method5", FROZEN_5)], ids=["1-4", "5"])
def test_the_frozen_methods_are_unchanged(folder, pinned):
    """A change here can alter a published estimate in a branch that no stored bundle reaches."""
    root = Path(frozen.__file__).parent / folder
    listing = sorted(f"{path.relative_to(root)} {sha256(path.read_bytes())}" for path in root.rglob("*.py"))
    assert sha256("\n".join(line for line in listing if not line.startswith("method5/")).encode()) == pinned


def test_the_frozen_methods_load_nothing_else_of_the_package():
    doors = [f"fedeffect.frozen.{door}" for door in ("audit", "predict", "method5.audit", "method5.predict")]
    script = f"import sys, {', '.join(doors)}; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert {name.split(".")[1] for name in loaded if name.startswith("fedeffect.")} == {"frozen"}


def test_they_pass_without_vector_instructions_and_on_another_blas_kernel():
    script = (
        "import sys, pathlib; from fedeffect.combining.bundle import audit\n"
        "print(len([audit(pathlib.Path(name)) for name in sys.argv[1:]]))"
    )
    done = subprocess.run(
        [sys.executable, "-c", script, *STORED], env=os.environ | PLAIN, capture_output=True, text=True
    )
    assert done.stdout.split() == [str(len(STORED))], done.stderr


def test_profiles_from_the_fourier_features_have_the_bits_that_release_0_3_0_gives():
    folder = FOLDER.with_name("fine_profiles")
    printed = subprocess.check_output([sys.executable, folder / "predict.py"], env=os.environ | PLAIN)
    found, stored = json.loads(printed), json.loads((folder / "0.3.0.json").read_text())
    for name, effects in stored["effects"].items():
        np.testing.assert_allclose(found["effects"][name], effects, atol=1e-3)
    if found["build"] != stored["build"]:
        pytest.skip("the release itself may give other bits with another build of BLAS")
    assert found == stored
