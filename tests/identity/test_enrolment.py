import pytest

from fedeffect.identity import pki
from fedeffect.identity.addresses import HomeError, Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Home

NETWORK = Network("test", (Replica("c1", "127.0.0.1"),))
SITE = pki.Identity("site", "St Mary's, Zürich")


@pytest.fixture
def authority(tmp_path):
    return Authority.create(tmp_path / "authority", NETWORK)


def test_a_private_key_stays_in_its_home(authority, tmp_path):
    home = Home(tmp_path / "site")
    request = home.request_enrolment(SITE)
    grant = authority.sign(request, SITE)
    assert home.accept(grant).identity == SITE
    assert "PRIVATE" not in request + repr(grant)
    assert (home.keys / "key.pem").stat().st_mode & 0o077 == 0
    assert home.network() == NETWORK


def test_a_request_for_another_role_is_not_signed(authority, tmp_path):
    request = Home(tmp_path / "site").request_enrolment(pki.Identity("operator", SITE.name))
    with pytest.raises(pki.CertificateError, match="for the operator"):
        authority.sign(request, SITE)


def test_a_grant_is_useless_in_another_home(authority, tmp_path):
    grant = authority.sign(Home(tmp_path / "a").request_enrolment(SITE), SITE)
    other = Home(tmp_path / "b")
    other.request_enrolment(SITE)
    with pytest.raises(HomeError, match="not made in"):
        other.accept(grant)


def test_renewal_keeps_the_old_key_until_the_grant_arrives(authority, tmp_path):
    home = authority.enrol(tmp_path / "site", SITE)
    old = home.credential()
    request = home.request_enrolment(SITE)
    home.client_context()
    assert home.credential() == old
    new = home.accept(authority.sign(request, SITE))
    home.client_context()
    assert set(authority.revocation(SITE).serials) == {old.serial, new.serial}


@pytest.mark.parametrize("name", ["", "a/b", " a", "a\nb", "x" * 65, ".."])
def test_unusable_names_are_refused(name):
    with pytest.raises(pki.CertificateError):
        pki.Identity("site", name)
