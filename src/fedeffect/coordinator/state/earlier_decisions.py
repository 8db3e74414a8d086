"""The withdrawals, removals and policies that releases up to 0.4.0 stored, as entries of the log.

Only what stands is carried over. A site brings its own rejoinings, since it must sign them.
"""

import msgspec

from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.records import SiteDecision
from fedeffect.exact.message import sha256
from fedeffect.ledger import View
from fedeffect.wire.decisions import Decision, SealedPolicy, numbered_policy, stamped_withdrawal


class _Stored(msgspec.Struct):
    """These fields of a site's record in the ledger, or of its withdrawal in a coordinator's home."""

    withdrawn: bool = False
    by_operator: bool = False
    left_at: int = 0
    left_before: tuple[int, ...] = ()
    policies: tuple[SealedPolicy, ...] = ()
    digest: str = ""


_decode = msgspec.json.Decoder(_Stored).decode


def in_ledger(view: View) -> list[SiteDecision]:
    found = []
    for site, key in {key.split("/")[1]: key for key in view.keys(records.SITES)}.items():
        last = _decode(value := view.get(key) or b"{}")
        last.digest = _digest(key, value)
        history = view.scan(f"{records.SITES}{site}/") if last.withdrawn else []
        for earlier in (_decode(record) for _, record in history):
            if not earlier.withdrawn and last.left_at in (earlier.left_at, *earlier.left_before):
                last.left_at = 0  # it had no stamp of its own, and kept that of one which has ended
        found += _entries(site, last)
    return found


def in_home(content: bytes, view: View) -> list[SiteDecision]:
    """Those that the ledger lacks. It knows better what became of the rest: the home may have been down."""
    found = []
    for site, kept in msgspec.json.decode(content, type=dict[str, _Stored]).items():
        if all(_digest(*record) != kept.digest for record in view.scan(f"{records.SITES}{site}/")):
            kept.withdrawn = True
            found += _entries(site, kept)
    return found


def _digest(key: str, value: bytes) -> str:
    return sha256(key.encode() + value)[:16]


def _entries(site: str, stored: _Stored) -> list[SiteDecision]:
    entries = [numbered_policy(each.key, each.number, each.content) for each in stored.policies]
    if stored.withdrawn and stored.by_operator:
        entries.append(Decision(kind="removal", name=f"removal/{stored.digest}"))
    elif stored.withdrawn and stored.left_at:
        entries.append(stamped_withdrawal(stored.left_at))
    elif stored.withdrawn:
        entries.append(Decision(kind="withdrawal", name=f"withdrawal/{stored.digest}"))
    return [SiteDecision(site, entry) for entry in entries]
