"""Keeps withdrawals and removals in a coordinator's home, since a site that has left may never say so again.

Each names the site's records that came before it. A ledger that ends with one of those has lost the
withdrawal. So has one that lacks it and has served no later era, whatever it ends with. Any other has it, or
may have heard from the site since.
"""

import asyncio
import logging

import msgspec
from msgspec.structs import replace

from fedeffect.coordinator.cluster.eras import MARKS, last_rank
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.ledger_cache import LedgerCache
from fedeffect.coordinator.state.records import SiteMembership
from fedeffect.exact.message import sha256
from fedeffect.identity.home import Home, write_file
from fedeffect.ledger import Ledger, View
from fedeffect.ledger.interface import MAX_VALUE_BYTES
from fedeffect.wire.site_api import SealedPolicy

log = logging.getLogger(__name__)

_UNKNOWN = SiteMembership(rows=0, extract_date=None, columns=msgspec.Raw(b"[]"))


class _Withdrawal(msgspec.Struct, frozen=True):
    number: int
    rejoin: str | None
    by_operator: bool
    follows: frozenset[str]
    digest: str = ""
    rank: int = 0
    """That of the era in which this home learned of it."""
    left_at: int = 0
    policies: tuple[SealedPolicy, ...] = ()

    def is_lost_from(self, history: list[tuple[str, bytes]], rank: int) -> bool:
        """`history` has the site's records, in a ledger whose last era has this rank."""
        if not history:  # the site joined later. A removal would end as soon as it registered
            return not self.by_operator
        if _digest(*history[-1]) in self.follows:
            return True
        if rank > self.rank or any(_digest(*record) == self.digest for record in history):
            return False
        members = [msgspec.json.decode(value, type=SiteMembership) for _, value in history]
        last = members[-1]
        if self.by_operator:
            return not last.withdrawn
        if self.left_at and not any(self.left_at in (each.left_at, *each.left_before) for each in members):
            return True  # so no rejoining there has ended it
        has_left = last.withdrawn and not last.by_operator
        return not has_left and last.rejoin in (None, self.rejoin)

    def has_later_policy(self, member: SiteMembership) -> bool:
        numbers = {each.key: each.number for each in member.policies}
        return any(each.number > numbers.get(each.key, 0) for each in self.policies)


def _digest(key: str, value: bytes) -> str:
    return sha256(key.encode() + value)[:16]


class KeptWithdrawals:
    def __init__(self, home: Home) -> None:
        self._path, self._turn = home.path / "record" / "withdrawals.json", asyncio.Lock()
        self._kept: dict[str, _Withdrawal] = {}
        try:
            self._kept = msgspec.json.decode(self._path.read_bytes(), type=dict[str, _Withdrawal])
        except FileNotFoundError:
            pass
        except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:  # the ledger will refill it
            log.error("cannot read the home's withdrawals", extra={"cause": str(error)})

    def forget(self) -> None:
        """For a home that founds a new network, which nobody has left."""
        self._path.unlink(missing_ok=True)
        self._kept = {}

    async def restate(self, ledger: Ledger) -> None:
        """Writes again those that a restored ledger has lost."""
        rank = last_rank(view := await ledger.view_of(records.SITES, MARKS))
        for site, kept in self._kept.items():
            history = view.scan(f"{records.SITES}{site}/")
            key, value = history[-1] if history else (records.site_key(site, 0), records.encode(_UNKNOWN))
            member = last = msgspec.json.decode(value, type=SiteMembership)
            if is_lost := kept.is_lost_from(history, rank):
                member = replace(member, rejoin=kept.rejoin, left_at=kept.left_at)
                member = replace(member, withdrawn=True, by_operator=kept.by_operator)
            elif not (last.withdrawn and kept.has_later_policy(last)):
                continue
            if len(records.encode(later := member.keeping(*kept.policies))) <= MAX_VALUE_BYTES:
                member = later
            if is_lost or member != last:
                await ledger.create(records.site_key(site, _number(key) + 1), records.encode(member))
                log.warning("withdrawn again" if is_lost else "policy kept again", extra={"site": site})

    async def save(self, ledger_cache: LedgerCache) -> None:
        """Raises OSError if the home cannot be written."""
        async with self._turn:
            roster = ledger_cache.roster
            kept = {
                s: each for s, each in self._kept.items() if s in roster.withdrawn or s not in roster.sites
            }
            for site in roster.withdrawn:
                if site not in kept or kept[site].number != roster.entry(site).number:
                    kept |= self._latest(ledger_cache.view, site, roster.left_at(site))
            if kept != self._kept:
                await asyncio.to_thread(self._write, msgspec.json.encode(kept, order="deterministic"))
                self._kept = kept

    def _latest(self, view: View, site: str, left_at: int) -> dict[str, _Withdrawal]:
        """Nothing, if the view does not have the site's withdrawal yet."""
        history = view.scan(f"{records.SITES}{site}/")
        if not history or not (last := msgspec.json.decode(history[-1][1], type=SiteMembership)).withdrawn:
            return {}
        follows = frozenset(_digest(*record) for record in history[:-1])
        digest, rank = _digest(*history[-1]), last_rank(view)
        if before := self._kept.get(site):  # a later restore may be of the history that the last one left
            follows, rank = follows | (before.follows - {digest}), max(rank, before.rank)
        number, left_at = _number(history[-1][0]), max(left_at, last.left_at)
        return {
            site: _Withdrawal(
                number, last.rejoin, last.by_operator, follows, digest, rank, left_at, last.policies
            )
        }

    def _write(self, content: bytes) -> None:
        self._path.parent.mkdir(exist_ok=True)
        write_file(self._path, content)


def _number(key: str) -> int:
    return int(key.rpartition("/")[2])
