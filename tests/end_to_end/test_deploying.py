"""The steps of docs/deploying.md, with a folder for each machine."""

import shutil
import subprocess
from contextlib import ExitStack, contextmanager

import pyarrow.parquet
from click.testing import CliRunner

from fedeffect.cli import main
from fedeffect.client import Client
from fedeffect.local.ports import Ports
from tests.end_to_end import hospitals
from tests.end_to_end.network import COMMAND, PATIENCE_S, WATCHED, eventually, fedeffect, fedeffect_json


def step(*arguments, expect=0):
    """A command that starts nothing, run in this process to save its start-up."""
    done = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    assert done.exit_code == expect, done.output
    return done.output


def sign_and_accept(root, role, name):
    request, grant = root / f"{name}.request", root / f"{name}.grant"
    step("network", "sign", role, name, request, "--authority", root / "authority", "--out", grant)
    step("enrol", "accept", grant, "--home", root / name)
    assert "PRIVATE" not in request.read_text() + grant.read_text()
    return root / name


def enrol(root, role, name):
    step("enrol", "request", role, name, "--home", root / name, "--out", root / f"{name}.request")
    return sign_and_accept(root, role, name)


@contextmanager
def running(role, home):
    with subprocess.Popen([*COMMAND, role, "--home", home]) as node:
        WATCHED[node.pid] = home
        try:
            yield
        finally:
            del WATCHED[node.pid]
            node.terminate()
            assert node.wait(PATIENCE_S) == 0


def test_a_network_is_created_joined_renewed_revoked_and_restored(study, tmp_path):
    with ExitStack() as stack:
        port, authority = stack.enter_context(Ports()).claim_in_a_row(3), tmp_path / "authority"
        step("network", "create", "trial", "--authority", authority, "--coordinator", f"one=127.0.0.1:{port}")
        one, county = enrol(tmp_path, "coordinator", "one"), enrol(tmp_path, "site", "county")
        ada, operator = enrol(tmp_path, "analyst", "ada"), enrol(tmp_path, "operator", "olu")
        posing = ["network", "sign", "operator", "ada", tmp_path / "ada.request", "--authority", authority]
        assert "not the operator" in step(*posing, "--out", tmp_path / "grant", expect=2)

        assert "patients.parquet" in step("site", "check", "--home", county, expect=2)
        pyarrow.parquet.write_table(hospitals.table("county"), county / "patients.parquet")
        assert "No column is allowed" in step("site", "check", "--home", county, expect=2)
        (county / "policy.toml").write_text('[columns]\nany = ["age", "payer", "early", "readmitted"]\n')
        step("site", "check", "--home", county)

        step("coordinator", "found", "--home", one)
        with (
            running("coordinator", one),
            running("site", county),
            Client(ada, patience_s=PATIENCE_S) as client,
        ):
            eventually(client.sites)
            result = client.run(study, progress=False)
            step("coordinator", "backup", "--home", one, "--out", tmp_path / "backup")

        shutil.rmtree(one / "data")
        step("coordinator", "restore", tmp_path / "backup", "--home", one)
        step("enrol", "renew", "--home", ada, "--out", tmp_path / "ada.request")
        sign_and_accept(tmp_path, "analyst", "ada")
        with running("coordinator", one), Client(ada, patience_s=PATIENCE_S) as client:
            client.health()
            step("network", "confirm", "--authority", authority, "--home", operator)
            assert client.show(result).publication.digest == result.publication.digest
            issued = fedeffect_json("network", "members", "--authority", authority)
            assert [each["identity"]["name"] for each in issued].count("ada") == 2
            step("network", "revoke", "analyst", "ada", "--authority", authority, "--home", operator)
            assert "revoked" in fedeffect("show", result.id, "--home", ada, expect=2).stderr
            step("show", result.id, "--home", operator)
        issued = fedeffect_json("network", "members", "--authority", authority)
        assert [each["identity"]["name"] for each in issued if each["revoked"]] == ["ada", "ada"]

        for lost in (one / "data", one):
            shutil.rmtree(lost)
            if not one.exists():
                enrol(tmp_path, "coordinator", "one")
            step("coordinator", "restore", tmp_path / "backup", "--home", one)
            with running("coordinator", one), Client(operator, patience_s=PATIENCE_S) as client:
                client.health()
                step("network", "confirm", "--authority", authority, "--home", operator)
                assert client.show(result).publication.digest == result.publication.digest
                assert "revoked" in fedeffect("show", result.id, "--home", ada, expect=2).stderr
