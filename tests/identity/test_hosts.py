import pytest
from click.testing import CliRunner
from cryptography import x509

from fedeffect.cli.network import network
from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.pki import Identity

HOST, IN_DNS = "klinik-zürich.example", "xn--klinik-zrich-klb.example"


def create(folder, host):
    return CliRunner().invoke(
        network, ["create", "net", "--authority", str(folder), "--coordinator", f"c1={host}"]
    )


def test_a_host_with_an_accent_is_kept_as_dns_spells_it(tmp_path):
    assert create(tmp_path / "authority", HOST).exit_code == 0
    home = Authority(tmp_path / "authority").enrol(tmp_path / "c1", Identity("coordinator", "c1"))
    assert home.network().coordinators[0].host == IN_DNS


@pytest.mark.parametrize("host", ["two..dots", "ü" * 70])
def test_a_host_that_dns_cannot_spell_is_refused_at_once(tmp_path, host):
    assert "is not NAME=HOST" in create(tmp_path / "authority", host).output


def test_a_network_that_was_created_with_such_a_host_can_enrol(tmp_path):
    authority = Authority.create(tmp_path / "authority", Network("net", (Replica("c1", HOST),)))
    home = authority.enrol(tmp_path / "c1", Identity("coordinator", "c1"))
    certificate = x509.load_pem_x509_certificate((home.keys / "certificate.pem").read_bytes())
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert names.get_values_for_type(x509.DNSName) == [IN_DNS]
