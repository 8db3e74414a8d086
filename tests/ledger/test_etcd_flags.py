import pytest

from fedeffect.ledger import LedgerError
from fedeffect.ledger.etcd_process import checked_etcd, flag_to_skip_address_check

NEW = "peer-skip-client-san-verification"
OLD = f"experimental-{NEW}"


@pytest.mark.parametrize(("listed", "chosen"), [([OLD], OLD), ([OLD, NEW], NEW), ([NEW], NEW)])
def test_the_flag_is_named_as_this_etcd_names_it(tmp_path, listed, chosen):
    (program := tmp_path / "etcd").write_text(
        "#!/bin/sh\n" + "".join(f"echo '  --{flag}'\n" for flag in listed)
    )
    program.chmod(0o700)
    assert flag_to_skip_address_check(str(program)) == chosen


@pytest.mark.parametrize(
    ("says", "complaint"),
    [
        ("3.3.25", "is 3.3.25"),
        ("3.4.9", "is 3.4.9"),
        ("3.5.0", "corrupt"),
        ("3.5.2", "corrupt"),
        ("3.5.3", None),
        ("", "no version"),
        ("3.10.0", None),
    ],
)
def test_an_old_etcd_is_refused_by_its_version(tmp_path, monkeypatch, says, complaint):
    (program := tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {says}'\n")
    program.chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path))
    if complaint is None:
        assert checked_etcd() == str(program)
    else:
        with pytest.raises(LedgerError, match=complaint):
            checked_etcd()
