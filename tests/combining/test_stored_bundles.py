"""Estimates that were once published must recompute bit for bit, in every release and on every CPU."""

import json
import os
import shutil
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import pytest
from numpy._core._multiarray_umath import __cpu_dispatch__

from fedeffect.combining.bundle import audit
from fedeffect.exact.message import sha256
from fedeffect.messages.methods import METHOD
from tests.fixtures.make_bundles import kinds_of
from tests.fixtures.stored_predictions import FOLDER, PREDICTIONS, predictions_digest

STORED = sorted(FOLDER.glob("*.zip"))
PINNED = json.loads(PREDICTIONS.read_text())
RELEASED = 7
FROZEN = {
    4: "051d23323779a1beec1bc1d8c50067c1b65bdc16c0a16b3a7cfe364f49089216",
    5: "a80e829c2aa5913c517d0693deaaed8078baff7864ccde9bfbd488104dc12aaa",
    6: "074ced9c0ceddf2d27db34ff457200ce1a851fbce786c0830666c433ba455bd0",
    7: "2df21e845d1fdd59d5498e85431b71856cf530e19847633db1285c31013a755a",
}
PLAIN = {"NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__), "OPENBLAS_CORETYPE": "Nehalem"}


@pytest.mark.parametrize("method", range(4, max(METHOD, RELEASED + 1)))
def test_every_kind_of_study_is_stored_for_each_released_method(method):
    assert {f"method{method}-{kind}.zip" for kind in kinds_of(method)} <= {path.name for path in STORED}


@pytest.mark.parametrize("path", STORED, ids=lambda path: path.stem)
def test_a_stored_bundle_passes_its_audit(path):
    assert path.stem.endswith(audit(path).study)


@pytest.mark.parametrize("name", PINNED)
def test_a_stored_bundle_predicts_what_it_first_did(name):
    assert predictions_digest(FOLDER / name) == PINNED[name]


@pytest.mark.parametrize("method", range(4, METHOD))
def test_the_frozen_methods_are_unchanged(method):
    """A change here can alter a published estimate in a branch that no stored bundle reaches."""
    root = Path(find_spec(f"fedeffect_frozen.method{method}").origin).parent
    listing = sorted(f"{path.relative_to(root)} {sha256(path.read_bytes())}" for path in root.rglob("*.py"))
    assert sha256("\n".join(listing).encode()) == FROZEN[method]


def test_the_frozen_methods_load_nothing_else_of_the_package():
    entries = [
        f"fedeffect_frozen.method{method}.{name}" for method in FROZEN for name in ("audit", "predict")
    ]
    script = f"import sys, {', '.join(entries)}; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert {name.split(".")[0] for name in loaded if name.startswith("fedeffect")} == {"fedeffect_frozen"}


def test_the_live_method_can_be_frozen(tmp_path):
    """In a copy, which then moves on to the next method, so that only the frozen code can pass."""
    if not (bundles := sorted(FOLDER.glob(f"method{METHOD}-*.zip"))):
        pytest.skip("this method has not been released")
    shutil.copytree(FOLDER.parents[2] / "src", tmp_path / "src", ignore=shutil.ignore_patterns("*.pyc"))
    (fixtures := tmp_path / "tests" / "fixtures").mkdir(parents=True)
    copied = os.environ | {"PYTHONPATH": str(tmp_path / "src")}
    freezer = shutil.copy(FOLDER.with_name("freeze_method.py"), fixtures)
    subprocess.run([sys.executable, "-B", freezer], env=copied, check=True)
    methods = tmp_path / "src/fedeffect/messages/methods.py"
    methods.write_text(methods.read_text().replace(f"METHOD = {METHOD}", f"METHOD = {METHOD + 1}"))
    script = (
        "import sys, pathlib; from fedeffect.combining.bundle import audit\n"
        "from tests.fixtures.stored_predictions import predictions_digest\n"
        "print(*[audit(path) and predictions_digest(path) for path in map(pathlib.Path, sys.argv[1:])])\n"
        f"assert 'fedeffect_frozen.method{METHOD}.audit' in sys.modules"
    )
    printed = subprocess.check_output(
        [sys.executable, "-Bc", script, *bundles], env=copied, cwd=FOLDER.parents[2], text=True
    )
    assert printed.split() == [PINNED[path.name] for path in bundles]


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
