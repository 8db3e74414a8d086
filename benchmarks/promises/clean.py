"""Audits a bundle, and works out what each site should have sent, from a clean copy of its table.

An audit shows that the estimate follows from the summaries. It cannot show that a summary follows from the
rows, and with noise on every count, nor can the counts. But the noise is keyed by the rows and a secret,
so a summary's hash is known. A row counted twice, a damaged block or a wrongly reused answer gives another.
"""

from collections.abc import Iterable
from functools import cache
from pathlib import Path
from tempfile import NamedTemporaryFile, TemporaryDirectory

import msgspec
from msgspec.structs import replace

from benchmarks.promises.record import Audited, sha256
from fedeffect import synth
from fedeffect.cohort.workspace import Workspace
from fedeffect.combining.bundle import AuditError, audit
from fedeffect.data.sources.source import Source
from fedeffect.disclosure.outgoing import outgoing
from fedeffect.exact.message import Message
from fedeffect.messages.protocol import NotEstimable
from fedeffect.messages.sealed import is_sealed
from fedeffect.site import answers
from fedeffect.site.access.policy import open_policy
from fedeffect.site.tables.snapshots import Snapshot, Snapshots

_SEATING = "seating.json"


def secret_of(site: str) -> bytes:
    """A fleet's sites have secrets that the checker knows."""
    return sha256(site.encode()).encode()


def copy_tables(world: synth.World, folder: Path, founders: Iterable[str]) -> None:
    """No hospital of a fleet accepts any other coordinators than the `founders`."""
    synth.write(world, folder)
    (folder / _SEATING).write_bytes(msgspec.json.encode([*enumerate(founders)]))
    for site in world.sites:
        _table(folder, site.name)


def audit_bytes(bundle: bytes, tables: Path) -> Audited:
    with NamedTemporaryFile() as file:
        file.write(bundle)
        file.flush()
        try:
            found = audit(Path(file.name))
        except AuditError as error:
            return Audited(file=sha256(bundle), error=str(error))
    due = {site: _summary(found.request, site, tables, summary) for site, summary in found.summaries.items()}
    sealed = tuple(due[site] for site, summary in found.summaries.items() if is_sealed(summary))
    return Audited(
        file=sha256(bundle),
        study=found.study,
        version=found.version,
        digest=found.digest,
        due=due,
        sealed=sealed,
    )


@cache
def _table(folder: Path, site: str) -> Snapshot:
    (snapshots := folder / site).mkdir(exist_ok=True)
    return Snapshots(snapshots, Source(path=str(folder.absolute() / f"{site}.parquet"))).current()


def _summary(request: Message, site: str, tables: Path, sent: Message) -> str:
    """Of what was `sent`, it reads only whether it is sealed, and whether the budget raised its noise."""
    seals, more_noise = is_sealed(sent), tuple(sent.arrays["more_noise"].tolist())
    table, release = _table(tables, site), replace(open_policy().release, seal=seals, site_secret=True)
    limits = replace(release.limits(table.version, secret_of(site)), more_noise=more_noise)
    if seals:
        limits = replace(limits, seating=(tables / _SEATING).read_text())
    with TemporaryDirectory() as scratch:
        try:
            draft = answers.answer(request, site, table, limits, Workspace(Path(scratch)))
        except NotEstimable as refusal:
            return f"a refusal: {refusal}"
        return sha256(outgoing(request, site, draft, limits).summary.encode())
