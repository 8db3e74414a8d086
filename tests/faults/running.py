"""A real network with the means to ask one coordinator in particular, as any member."""

import json
import urllib.error
import urllib.request
from contextlib import contextmanager

from fedeffect.client import Client
from fedeffect.combining.bundle import audit
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Home
from fedeffect.identity.pki import Identity
from tests.end_to_end.hospitals import STUDY, write_sites
from tests.end_to_end.network import PATIENCE_S, Network, eventually

WITHOUT_NORTH = STUDY | {"coverage": {"min_patient_share": 0.8, "required": ["county"], "wait_s": 0}}


class Running(Network):
    client: Client

    @property
    def coordinators(self):
        return self.names("coordinator")

    def member(self, role, name):
        return Authority(self.home / "authority").enrol(self.home.parent / name, Identity(role, name)).path

    def address(self, coordinator):
        return Home(self.home).network().coordinator(coordinator)

    def ask(self, coordinator, path, *, method="GET", body=None, home=None):
        """The status and body from that one coordinator; 0 if it cannot be reached."""
        if isinstance(body, dict):
            body = json.dumps(body).encode()
        request = urllib.request.Request(self.address(coordinator).url + path, body, method=method)
        direct = urllib.request.ProxyHandler({})
        secure = urllib.request.HTTPSHandler(context=Home(home or self.home).client_context())
        try:
            with urllib.request.build_opener(direct, secure).open(request, timeout=PATIENCE_S) as reply:
                return reply.status, reply.read()
        except urllib.error.HTTPError as refusal:
            with refusal:
                return refusal.code, refusal.read()
        except OSError:
            return 0, b""

    def shown_by(self, coordinator, study):
        """The first answer that it gives: it may say that it is unavailable, and nothing else."""

        def answer():
            status, body = self.ask(coordinator, f"/v1/studies/{study}")
            assert status in (0, 200, 503), body
            return status == 200 and json.loads(body)

        return eventually(answer)

    def until_whole(self):
        def is_whole(name):
            status, body = self.ask(name, "/v1/health")
            return status == 200 and json.loads(body)["reachable"] == self.coordinators

        eventually(lambda: all(map(is_whole, self.coordinators)))

    def finish(self, study, after=None):
        result = self.client.wait(study, after=after, timeout_s=PATIENCE_S, progress=False)
        assert result.state == "published", result.status
        return result

    def audited(self, study, version=None):
        self.client.export(study, bundle := self.home.parent / "bundle", version=version)
        return audit(bundle).digest


@contextmanager
def running(folder, replicas):
    with (
        Running(write_sites(folder / "sites"), folder / "home", "--replicas", replicas) as network,
        Client(network.home, patience_s=PATIENCE_S) as network.client,
    ):
        yield network
