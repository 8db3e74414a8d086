"""The ways in which the kernels can be built, or not built."""

import os
import shutil
import subprocess
import sys
import sysconfig
import zipfile
from pathlib import Path

import pytest

from fedeffect.exact import native

ROOT = Path(__file__).parents[2]
SAY_PATH = "from fedeffect.exact import native; print(native.path)"
SANITIZE = "-fsanitize=address,undefined,float-cast-overflow -fno-sanitize-recover=all"

needs_compiler = pytest.mark.skipif(
    not (shutil.which("gcc") and Path(sysconfig.get_path("include"), "Python.h").exists()),
    reason="needs gcc and Python's headers",
)


def python(*arguments, cwd=ROOT, **variables):
    environment = os.environ | {native.VARIABLE: ""} | variables
    return subprocess.run(
        [sys.executable, *arguments], cwd=cwd, env=environment, capture_output=True, text=True
    )


def installed(folder, **variables):
    """Build a source archive, build a wheel from that, and unpack the wheel."""
    source, target = folder / "source", folder / "installed"
    shutil.copytree(
        ROOT / "src", source / "src", ignore=shutil.ignore_patterns("*.so", "*.pyc", "*.egg-info")
    )
    for name in ("pyproject.toml", "setup.py", "README.md", "LICENSE"):
        shutil.copy(ROOT / name, source)
    built = python("-m", "build", "--no-isolation", cwd=source, **variables)
    assert built.returncode == 0, built.stdout + built.stderr
    with zipfile.ZipFile(next(source.glob("dist/*.whl"))) as wheel:
        wheel.extractall(target)
    return str(target)


def test_a_wheel_without_a_compiler_falls_back_on_numpy(tmp_path):
    target = installed(tmp_path, CC="/absent/cc")
    assert python("-c", SAY_PATH, PYTHONPATH=target).stdout == "numpy\n"
    forced = python("-c", SAY_PATH, PYTHONPATH=target, **{native.VARIABLE: "portable"})
    assert "FEDEFFECT_KERNELS=portable cannot run here. Choose from numpy." in forced.stderr


@needs_compiler
def test_the_kernels_pass_their_tests_under_sanitizers(tmp_path):
    """With PLAIN_C, the portable path is the one that unusual processors get."""
    library = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip()
    if not Path(library).is_absolute():
        pytest.skip("needs libasan")
    target = installed(tmp_path, CC="gcc", CFLAGS=f"{SANITIZE} -fno-wrapv -DPLAIN_C", LDFLAGS=SANITIZE)
    variables = {"PYTHONPATH": target, "LD_PRELOAD": library, "ASAN_OPTIONS": "detect_leaks=0"}
    assert (
        python("-c", f"{SAY_PATH}; print(native.kernels.__file__)", **variables)
        .stdout.split()[1]
        .startswith(target)
    )
    files = [f"tests/exact/test_{name}.py" for name in ("kernels", "layers", "fused", "sparse")]
    tests = python("-m", "pytest", "-qs", "-p", "no:cacheprovider", *files, **variables)
    assert tests.returncode == 0 and "skipped" not in tests.stdout, tests.stdout + tests.stderr


@needs_compiler
@pytest.mark.parametrize("path", ["portable", "numpy"])
def test_the_environment_can_force_a_path(path):
    assert python("-c", SAY_PATH, **{native.VARIABLE: path}).stdout == f"{path}\n"
