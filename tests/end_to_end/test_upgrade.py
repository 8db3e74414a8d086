"""A network that an earlier release left in the middle of its studies carries on."""

import json
import lzma
import shutil
import tarfile
from pathlib import Path

import pytest

from fedeffect.client import Client
from fedeffect.combining.bundle import audit
from fedeffect.wire import routes
from tests.end_to_end.network import PATIENCE_S, Network, fedeffect

FIXTURES = Path(__file__).parents[1] / "fixtures"
RELEASES = sorted(path.name.removesuffix(".tar.xz") for path in FIXTURES.glob("homes/*.tar.xz"))


def unpacked(release, folder):
    """The studies of that release's home, by title."""
    with tarfile.open(FIXTURES / "homes" / f"{release}.tar.xz") as packed:
        packed.extractall(folder, filter="data")
    studies = json.loads((folder / "studies.json").read_text())
    assert [each["state"] for each in studies.values()] == ["published"] * 2 + ["pending"] * 5
    return studies


@pytest.mark.parametrize("release", RELEASES)
def test_stored_versions_stand_and_unfinished_studies_finish(release, tmp_path):
    studies = unpacked(release, tmp_path)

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
            assert absent == ["absent"] * (title == "late"), (title, result.estimate.sites)
            assert audited(study, result.publication.version) == result.publication.digest
            assert result.publication.version == 1
            if before["digest"]:
                assert audited(study, 1) == before["digest"]
            effects.append(result.estimate.effect)
    assert all(effects[0].low < effect.estimate < effects[0].high for effect in effects)


@pytest.mark.parametrize("release", RELEASES)
def test_a_backup_is_restored_on_a_new_machine_and_its_estimates_audit(release, tmp_path):
    """Each release backed up its own home. Only the records are stored, since the files are the home's."""
    studies, backup = unpacked(release, tmp_path), tmp_path / "backup"
    backup.mkdir()
    shutil.move(tmp_path / "home/nodes/coordinators/coordinator-1/data/ledger/files", backup / "files")
    records = (FIXTURES / "backups" / f"{release}.db.xz").read_bytes()
    (backup / "records.db").write_bytes(lzma.decompress(records))
    new = tmp_path / "new"
    with Network(tmp_path / "sites", new) as network, Client(new, patience_s=PATIENCE_S) as client:
        network.kill("coordinator-1")
        shutil.rmtree(network.nodes["coordinator-1"]["data"])
        fedeffect("coordinator", "restore", backup, "--adopt", "--home", network.home_of("coordinator-1"))
        network.restart("coordinator-1")
        client.call(routes.PING)
        fedeffect("network", "confirm", "--authority", new / "authority", "--home", new / "operator")
        assert {each.study for each in client.studies()} == {each["study"] for each in studies.values()}
        for before in (studies["finished"], studies["late"]):
            client.export(before["study"], bundle := tmp_path / "bundle.zip", version=1)
            assert audit(bundle).digest == before["digest"]
