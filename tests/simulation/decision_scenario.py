"""One hospital on several machines, whose people decide while disks and the whole network go back in time.

The histories are drawn at random. The checkers know only what people did and what was acknowledged, and
never read a log.
"""

import asyncio
import math
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass, field, replace

from fedeffect.coordinator.cluster.restores import HEARING_S
from fedeffect.coordinator.services.denied import Denied
from fedeffect.identity import pki
from fedeffect.site.access.policy import ColumnRules, Policy, PolicyError
from fedeffect.site.decisions.keys import Seal, Signer
from fedeffect.site.decisions.local_log import LocalLog
from fedeffect.site.decisions.machine import Machine
from fedeffect.site.decisions.policies import Policies
from fedeffect.wire import api, site_api
from fedeffect.wire.decisions import RESTORE, names
from tests.coordinator.toy import COLUMNS, Caller, HomeInMemory, install
from tests.simulation.loop import now
from tests.simulation.restore_scenario import relabelled, restart

SITE, SENSITIVE = "county", ("hiv", "ward", "postcode")
SEAL = Seal(b"the hospital's secret")
STUDIES = ("s1", "s2", "s3")
MISTAKE = "mistake"
PATIENCE_S = 4


def signer(name=SITE, root_key=pki.new_key()):  # noqa: B008 (all are of one network)
    root, key = pki.root_certificate(root_key, "members"), pki.new_key()
    request = pki.signing_request(key, pki.Identity("site", name))
    return Signer(key, pki.member_certificate(request, root, root_key, 1, None), root)


SIGNER = signer()


def policy_denying(columns):
    return Policy(columns=ColumnRules(any=("*",), never=tuple(sorted(columns))))


def denied_by(policy):
    return {column for column in SENSITIVE if not policy.columns.roles(column)}


@dataclass(frozen=True)
class Disk:
    local_log: LocalLog = field(default_factory=LocalLog)
    file: Policy = field(default_factory=lambda: policy_denying(()))
    is_mistyped: bool = False
    seen: tuple = ()
    """For the checkers: the versions of the file that a node has read here."""
    unsent: tuple = ()
    """For the checkers: the restrictions that this disk holds, and no exchange of its own has carried."""


@dataclass
class Restriction:
    """A withdrawal, the denial of a column, the rejection of a study, or a mistake in a machine's policy."""

    of: str
    made_at: float
    acknowledged_at: float = math.inf


class History:
    def __init__(self, world):
        self.world, self.restrictions = world, []
        self.lifted_at = defaultdict(lambda: -1.0)
        """When a person last rejoined, or allowed each column."""
        self.answers, self.restored_at = [], -1.0
        """No machine can learn of an answer that a restore has lost."""
        self.doubted_at, self.rejoined_at, self.removed_at = -1.0, 0.0, -1.0
        self.may_have_lost = False
        """Whether a restore in doubt came after a withdrawal, a removal or another doubt."""
        self.unsettled_at = -1.0
        """The last restore that may need a person though nothing acknowledged was lost."""

    def accepted(self, node, refused, term_began_at, sent_at):
        for each in self.restrictions:
            if each.acknowledged_at < sent_at and self.lifted_at[each.of] < each.made_at:
                self.world.check(each.of != SITE, "withdrawal holds", f"{node} answered despite {each}")
                is_kept = each.of in refused or each.made_at < self.doubted_at  # a person has checked
                checker = "rejection holds" if each.of in STUDIES else "denial holds"
                self.world.check(is_kept, checker, f"{node} answered despite {each}")
        self.world.check(
            not self.lifted_at[SITE] < self.doubted_at < sent_at, "silent in doubt", f"{node} answered"
        )
        for other, began, ended in self.answers:
            is_between = other != node and max(term_began_at, self.restored_at) < began and ended < sent_at
            self.world.check(not is_between, "one machine", f"{node} did not know that {other} had answered")
        self.answers = [*self.answers[-200:], (node, sent_at, now())]
        self.world.tally["answers"] += 1

    def may_be_out(self):
        """What a restore has lost can come back from a disk, unseen by the rejoining that followed."""
        withdrawals = (each.acknowledged_at for each in self.restrictions if each.of == SITE)
        return (
            self.may_have_lost
            or max([self.doubted_at, self.unsettled_at, self.removed_at, *withdrawals]) >= self.rejoined_at
        )

    def doubt(self):
        has_withdrawn = any(each.of == SITE for each in self.restrictions)
        self.may_have_lost = has_withdrawn or max(self.doubted_at, self.removed_at) >= 0
        self.doubted_at = now()


class HospitalMachine(Caller):
    """It does with `LocalLog` and `Machine` what `site.decisions.membership` and the node do."""

    def __init__(self, world, name, history):
        super().__init__(world, name)
        self.history, self.disk, self.is_cut_off = history, Disk(), False
        self.machine, self._task, self._looks = None, None, 0
        self.policies = Policies(SIGNER, SEAL, name)
        self.has_called = self.is_known = False

    @property
    def has_run_in_step(self):
        return self.machine is not None and self.machine.has_been_in_step

    def start(self):
        if self._task is None:
            self.machine = Machine(f"{self.name}.{self.world.random.getrandbits(32)}")
            self._task = asyncio.create_task(self._run(self.machine))
            self._task.add_done_callback(lambda task: task.cancelled() or task.result())

    def stop(self):
        if self._task:
            self._task.cancel()
        self._task = self.machine = None

    async def ask(self, work):
        async with asyncio.timeout(PATIENCE_S):
            while self.is_cut_off:
                await asyncio.sleep(0.2)
            return await self.call(lambda coordinator: work(coordinator.sites), 2.3)

    async def reconcile(self, machine, carried=()):
        while True:
            request, asked_at, self.has_called = machine.request(self.disk.local_log), now(), True
            reply = await self.ask(lambda sites, request=request: sites.decisions.exchange(SITE, request))
            self.is_known = True
            local_log = self.disk.local_log.exchanged(
                SIGNER, reply, machine.node, is_news=machine.has_been_in_step
            )
            if local_log.entries != self.disk.local_log.learn(SIGNER, reply.entries).entries:
                self.world.check(
                    self.disk.local_log.is_withdrawn, "rejoining holds", "a machine withdrew unasked"
                )
                self.history.restrictions.append(made := Restriction(SITE, now()))
                carried = *carried, made
            self.disk = replace(self.disk, local_log=local_log)
            machine.exchanged(self.disk.local_log, reply, asked_at, now())
            if not machine.is_behind(self.disk.local_log, now()):
                break
        for each in carried:
            each.acknowledged_at = min(each.acknowledged_at, now())

    async def _run(self, machine):
        cursor, terms, term_began_at = "", 0, 0.0
        while True:
            try:
                local_log = self._look()
                self.disk = replace(self.disk, local_log=local_log)
                if machine.is_behind(local_log, now()):
                    await self.reconcile(machine, self._readable())
                if terms != machine.terms:
                    terms, term_began_at = machine.terms, now()
                standing = machine.standing(self.disk.local_log, now())
                if standing == "withdrawn":
                    await asyncio.sleep(2)
                    machine.lost_contact()
                    continue
                if standing == "answering":
                    with suppress(Denied, PolicyError):
                        await self._answer(machine, self._settled_policy(), term_began_at)
                poll = site_api.Poll(cursor=cursor, protocol=api.PROTOCOL, node=machine.node)
                work = await self.ask(lambda sites, poll=poll: sites.poll(SITE, poll))
                machine.polled(work, now())
                cursor = work.cursor
            except TimeoutError:
                machine.lost_contact()

    def _look(self):
        self._looks += 1
        disk, nonce = self.disk, f"{self.name}-{self._looks}"
        if disk.is_mistyped:
            return self.policies.enter_mistake(disk.local_log, nonce)
        if disk.seen[-1:] != (disk.file,):
            self.disk = replace(disk, seen=(*disk.seen, disk.file))
        return self.policies.enter(disk.local_log, disk.file, nonce)

    def _readable(self):
        """No exchange carries a denial that has only ever been in a mistyped file."""
        unread = {*SENSITIVE}.difference(*(denied_by(file) for file in self.disk.seen[-1:]))
        return tuple(each for each in self.disk.unsent if not (self.disk.is_mistyped and each.of in unread))

    def _settled_policy(self):
        local_log, own = self.disk.local_log, self.disk.file
        if self.disk.is_mistyped or not self.policies.has_entered(local_log, own):
            raise PolicyError
        self.disk = replace(self.disk, local_log=self.policies.note(local_log, own))
        return self.policy

    @property
    def policy(self):
        return self.policies.in_force(self.disk.local_log, self.disk.file)

    async def _answer(self, machine, policy, term_began_at):
        """A registration stands for any answer, since the same check of the lease lets both in."""
        offer, lease = site_api.Registration(rows=100, columns=COLUMNS, protocol=api.PROTOCOL), machine.lease
        refused = denied_by(policy) | self.disk.local_log.log.rejected
        await asyncio.sleep(self.world.random.choice([0, 0, 0.5, 6]))  # it was frozen, or the upload was slow
        sent_at = now()
        if not (await self.ask(lambda sites: sites.register(SITE, offer, str(lease)))).withdrawn:
            self.history.accepted(machine.node, refused, term_began_at, sent_at)

    async def withdraw(self):
        self.history.restrictions.append(made := Restriction(SITE, now()))
        self.disk = replace(self.disk, local_log=self.disk.local_log.withdraw(SIGNER, self._nonce()))
        self.disk = replace(self.disk, unsent=(*self.disk.unsent, made))
        with suppress(TimeoutError):
            await self.reconcile(Machine("", self.name), [made])

    async def reject(self, study):
        self.history.restrictions.append(made := Restriction(study, now()))
        self.disk = replace(
            self.disk, local_log=self.disk.local_log.reject(SIGNER, [study]), unsent=(*self.disk.unsent, made)
        )
        with suppress(TimeoutError):
            await self.reconcile(Machine("", self.name), [made])

    async def rejoin(self):
        began, is_current = now(), False
        with suppress(TimeoutError):
            await self.reconcile(Machine("", self.name))
            is_current = True
        self.history.lifted_at[SITE] = now()
        self.disk = replace(self.disk, local_log=self.disk.local_log.rejoin(SIGNER, self._nonce()))
        with suppress(TimeoutError):
            await self.reconcile(Machine("", self.name))
            if is_current:
                self.history.rejoined_at = began

    def toggle(self, column):
        self.place(policy_denying(denied_by(self.disk.file) ^ {column}))

    def place(self, policy):
        """Whatever a file newly denies is a restriction, however it came, once a node has read it."""
        unread = {*SENSITIVE}.difference(*(denied_by(file) for file in self.disk.seen[-1:]))
        unsent = tuple(each for each in self.disk.unsent if each.of not in unread - denied_by(policy))
        for column in sorted(denied_by(policy) - denied_by(self.disk.file)):
            self.history.restrictions.append(made := Restriction(column, now()))
            unsent = *unsent, made
        if self.policies.has_entered(self.disk.local_log, policy):  # the edits have cancelled out
            unsent = tuple(each for each in unsent if each.of not in SENSITIVE)
        self.disk = replace(self.disk, file=policy, unsent=unsent)

    def mistype_or_mend(self):
        unsent = tuple(each for each in self.disk.unsent if each.of != MISTAKE)
        if self.disk.is_mistyped:
            self.history.lifted_at[MISTAKE] = now()
        else:
            self.history.restrictions.append(made := Restriction(MISTAKE, now()))
            unsent = *unsent, made
        self.disk = replace(self.disk, is_mistyped=not self.disk.is_mistyped, unsent=unsent)

    async def accept(self):
        with suppress(TimeoutError):
            await self.reconcile(Machine("", self.name))
        with suppress(PolicyError):
            local_log = self.policies.accept(self.disk.local_log, self.disk.file, self._nonce())
            self.disk = replace(self.disk, local_log=local_log)
            for lifted in {*SENSITIVE} - denied_by(self.disk.file):
                self.history.lifted_at[lifted] = now()

    def resume(self):
        self.history.lifted_at[MISTAKE] = now()
        self.disk = replace(
            self.disk, local_log=self.policies.end_mistakes(self.disk.local_log, self._nonce())
        )

    def _nonce(self):
        return str(self.world.random.getrandbits(64))


class Bystander(Caller):
    """Another hospital, which decides nothing and runs throughout."""

    def __init__(self, world, name="bystander"):
        super().__init__(world, name)
        self.machine, self.era, self.is_cut_off = Machine(f"{name}.1"), "", False
        self.task = asyncio.create_task(self._run())

    async def _run(self):
        local_log, cursor = LocalLog(), ""
        while True:
            if self.is_cut_off:
                await asyncio.sleep(0.2)
            elif self.machine.is_behind(local_log, asked_at := now()):
                asked = self.machine.request(local_log)
                reply = await self.call(lambda c, asked=asked: c.sites.decisions.exchange(self.name, asked))
                self.machine.exchanged(
                    local_log := local_log.learn(SIGNER, reply.entries), reply, asked_at, now()
                )
                self.era = reply.tally.era if reply.tally else self.era
            else:
                poll = site_api.Poll(cursor=cursor, protocol=api.PROTOCOL, node=self.machine.node)
                work = await self.call(lambda c, poll=poll: c.sites.poll(self.name, poll), 2.3)
                self.machine.polled(work, now())
                cursor, self.era = work.cursor, work.era if work.tally and self.machine.lease else self.era


class Events:
    """Each schedule draws its own mix, so that rare kinds are not always drowned by the rest."""

    ALWAYS = "start", "restore"
    KINDS = (
        "withdraw",
        "rejoin",
        "reject",
        "edit",
        "stop",
        "old_disk",
        "cut_off",
        "remove",
        "crash",
        "wait",
        "disaster",
    )

    def __init__(self, world, machines, history):
        self.world, self.random, self.machines, self.history = world, world.random, machines, history
        self.disks, self.backups, self.homes = [Disk()], [], []
        self.operator, self.bystander = Caller(world, "operator"), Bystander(world)

    async def run(self, count):
        mix = [*self.ALWAYS, *self.random.sample(self.KINDS, self.random.randint(4, 8))]
        for _ in range(count):
            machine = self.random.choice(self.machines)
            self.disks.append(machine.disk)
            if (coordinator := self.world.pick()).run.ledger.status().serving:
                self.backups.append(coordinator.image())
                self.homes.append(self.world.homes[coordinator.name].read())
            self.world.tally[kind := self.random.choice(mix)] += 1
            await getattr(self, kind)(machine)
            await asyncio.sleep(self.random.choice([0.001, 0.05, 1, 3]))

    async def start(self, machine):
        machine.start()

    async def stop(self, machine):
        machine.stop()

    async def withdraw(self, machine):
        await machine.withdraw()

    async def rejoin(self, machine):
        await machine.rejoin()

    async def reject(self, machine):
        await machine.reject(self.random.choice(STUDIES))

    async def edit(self, machine):
        machine.toggle(self.random.choice(SENSITIVE))

    async def old_disk(self, machine):
        machine.stop()
        machine.disk = self.random.choice(self.disks)
        machine.start()

    async def disaster(self, _):
        """Every machine of the hospital goes back in time, and the network with them."""
        for machine in self.machines:
            await self.old_disk(machine)
        await self.restore(None)

    async def cut_off(self, machine):
        machine.is_cut_off = not machine.is_cut_off

    async def wait(self, _):
        await asyncio.sleep(self.random.choice([6, 25]))

    async def remove(self, _):
        self.history.removed_at = math.inf
        with suppress(Denied):
            await self.operator.call(lambda coordinator: coordinator.sites.decisions.remove(SITE))
        self.history.removed_at = now()

    async def crash(self, _):
        await restart(self.world, [self.world.pick()])

    async def restore(self, _):
        """Each home stays, is new, or is old. A copy of its files and a snapshot of its disk are alike."""
        coordinators, homes, history = list(self.world.machines.values()), self.world.homes, self.history
        if is_orderly := self.random.random() < 0.5:
            await self._all_running()
        image, share = self.random.choice(self.backups), self.random.choice([0, 0, 0, 0.3, 0.7, 1])
        copies = Counter(key for home in homes.values() for key in {each.key for each in home.entries})
        for coordinator in coordinators:
            coordinator.crash()
            coordinator.load(relabelled(image, restored=True))
            if self.random.random() < share:
                home = homes[coordinator.name] = HomeInMemory()
                home.entries = list(self.random.choice([[], *self.homes]))
        kept = {each.key for home in homes.values() for each in home.entries}
        lost = [count for key, count in copies.items() if key not in kept and key.encode() not in image[0]]
        are_most_new = sum(bool(home.entries) for home in homes.values()) < self.world.majority
        is_one_off = any(each.is_known and not each.has_run_in_step for each in self.machines)
        if are_most_new or is_one_off or max(lost, default=0) >= self.world.majority:
            history.doubt()
            self.world.tally["restores in doubt"] += 1
        elif lost or not is_orderly:
            history.unsettled_at = now()
        history.restored_at, era = now(), self.bystander.era
        await restart(self.world, coordinators)
        await self.world.all_serving(15)
        await self.operator.call(lambda coordinator: coordinator.restores.confirm())
        while self.bystander.era == era:
            await asyncio.sleep(0.1)
        if is_orderly and max(history.doubted_at, history.unsettled_at) < history.restored_at:
            await asyncio.sleep(HEARING_S + 10)
            for machine in filter(lambda each: each.machine, self.machines):
                doubts = names(machine.disk.local_log.log.standing("doubt"))
                is_cleared = RESTORE + self.bystander.era not in doubts
                self.world.check(is_cleared, "no needless doubt", f"{machine.name} is in doubt")
            self.world.tally["restores that needed nobody"] += 1

    async def _all_running(self):
        """Every machine that the network may know of is running, and has heard from it."""
        for machine in filter(lambda each: each.has_called, self.machines):
            machine.is_cut_off = False
            machine.start()
        await asyncio.sleep(15)


class PolicyEvents(Events):
    """Policy files are edited, mistyped and put back."""

    ALWAYS = "start", "edit", "put_back"
    KINDS = "mistype", "accept", "stop", "old_disk", "copied_disk", "lost_local_log", "cut_off", "wait"

    async def put_back(self, machine):
        """Any machine's file, or a draft that no node has read."""
        draft = policy_denying(self.random.sample(SENSITIVE, self.random.randint(0, 2)))
        machine.place(self.random.choice([draft, self.random.choice(self.disks).file]))

    async def mistype(self, machine):
        machine.mistype_or_mend()

    async def accept(self, machine):
        if not machine.disk.is_mistyped:
            await machine.accept()

    async def copied_disk(self, machine):
        """The files of a disk that its node had looked at."""
        machine.stop()
        seen = [disk for disk in self.disks if machine.policies.has_entered(disk.local_log, disk.file)]
        machine.disk = self.random.choice([Disk(), *seen])
        machine.start()

    async def lost_local_log(self, machine):
        machine.stop()
        machine.disk = replace(machine.disk, local_log=LocalLog(), seen=(), unsent=())
        machine.start()


async def mend_everywhere(machines):
    """A mistake whose disk is gone needs a person's word."""
    for machine in machines:
        machine.is_cut_off = False
        if machine.disk.is_mistyped:
            machine.mistype_or_mend()
        machine.start()
    await asyncio.sleep(20)
    tally = machines[0].world.tally
    if tally["old_disk"] or tally["copied_disk"] or tally["lost_local_log"]:
        machines[0].resume()


async def policies(world):
    await decisions(world, PolicyEvents)


async def decisions(world, kind=Events):
    install(world)
    world.boot_all()
    await world.all_serving(10)
    await asyncio.sleep(1)
    history = History(world)
    machines = [HospitalMachine(world, f"m{number}", history) for number in range(3)]
    machines[0].start()
    events = kind(world, machines, history)
    while not events.bystander.era:
        await asyncio.sleep(0.01)
    await events.run(30)
    if any(each.of == MISTAKE for each in history.restrictions):
        await mend_everywhere(machines)

    async def answers_again():
        for machine in machines:
            machine.is_cut_off = False
            machine.start()
        await asyncio.sleep(40)
        digests = {machine.disk.local_log.log.digest for machine in machines}
        world.check(len(digests) == 1, "one log", "the machines' logs still differ")
        return any(sent_at > now() - 25 for _, sent_at, _ in history.answers)

    if not await answers_again():
        standings = {each.machine.standing(each.disk.local_log, now()) for each in machines}
        world.check(standings & {"withdrawn", "unconfirmed", "removed"}, "told", "nobody knows why it is out")
        is_excused = history.may_be_out() or all(each.disk.local_log.stays_out for each in machines)
        checker = "no needless doubt" if "unconfirmed" in standings else "rejoining holds"
        world.check(is_excused, checker, "nobody answers")
    world.tally["ended as a member by right"] += not history.may_be_out()
    await world.random.choice(machines).rejoin()
    world.check(await answers_again(), "rejoining holds", "nobody answers after a last rejoining")
    for machine in machines:
        machine.stop()
    events.bystander.task.cancel()
