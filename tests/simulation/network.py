"""A network that delays, reorders, repeats and loses messages, and cuts links in one direction or both."""

import asyncio
from functools import partial

from fedeffect.ledger import Unavailable
from tests.simulation.loop import now


class Network:
    def __init__(self, world):
        self._world, self._random = world, world.random
        self.mean_s, self.loss, self.stray = 0.002, 0.0, 0.0
        self.cut = set()
        """Pairs whose packets are lost. As with TCP, that spoils calls in both directions."""
        self.refused = set()
        """Pairs in which the first cannot call the second, though it can answer it: a firewall."""
        self.held = {}
        """Extra delay for one kind of request on one link. It opens windows that chance seldom does."""
        self.bytes_a_second = {}
        """The narrow links between sites and coordinators, by name and whether inward. Each is one queue."""
        self._free_at = {}

    def through_at(self, sender, receiver, size):
        """When so many bytes, sent now, will have passed both ends' links."""
        at = now()
        for way in ((sender, False), (receiver, True)):
            if rate := self.bytes_a_second.get(way):
                at = self._free_at[way] = max(self._free_at.get(way, at), at) + size / rate
        return at

    def connected(self, one, other):
        return (one, other) not in self.cut and (other, one) not in self.cut

    def latency(self):
        if self.stray and self._random.random() < self.stray:
            return self._random.uniform(0, 2.5)
        return self.mean_s * self._random.uniform(0.2, 1.8)

    def _send(self, sender, receiver, arrive):
        if (sender, receiver) in self.cut or (self.loss and self._random.random() < self.loss):
            return
        loop = asyncio.get_running_loop()

        def deliver():
            machines = [
                self._world.machines[name] for name in (sender, receiver) if name in self._world.machines
            ]
            if (pause := max(machine.paused_until for machine in machines) - now()) > 1e-6:
                loop.call_later(pause + self.latency(), deliver)
            else:
                arrive()

        loop.call_later(self.latency(), deliver)

    async def call(self, caller, callee, handle, kind=None):
        """Runs `handle(run)` on whichever run of the callee the request finds. It may never return."""
        if caller.stopped:
            raise asyncio.CancelledError
        reply = asyncio.get_running_loop().create_future()

        def settle(error, result=None):
            if not reply.done():
                reply.set_exception(error) if error else reply.set_result(result)

        def respond(task):
            error = Unavailable("connection reset") if task.cancelled() else task.exception()
            self._send(callee, caller.name, partial(settle, error, None if error else task.result()))

        def arrive():
            if run := self._world.machines[callee].run:
                run.mesh.tasks.spawn(answer(run)).add_done_callback(respond)
            else:
                self._send(callee, caller.name, partial(settle, Unavailable("connection refused")))

        async def answer(run):
            return await handle(run)

        if delay_s := self.held.get((kind, caller.name, callee)):
            asyncio.get_running_loop().call_later(delay_s, self._send, caller.name, callee, arrive)
        elif (caller.name, callee) not in self.refused:
            for _ in range(2 if self.stray and self._random.random() < self.stray else 1):
                self._send(caller.name, callee, arrive)
        return await reply
