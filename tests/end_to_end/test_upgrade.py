"""A network that an earlier release left in the middle of its studies carries on."""

import json
import tarfile
from pathlib import Path

import pytest

from fedeffect.client import Client
from fedeffect.combining.bundle import audit
from tests.end_to_end.network import PATIENCE_S, Network

HOMES = sorted((Path(__file__).parents[1] / "fixtures" / "homes").glob("*.tar.xz"))
SAME_PROTOCOL = set()
"""Only these homes' published studies still take a late site's answer."""


@pytest.mark.parametrize("archive", HOMES, ids=lambda path: path.name.removesuffix(".tar.xz"))
def test_stored_versions_stand_and_unfinished_studies_finish(archive, tmp_path):
    is_older = archive.name not in SAME_PROTOCOL
    with tarfile.open(archive) as packed:
        packed.extractall(tmp_path, filter="data")
    studies = json.loads((tmp_path / "studies.json").read_text())
    assert [each["state"] for each in studies.values()] == ["published"] * 2 + ["pending"] * 5

    def audited(study, version):
        client.export(study, bundle := tmp_path / f"{study}-{version}.zip", version=version)
        return audit(bundle).digest

    with (
        Network(tmp_path / "sites", tmp_path / "home"),
        Client(tmp_path / "home", patience_s=PATIENCE_S) as client,
    ):
        effects = []
        for title, before in studies.items():
            study = before["study"]
            result = client.wait(study, after=1, timeout_s=PATIENCE_S, progress=False)
            assert (result.state, result.status.closed) == ("published", True), (title, result.status)
            absent = [site.status for site in result.estimate.sites if not site.summary]
            assert absent == ["absent"] * (title == "late" and is_older), (title, result.estimate.sites)
            assert audited(study, result.publication.version) == result.publication.digest
            assert result.publication.version == 1 + (title == "late" and not is_older)
            if before["digest"]:
                assert audited(study, 1) == before["digest"]
            effects.append(result.estimate.effect)
    assert all(effects[0].low < effect.estimate < effects[0].high for effect in effects)
