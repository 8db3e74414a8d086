"""A damaged key or certificate is named in a message, and enrolling again mends a home."""

import pytest
from msgspec.structs import replace

from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Grant, Home, read_toml, write_toml
from tests.end_to_end.test_deploying import enrol, step

DAMAGES = {"binary": lambda text: text[:99] + b"\xff\x00\x9c" + text[102:], "cut": lambda text: text[:99]}
FILES = ["certificate.pem", "key.pem", "coordinators.pem", "members.pem"]


@pytest.fixture
def root(tmp_path, monkeypatch):
    Authority.create(tmp_path / "authority", Network("test", (Replica("c1", "127.0.0.1", 0, 0),)))
    enrol(tmp_path, "coordinator", "c1")
    monkeypatch.chdir(tmp_path)
    return tmp_path


@pytest.fixture(params=DAMAGES)
def damage(request):
    return lambda path: path.write_bytes(DAMAGES[request.param](path.read_bytes()))


@pytest.mark.parametrize("name", FILES)
def test_a_homes_damaged_file_is_named_and_enrolling_mends_it(root, damage, name):
    damage(root / "c1" / "keys" / name)
    with pytest.raises(ValueError, match=f"{name} is damaged"):
        Home(root / "c1").server_context()
    Home(enrol(root, "coordinator", "c1")).server_context()


@pytest.mark.parametrize("name", ["coordinators.pem", "coordinators.key", "members.pem"])
def test_an_authoritys_damaged_file_is_named(root, damage, name):
    damage(root / "authority" / name)
    command = "network sign coordinator c1 c1.request --authority authority --out grant"
    assert f"{name} is damaged" in step(*command.split(), expect=2)


def test_a_damaged_copy_of_an_issued_certificate_is_named(root, damage):
    damage(file := next((root / "authority" / "issued").iterdir()))
    assert f"{file.name} is damaged" in step("network", "members", "--authority", "authority", expect=2)


@pytest.mark.parametrize("part", ["certificate", "coordinators_root", "members_root"])
def test_a_damaged_grant_replaces_nothing(root, part):
    grant = read_toml(file := root / "c1.grant", Grant)
    write_toml(file, replace(grant, **{part: getattr(grant, part)[:99]}))
    assert "damaged" in step("enrol", "accept", file, "--home", "c1", expect=2)
    Home(root / "c1").server_context()
