import re
import shutil
import subprocess
from pathlib import Path

import pytest

SETUP = (Path(__file__).parents[1] / "setup.sh").read_text()
FUNCTIONS = "\n".join(re.findall(r"^\w*etcd\w*\(\) [{(]$.*?^[})]$", SETUP, re.MULTILINE | re.DOTALL))
HAS_ONLY_OLD = 'case "$*" in *">="*) exit 1;; esac'


def installed(folder, programs):
    """What `install_etcd` runs, where these are the only installers."""
    for name, script in ({"ln": "", "python": "", "mkdir": "", "rm": "", "dpkg-deb": ""} | programs).items():
        (folder / name).write_text(f'#!/bin/sh\n{script}\necho {name} "$@"\n')
        (folder / name).chmod(0o700)
    (folder / ".tools").mkdir()
    command = [shutil.which("bash"), "-euo", "pipefail", "-c", f"{FUNCTIONS}\ninstall_etcd"]
    variables = {"PATH": str(folder), "root": str(folder), "venv": "venv"}
    return subprocess.run(command, env=variables, capture_output=True, text=True, check=True).stdout


@pytest.mark.parametrize("installer", ["micromamba", "mamba", "conda"])
@pytest.mark.parametrize(("script", "asked"), [("", "etcd>=3.5.3"), (HAS_ONLY_OLD, "etcd=3.4")])
def test_any_one_conda_installer_provides_etcd(tmp_path, installer, script, asked):
    assert re.search(f"{installer} create .* {asked}", installed(tmp_path, {installer: script}))


@pytest.mark.parametrize(("script", "chosen"), [("", "conda/bin"), (HAS_ONLY_OLD, "debian/usr/bin")])
def test_the_systems_etcd_comes_before_an_unsupported_one_from_conda(tmp_path, script, chosen):
    (link,) = re.findall("^ln .*", installed(tmp_path, {"micromamba": script, "apt-get": ""}), re.MULTILINE)
    assert chosen in link
