import io
import json
import zipfile

import numpy as np
import pytest
from msgspec import structs

from fedeffect.combining.bundle import SEAL_BYTES, AuditError, audit, pack_bundle, read_bundle
from fedeffect.exact.message import Message, sha256
from fedeffect.messages.methods import METHOD
from tests.combining.studies import binary


def pack(estimate=None, **replaced):
    study = binary()
    summaries = {site: summary.encode() for site, summary in (study.summaries | replaced).items()}
    return pack_bundle(
        (estimate or study.estimate).encode(),
        study.request.encode(),
        summaries,
        study="s1",
        version=2,
        opening=study.opening.encode(),
    )


def resealed(change):
    """Alters the members as a careful forger would, leaving a valid archive and checksum."""
    with zipfile.ZipFile(io.BytesIO(pack())) as archive:
        members = {name: archive.read(name) for name in archive.namelist()}
    change(members)
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, content in members.items():
            archive.writestr(name, content)
        archive.comment = bytes(SEAL_BYTES)
    body = buffer.getvalue()[:-SEAL_BYTES]
    return body + sha256(body).encode()


def with_a_forged_member(name, *, listed):
    """It comes first, so a reader that takes the first of a name, or ignores the index, finds it."""
    buffer = io.BytesIO()
    with zipfile.ZipFile(io.BytesIO(pack())) as true, zipfile.ZipFile(buffer, "w") as archive:
        archive.writestr(name, b'{"effect": 0.5}')
        archive.filelist[:] = archive.filelist * listed
        archive.NameToInfo.clear()
        for each in true.namelist():
            archive.writestr(each, true.read(each))
        archive.comment = bytes(SEAL_BYTES)
    body = buffer.getvalue()[:-SEAL_BYTES]
    return body + sha256(body).encode()


@pytest.mark.parametrize("name", ["estimate.json", "./estimate.json", "Estimate.json"])
@pytest.mark.parametrize("listed", [True, False])
def test_a_second_estimate_fails_the_audit(audited, name, listed):
    with pytest.raises(AuditError, match="altered"):
        audited(with_a_forged_member(name, listed=listed))


@pytest.fixture
def audited(tmp_path):
    def check(data):
        (tmp_path / "bundle").write_bytes(data)
        return audit(tmp_path / "bundle")

    return check


def test_a_bundle_passes_and_gives_back_what_went_in(audited):
    bundle = audited(pack())
    assert (bundle.study, bundle.version, bundle.digest) == ("s1", 2, binary().estimate.digest())
    assert bundle.estimate == binary().estimate
    assert bundle.summaries.keys() == binary().summaries.keys()


def test_any_damaged_or_missing_byte_is_caught(tmp_path):
    data, path = pack(), tmp_path / "bundle"
    for at in [*range(0, len(data), 97), *range(len(data) - 200, len(data))]:
        for damaged in (data[:at], data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]):
            path.write_bytes(damaged)
            with pytest.raises(AuditError, match=r"not a bundle|checksum"):
                read_bundle(path)


@pytest.mark.parametrize(
    ("member", "named"), [("estimate.json", "The estimate"), ("request", "The request"), (None, "site_01")]
)
def test_an_altered_or_missing_member_is_named(audited, member, named):
    member = member or f"summaries/{binary().estimate.sites[1].summary}"
    with pytest.raises(AuditError, match=f"{named}.* was altered"):
        audited(resealed(lambda members: members.update({member: members[member] + b" "})))
    with pytest.raises(AuditError, match=f"{named}.* is missing"):
        audited(resealed(lambda members: members.pop(member)))


def test_a_forged_figure_fails_even_when_every_hash_holds(audited):
    estimate = binary().estimate
    nudged = structs.replace(estimate.effect, estimate=float(np.nextafter(estimate.effect.estimate, 1)))
    with pytest.raises(AuditError, match=r"differs in: effect\."):
        audited(pack(structs.replace(estimate, effect=nudged)))


def test_a_dropped_site_fails(audited):
    estimate = binary().estimate
    with pytest.raises(AuditError, match="does not list the summaries' sites"):
        audited(pack(structs.replace(estimate, sites=estimate.sites[1:])))


@pytest.mark.parametrize("spoil", [lambda arrays: {}, lambda arrays: {k: 0 * v for k, v in arrays.items()}])
def test_a_senseless_summary_fails_with_its_sites_name(audited, spoil):
    estimate, summary = binary().estimate, binary().summaries["site_00"]
    forged = Message(summary.meta, spoil(summary.arrays))
    sites = (structs.replace(estimate.sites[0], summary=sha256(forged.encode())), *estimate.sites[1:])
    with pytest.raises(AuditError, match="site_00"):
        audited(pack(structs.replace(estimate, sites=sites), site_00=forged))


def test_a_later_format_or_method_asks_for_an_upgrade(audited):
    def later_format(members):
        members["manifest.json"] = json.dumps({"format": 2}).encode()

    for data in (resealed(later_format), pack(structs.replace(binary().estimate, method=METHOD + 1))):
        with pytest.raises(AuditError, match="Upgrade"):
            audited(data)
