"""Bundles: an estimate with all that is needed to recompute it, and the offline audit.

A bundle is a zip archive of `manifest.json`, `estimate.json`, `request`, `summaries/<SHA-256>` and, if any
summary is sealed, `opening`. The manifest names the estimate by its hash, and the estimate names the rest by
theirs, so the digest alone pins every number. The archive's comment is the SHA-256 of all bytes before
it, which catches damage to the parts that no other hash covers. Hashes prove consistency, not origin:
an auditor compares the digest with the published one.
"""

import io
import re
import zipfile
import zlib
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec

from fedeffect.combining.dispatch import recompute
from fedeffect.combining.estimate.types import Estimate
from fedeffect.exact.message import Message, canonical_json, sha256
from fedeffect.messages.methods import METHOD

FORMAT = 1
SEAL_BYTES = 64
LARGEST_MEMBER_BYTES = 1 << 30  # far above any real member, so that a crafted archive cannot exhaust memory
_MEMBER = re.compile(r"manifest\.json|estimate\.json|request|opening|summaries/[0-9a-f]{64}")
_LOCAL_HEADER_BYTES = 30


class AuditError(Exception):
    """The bundle is damaged, was altered, or does not give the estimate that it holds."""


class Manifest(msgspec.Struct, frozen=True):
    format: int
    digest: str
    study: str
    version: int


@dataclass(frozen=True)
class Bundle:
    """A bundle whose hashes all hold. `study` and `version` are labels, outside the digest."""

    study: str
    version: int
    digest: str
    estimate: Estimate
    request: Message
    summaries: Mapping[str, Message]
    encoded: bytes = b""
    """The estimate as it was stored. An old one may encode otherwise today."""
    opening: Message | None = None


def pack_bundle(
    estimate: bytes,
    request: bytes,
    summaries: Mapping[str, bytes],
    *,
    study: str,
    version: int,
    opening: bytes | None = None,
) -> bytes:
    """A bundle's bytes, from the stored bytes of the estimate, its request and each site's summary."""
    manifest = Manifest(FORMAT, sha256(estimate), study, version)
    members = {
        "manifest.json": canonical_json(manifest),
        "estimate.json": estimate,
        "request": request,
        **{f"summaries/{sha256(summary)}": summary for _, summary in sorted(summaries.items())},
    }
    if opening is not None:
        members["opening"] = opening
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, content in members.items():
            is_masked = opening is not None and name.startswith("summaries/")  # so it would not shrink
            archive.writestr(
                zipfile.ZipInfo(name), content, zipfile.ZIP_STORED if is_masked else zipfile.ZIP_DEFLATED
            )
        archive.comment = bytes(SEAL_BYTES)
    body = buffer.getvalue()[:-SEAL_BYTES]
    return body + sha256(body).encode()


def write_bundle(
    path: Path,
    estimate: bytes,
    request: bytes,
    summaries: Mapping[str, bytes],
    *,
    study: str,
    version: int,
    opening: bytes | None = None,
) -> None:
    path.write_bytes(pack_bundle(estimate, request, summaries, study=study, version=version, opening=opening))


def read_bundle(path: Path) -> Bundle:
    """Read a bundle and check every hash, without recomputing. Raises `AuditError`, or `OSError`."""
    data = path.read_bytes()
    if not data.startswith(b"PK"):
        raise AuditError(f"{path} is not a bundle. `fedeffect export` writes one.")
    if sha256(data[:-SEAL_BYTES]).encode() != data[-SEAL_BYTES:]:
        raise AuditError(f"{path} is cut short, damaged or altered: its checksum does not match.")
    try:
        with zipfile.ZipFile(io.BytesIO(data)) as archive:
            return _unpack(archive)
    except (
        zipfile.BadZipFile,
        zlib.error,
        EOFError,
        RuntimeError,  # encrypted, compressed in an unknown way, or nested too deeply
        ValueError,
        msgspec.DecodeError,
    ) as error:
        raise AuditError(f"{path} is not a valid bundle: {error}") from error


def audit(path: Path) -> Bundle:
    """Check every hash, recompute the estimate, and raise `AuditError` unless the bytes match."""
    bundle = read_bundle(path)
    try:
        recomputed = recompute(bundle.encoded, bundle.request, bundle.summaries, bundle.opening)
    except (ValueError, LookupError, ArithmeticError, msgspec.ValidationError) as error:
        raise AuditError(f"The estimate cannot be recomputed from this bundle: {error}") from error
    if recomputed != bundle.encoded:
        stored = msgspec.json.decode(bundle.encoded)
        found = msgspec.json.decode(recomputed)
        fields = [name for name in stored | found if stored.get(name) != found.get(name)]
        raise AuditError(
            f"The summaries give an estimate with digest {sha256(recomputed)}, not {bundle.digest}. "
            f"It differs in: {', '.join(fields) or 'its encoding'}."
        )
    return bundle


def _check_layout(archive: zipfile.ZipFile) -> None:
    """Every reader must find the same members, whether it takes the first of a name or ignores the index."""
    members, end = archive.infolist(), 0
    if len({each.filename for each in members}) < len(members):
        raise AuditError("The bundle was altered: two of its members have the same name.")
    for each in members:
        if not _MEMBER.fullmatch(each.orig_filename) or each.header_offset != end:
            raise AuditError("The bundle was altered: it holds something that is no part of an estimate.")
        end += _LOCAL_HEADER_BYTES + len(each.filename) + each.compress_size
    if end != archive.start_dir:
        raise AuditError("The bundle was altered: it holds something that is no part of an estimate.")


def _unpack(archive: zipfile.ZipFile) -> Bundle:
    text = _member(archive, "manifest.json", "The manifest")
    _require("bundle format", msgspec.json.decode(text, type=dict).get("format"), FORMAT)
    _check_layout(archive)
    manifest = msgspec.json.decode(text, type=Manifest)
    text = _member(archive, "estimate.json", "The estimate", manifest.digest)
    _require("method version", msgspec.json.decode(text, type=dict).get("method"), METHOD)
    estimate = Estimate.decode(text)
    request = Message.decode(_member(archive, "request", "The request", estimate.round))
    summaries = {
        site.site: Message.decode(
            _member(archive, f"summaries/{site.summary}", f"The summary of {site.site}", site.summary)
        )
        for site in estimate.sites
        if site.summary is not None
    }
    opening = None
    if estimate.opening:
        opening = Message.decode(_member(archive, "opening", "The opening", estimate.opening))
    elif "opening" in archive.namelist():
        raise AuditError("The bundle was altered: it holds something that is no part of an estimate.")
    return Bundle(
        manifest.study, manifest.version, manifest.digest, estimate, request, summaries, text, opening
    )


def _require(what: str, found: object, newest: int) -> None:
    if found not in range(1, newest + 1):
        raise AuditError(
            f"The bundle has {what} {found}, and this release knows up to {newest}. Upgrade fedeffect."
        )


def _member(archive: zipfile.ZipFile, name: str, what: str, digest: str | None = None) -> bytes:
    try:
        info = archive.getinfo(name)
    except KeyError:
        raise AuditError(f"{what} is missing from the bundle.") from None
    if info.file_size > LARGEST_MEMBER_BYTES:
        raise AuditError(f"{what} is larger than any that fedeffect writes.")
    content = archive.read(info)
    if digest is not None and sha256(content) != digest:
        raise AuditError(f"{what} was altered: it does not have the hash {digest}.")
    return content
