import re
import shutil
import subprocess
from pathlib import Path

import pytest

SETUP = (Path(__file__).parents[1] / "setup.sh").read_text()


@pytest.mark.parametrize("installer", ["micromamba", "mamba", "conda"])
def test_any_one_conda_installer_provides_etcd(tmp_path, installer):
    for name in (installer, "ln", "has_etcd"):
        (tmp_path / name).write_text(f'#!/bin/sh\necho {name} "$@"\n')
        (tmp_path / name).chmod(0o700)
    (tmp_path / "head").symlink_to(shutil.which("head"))
    function = re.search(r"^install_etcd\(\) \{.*?^\}", SETUP, re.MULTILINE | re.DOTALL)[0]
    command = [shutil.which("bash"), "-euo", "pipefail", "-c", f"{function}\ninstall_etcd"]
    variables = {"PATH": str(tmp_path), "root": "root", "venv": "venv"}
    assert (
        f"{installer} create" in subprocess.run(command, env=variables, capture_output=True, text=True).stdout
    )
