"""Takes the entries of each site's log, and gives one of its machines the lease."""

from collections.abc import Callable

from fedeffect.coordinator.cluster.decision_keeper import DecisionKeeper
from fedeffect.coordinator.cluster.restores import EVERY_SITE, Restores, undescribed
from fedeffect.coordinator.components import Components
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.roster import as_noted
from fedeffect.coordinator.waiting import now
from fedeffect.exact.message import sha256
from fedeffect.ledger.tasks import for_each
from fedeffect.wire import api
from fedeffect.wire.decisions import (
    MAX_ENTRIES,
    NOT_LEASED,
    NOTES,
    Decision,
    Exchange,
    Exchanged,
    Kind,
    SealedPolicy,
    Size,
    names,
    place_of,
    stamped_withdrawal,
)

FENCES_AT_ONCE = 8  # a judgement


def _gives_way(held: records.SiteMembership, size: Size) -> bool:
    """A hospital's machines may have registered different tables, and the largest counts."""
    before = Size(rows=held.rows, most_rows=held.most_rows)
    return held == undescribed(before) and before.rows < size.rows


class DecisionService:
    def __init__(
        self, components: Components, keeper: DecisionKeeper, restores: Restores, wake: Callable[[str], None]
    ) -> None:
        """`wake` ends a site's poll."""
        self._components, self._keeper, self._restores, self._wake = components, keeper, restores, wake
        self._ledger_cache, self._roster = components.ledger_cache, components.ledger_cache.roster

    async def exchange(self, site: str, exchange: Exchange, enrolled_at: float = 0.0) -> Exchanged:
        await self._catch_up()
        if any(entry.kind in NOTES for entry in exchange.entries):
            raise Denied(400, f"Only coordinators make entries of the kinds {', '.join(NOTES)}.")
        held = {*self._roster.log(site).entries, *self._roster.machines.get(site, ())}
        if len(held | {entry.id for entry in exchange.entries}) > MAX_ENTRIES:
            raise Denied(413, f"The log of {site} has its limit of {MAX_ENTRIES:,} decisions.")
        await self._keeper.enter(site, self._restores.doubts_since(enrolled_at))
        if exchange.place:
            await self._keeper.enter(site, [Decision(kind="machine", name=exchange.place)])
        await self._keeper.enter(site, exchange.entries)
        if exchange.registered:
            await self.note_size(site, exchange.registered.most_rows or exchange.registered.rows)
        await self._restores.hear(site, exchange)
        if site in self._roster.unconfirmed and self._restores.had_joined(site, exchange):
            await self._keep_listed(site, exchange.registered or self._restores.bound_on(site))
        if self._may_take_over(site, exchange):
            key = records.turn_key(site, self._roster.lease(site).turn + 1)
            await self._components.ledger.create(key, exchange.node.encode())
            await self._ledger_cache.sync()
            self._wake(site)
        log, lease = self._roster.log(site), self._roster.lease(site)
        await self._make_final(site)
        news = log.page_without({*exchange.holds})
        return Exchanged(
            holds=tuple(log.entries),
            entries=news,
            lease=lease,
            era=self._components.ledger.era,
            fork=self._components.ledger.fork,
            may_be_old=self._ledger_cache.may_be_old(),
            voters=self._components.ledger.mesh.voters,
            tally=self._restores.tally(),
        )

    async def withdraw(self, site: str, stamp: int = 0) -> None:
        """For a site that keeps no log. A repeat of a `stamp` does not undo the rejoining that ended it."""
        await self._require_known(site)
        if stamp:
            await self._keeper.enter(site, [stamped_withdrawal(stamp)])
        elif not self._roster.log(site).standing("withdrawal"):
            await self._append(site, "withdrawal")
        await self._make_final(site)

    async def keep_policy(self, site: str, policy: SealedPolicy) -> None:
        """Likewise. Two machines may use one number, so the name has a hash too."""
        await self._catch_up()
        if all(entry.content != policy.content for entry in self._roster.log(site).entries.values()):
            name = f"policy/{policy.key}/{sha256(policy.content)[:16]}/{policy.number}"
            await self._keeper.enter(
                site, [Decision(kind="policy", name=name, key=policy.key, content=policy.content)]
            )
        await self._make_final(site)

    async def remove(self, site: str) -> None:
        await self._require_known(site)
        if not self._roster.log(site).standing("removal"):
            await self._append(site, "removal")
        await self._restores.settle_departure(site)
        await self._make_final(site)

    async def admit(self, site: str, protocol: int, lease: str | None) -> bool:
        """Whether to take the site's registration, which ends any removal."""
        await self._catch_up()
        log = self._roster.log(site)
        if log.standing("withdrawal"):
            if protocol < api.PROTOCOL:  # it might repeat the news as a withdrawal of its own, for ever
                raise Denied(409, f"{site} has withdrawn. It can rejoin once it is upgraded.")
            return False
        self.check_lease(site, lease or ("" if self._roster.lease(site).node else None))
        if removals := log.standing("removal"):
            if protocol < api.PROTOCOL:  # it could only hold studies up
                raise Denied(409, f"The operator has removed {site}. It rejoins once it is upgraded.")
            await self._append(site, "return", names(removals))
        return True

    async def note_size(self, site: str, most_rows: int) -> None:
        if most_rows > self._roster.most_rows.get(site, -1):
            await self._keeper.enter(site, [Decision(kind="size", name="size", number=as_noted(most_rows))])

    def check_lease(self, site: str, lease: str | None) -> None:
        self._restores.require_settled()
        if self._roster.log(site).standing("doubt"):
            raise Denied(NOT_LEASED, f"{site} must confirm that it takes part, with `fedeffect site rejoin`.")
        if lease not in (None, str(self._roster.lease(site))):
            raise Denied(NOT_LEASED, f"Another machine answers for {site}, or its hospital has decided anew.")

    def is_vacant(self, site: str, node: str) -> bool:
        """Whether this node should answer in place of the one that has the lease."""
        self._restores.require_settled()
        holder = self._roster.lease(site).node
        if node in ("", holder) or self._roster.log(site).standing("withdrawal"):
            return False
        since = self._roster.turn_seen_at.get(site)
        return since is None or self._components.presence.should_relieve(site, holder, node, since, now())

    async def _keep_listed(self, site: str, size: Size) -> None:
        """Stands in for a registration that a restore has lost, while a doubt bars the next."""
        held, member = self._roster.sites.get(site), undescribed(size)
        if held is None or _gives_way(held, size):
            await self._components.ledger.create(self._roster.next_key(site), records.encode(member))
            await self._ledger_cache.sync()

    def _may_take_over(self, site: str, exchange: Exchange) -> bool:
        holder = self._roster.lease(site).node
        is_same_place = place_of(holder) == place_of(exchange.node)
        is_restart = exchange.starting and is_same_place and holder != exchange.node
        return is_restart or self.is_vacant(site, exchange.node)

    async def _catch_up(self) -> None:
        await self._ledger_cache.sync()
        self._restores.require_settled()

    async def _require_known(self, site: str) -> None:
        await self._catch_up()
        if site not in self._roster.sites:
            raise Denied(404, f"No site named {site!r} has registered.")

    async def _append(self, site: str, kind: Kind, ends: tuple[str, ...] = ()) -> None:
        """The entry follows from the log, so one call to two coordinators makes one entry."""
        log = self._roster.log(site)
        entry = Decision(kind=kind, name=f"{kind}/{log.digest}", number=log.next_number, ends=ends)
        await self._keeper.enter(site, [entry])

    async def _make_final(self, site: str) -> None:
        """No entry is shown or acknowledged before this, whoever wrote it."""
        log, has_left = self._roster.log(site), site in self._roster.withdrawn
        if has_left or log.rejected:
            self._wake(site)
            key = f"{records.FENCED}{site}/{log.digest}"
            await self._fence_versions(key, lambda study: has_left or study in log.rejected)
        await self._keeper.secure(site, EVERY_SITE)

    async def _fence_versions(self, key: str, is_out_of: Callable[[str], bool]) -> None:
        """A coordinator may have read the register just before a withdrawal, and be about to publish.

        One that begins from a later stage reads it afterwards. `key` notes that this has been done, since a
        site repeats its withdrawal.
        """
        if (view := await self._ledger_cache.sync()).get(key) is not None:
            return

        async def fence(study: str) -> None:
            if (value := view.get(records.STUDIES + study)) is not None:
                submitted = records.decode_submitted(value)
                number, stage = records.latest_stage(view, study, submitted)
                if stage.round and (stage.round.final or submitted.dry_run) and not stage.closed:
                    await self._components.stages.fence(study, number, stage)

        studies = [line.id for line in self._ledger_cache.order if not line.closed and is_out_of(line.id)]
        await for_each(studies, fence, FENCES_AT_ONCE)
        await self._components.ledger.create(key, b"")
