"""Carries into the local log what releases up to 0.4.0 kept in files of their own.

withdrawn       the site has withdrawn; from 0.4.0, the third line is that withdrawal's stamp
rejoined        from the third line, the stamps of the withdrawals that this machine has ended
rejoined.seen   the same, for those that another machine made
policy.seen     the latest sealed policy that the machine knew, and what its own file held then
"""

from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec

from fedeffect.site.access.policy import Policy
from fedeffect.site.decisions.keys import Seal, Signer
from fedeffect.site.decisions.local_log import LocalLog
from fedeffect.site.home import SiteHome
from fedeffect.wire.decisions import Decision, SealedPolicy, names, numbered_policy, stamped_withdrawal


class _Seen(msgspec.Struct):
    sealed: SealedPolicy
    own: Policy


def files(home: SiteHome) -> list[Path]:
    """In the order in which to delete them: a rejoining must not outlast a withdrawal with its stamp."""
    paths = (home.path / name for name in ("policy.seen", "rejoined", "rejoined.seen", "withdrawn"))
    return [path for path in paths if path.exists()]


def carried(home: SiteHome, local_log: LocalLog, signer: Signer) -> LocalLog:
    ended = {*_stamps(home.path / "rejoined"), *_stamps(home.path / "rejoined.seen")} - {0}
    if ended:
        ends = names(map(stamped_withdrawal, ended))
        local_log = local_log.learn(
            signer, [signer.signed(Decision(kind="rejoining", name="rejoining/0", ends=ends))]
        )
    if home.withdrawn_file.exists():
        stamp = next(iter(_stamps(home.withdrawn_file)), 0)
        if not stamp or stamp in ended:
            stamp = home.withdrawn_file.stat().st_mtime_ns
        local_log = local_log.learn(signer, [stamped_withdrawal(stamp)])
    with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        seen = msgspec.msgpack.decode((home.path / "policy.seen").read_bytes(), type=_Seen)
        local_log = _with_policy(local_log, seen, signer, Seal(home.pin_secret()))
    return local_log


def _with_policy(local_log: LocalLog, seen: _Seen, signer: Signer, seal: Seal) -> LocalLog:
    key, number = seen.sealed.key, seen.sealed.number
    ends = names(numbered_policy(key, before, b"") for before in range(number))
    entry = msgspec.structs.replace(numbered_policy(key, number, seen.sealed.content), ends=ends)
    local_log = local_log.learn(signer, [signer.signed(entry)])
    return replace(local_log, policy=seal.fingerprint(seen.own), applied=(entry.name,))


def _stamps(path: Path) -> list[int]:
    try:
        lines = path.read_text(errors="replace").splitlines()
    except (FileNotFoundError, PermissionError):  # 0.3.0 left them root's after `sudo`
        return []
    return [int(line) for line in lines[2:] if line.isdecimal()]
