import pytest

from fedeffect.ledger.etcd import flag_to_skip_address_check

NEW = "peer-skip-client-san-verification"
OLD = f"experimental-{NEW}"


@pytest.mark.parametrize(("listed", "chosen"), [([OLD], OLD), ([OLD, NEW], NEW), ([NEW], NEW)])
def test_the_flag_is_named_as_this_etcd_names_it(tmp_path, listed, chosen):
    (program := tmp_path / "etcd").write_text(
        "#!/bin/sh\n" + "".join(f"echo '  --{flag}'\n" for flag in listed)
    )
    program.chmod(0o700)
    assert flag_to_skip_address_check(str(program)) == chosen
