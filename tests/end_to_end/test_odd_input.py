"""Odd input and lost folders give a message or an answer, and never a traceback."""

import io
import json
import shutil
import zipfile

import pytest

from fedeffect.combining.bundle import SEAL_BYTES
from fedeffect.exact.message import sha256
from tests.end_to_end.network import fedeffect

NOT_UTF8 = "caf\udce9"


@pytest.mark.parametrize(
    "text", ["a = " + "[" * 5000 + "]" * 5000, "seed = " + "1" * 5000], ids=["deep", "long"]
)
def test_a_study_file_that_python_cannot_read_is_refused(tmp_path, sites, text):
    (path := tmp_path / "odd.toml").write_text(text)
    assert "nested too deeply" in fedeffect("run", path, "--sites", sites, expect=2).stderr


@pytest.mark.parametrize("is_encrypted", [True, False])
def test_an_encrypted_or_deeply_nested_bundle_fails_its_audit(tmp_path, is_encrypted):
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        archive.writestr("manifest.json", '{"a":' + "[" * 100_000 + "]" * 100_000 + "}")
        archive.filelist[0].flag_bits |= is_encrypted
        archive.comment = b"0" * SEAL_BYTES
    content = buffer.getvalue()[:-SEAL_BYTES]
    (path := tmp_path / "odd.zip").write_bytes(content + sha256(content).encode())
    done = fedeffect("audit", path, expect=1)
    assert "not a valid bundle" in done.stdout + done.stderr


def test_odd_arguments_and_a_lost_scratch_folder(network, study, tmp_path):
    assert network.json("list", "--limit", "9" * 23) == []
    for words in (("show", NOT_UTF8), ("submit", study, "--key", NOT_UTF8)):
        assert "UTF-8" in json.dumps(network.json(*words, expect=2))
    published = network.json("submit", study, "--wait")["study"]
    for name in network.names("coordinator"):
        shutil.rmtree(network.home_of(name) / "data/scratch")
    network.command("export", published, "--out", tmp_path / "bundle.zip")
    fedeffect("audit", tmp_path / "bundle.zip")
