"""What a running coordinator does with callers and input that it must refuse."""

import gzip
import http.client
import json
import re
import signal
import ssl
from pathlib import Path

import pytest

from fedeffect.client import Client
from fedeffect.exact.message import Message
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Home
from fedeffect.identity.pki import Identity
from fedeffect.wire import api, routes
from fedeffect.wire.network_api import Revocation
from tests.end_to_end.hospitals import STUDY
from tests.end_to_end.network import PATIENCE_S, eventually
from tests.faults.running import running

ONLY = "coordinator-1"


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with running(tmp_path_factory.mktemp("door"), 1) as network:
        yield network


def connect(network, context, coordinator=ONLY):
    address = network.address(coordinator)
    return http.client.HTTPSConnection(address.host, address.port, context=context, timeout=PATIENCE_S)


def get(connection, path):
    connection.request("GET", path)
    reply = connection.getresponse()
    return reply.status, reply.read()


def test_nothing_answers_without_this_networks_certificate(network, tmp_path):
    other = Authority.create(tmp_path / "other", Home(network.home).network())
    stranger = other.enrol(tmp_path / "stranger", Identity("operator", "operator"))
    for keys in (None, stranger.keys):
        context = ssl.create_default_context(cafile=Home(network.home).keys / "coordinators.pem")
        if keys:
            context.load_cert_chain(keys / "certificate.pem", keys / "key.pem")
        with pytest.raises(OSError):
            get(connect(network, context), "/v1/ping")


def test_a_result_is_compressed_only_on_request(network):
    study = network.client.run(STUDY, progress=False).id
    connection, path = connect(network, Home(network.home).client_context()), f"/v1/studies/{study}"
    connection.request("GET", path, headers={"Accept-Encoding": "gzip"})
    packed, (_, plain) = connection.getresponse().read(), get(connection, path)
    connection.close()
    assert gzip.decompress(packed) == plain
    assert json.loads(plain)["state"] == "published"


def test_each_route_is_closed_to_every_other_role(network):
    homes = {
        role: network.member(role, f"some-{role}") for role in ("site", "analyst", "auditor", "operator")
    }
    for route in routes.ROUTES:
        for role in homes.keys() - set(route.roles):
            path = route.url(study="s", round=1, request="r", site="north", series="s")
            assert network.ask(ONLY, path, method=route.method, home=homes[role])[0] == 403, (
                route.name,
                role,
            )
    assert network.ask(ONLY, "/console/", home=homes["site"])[0] == 403
    assert network.ask(ONLY, "/v1/sites/north", method="DELETE", home=homes["site"])[0] == 403


def test_only_the_owner_and_auditors_export_and_each_export_is_logged(network):
    study = network.finish(network.client.submit(STUDY)).id
    homes = (network.member("analyst", "bob"), network.member("auditor", "audrey"), network.home)
    assert [network.ask(ONLY, f"/v1/studies/{study}/bundle", home=home)[0] for home in homes] == [
        403,
        200,
        200,
    ]
    assert [line.name for line in network.client.call(routes.EXPORTS, study=study).exports] == [
        "audrey",
        "analyst",
    ]


@pytest.mark.parametrize(
    ("path", "body", "status", "cause"),
    [
        ("/v1/studies", b"{", 400, "not a valid Submission"),
        ("/v1/studies", b'{"key": "\xff", "study": {}}', 400, "not a valid Submission"),
        ("/v1/studies", b'{"key": "k", "study": {"a": ' + b"[" * 100_000, 400, "not a valid Submission"),
        ("/v1/studies", {"key": "k", "study": STUDY | {"title": "x" * (1 << 20)}}, 413, "1 MiB"),
        ("/v1/studies", {"key": "k", "study": STUDY | {"features": 10**6}}, 400, "4,096"),
        ("/v1/studies", {"key": "k", "study": STUDY | {"cohort": "NOT " * 99 + "age > 1"}}, 400, "32"),
        ("/v1/studies", {"key": "k", "study": STUDY | {"covariates": ["age", "payor"]}}, 400, "payer"),
        ("/v1/studies?limit=0", None, 400, "`limit`"),
        ("/v1/studies/x?wait_s=nan", None, 400, "`wait_s`"),
        ("/v1/studies/%00%2F%F0%9F%8F%A5", None, 404, "no study"),
        ("/v1/nothing", None, 404, "/v1/nothing"),
    ],
    ids=lambda value: value[:20] if isinstance(value, str) else "",
)
def test_bad_input_is_refused_with_its_cause(network, path, body, status, cause):
    answer = network.ask(ONLY, path, method="POST" if body else "GET", body=body)
    assert answer[0] == status
    assert cause in json.loads(answer[1])["error"]


def test_bad_and_half_sent_summaries_change_nothing_and_a_retry_succeeds(network):
    expected = network.finish(network.client.submit(STUDY)).publication.digest
    network.signal("north", signal.SIGSTOP)
    try:
        study, north = network.client.submit(STUDY).id, network.home_of("north")
        eventually(lambda: network.client.show(study).status.waiting_for == ("north",))
        poll = {"protocol": api.PROTOCOL}
        (task,) = json.loads(network.ask(ONLY, routes.POLL.path, method="POST", body=poll, home=north)[1])[
            "tasks"
        ]
        path = routes.SUMMARY.url(**task)
        for body, status in (
            (b"", 400),
            (b"FEM1\xff\xff", 400),
            (Message().encode(), 400),
            (bytes(1 << 20), 413),
        ):
            answer = network.ask(ONLY, path, method="PUT", body=body, home=north)
            assert (answer[0], "north" in answer[1].decode()) == (status, True)
        cut = connect(network, Home(north).client_context())
        cut.request("PUT", path, b"FEM1", {"Content-Length": "100"})
        cut.close()
        assert network.client.show(study).status.waiting_for == ("north",)
    finally:
        network.signal("north", signal.SIGCONT)
    assert network.finish(study).publication.digest == expected
    assert '"ERROR"' not in (network.home_of(ONLY) / "node.log").read_text()


def test_a_url_has_room_for_the_envelopes_of_many_coordinators(network):
    status, body = network.ask(ONLY, f"/v1/studies/{'a' * 40_000}")[:2]
    assert status == 404 and b"There is no study" in body


def test_metrics_and_pages_are_served(network):
    study = network.finish(network.client.submit(STUDY)).id
    metrics = network.ask(ONLY, "/metrics", home=network.home / "operator")[1].decode()
    assert "fedeffect_ready 1.0" in metrics and 'route="submit",status="200"' in metrics
    alerted = set(re.findall(r"fedeffect_\w+", (Path(__file__).parents[2] / "deploy/alerts.yml").read_text()))
    assert alerted and alerted <= set(re.findall(r"# TYPE (\w+)", metrics))
    for page, text in (
        ("", study),
        ("sites", "north"),
        ("columns", "payer"),
        (f"study?id={study}", "county"),
    ):
        assert text in network.ask(ONLY, f"/console/{page}")[1].decode()


def test_only_a_coordinator_gets_through_to_the_port_on_which_coordinators_talk(tmp_path):
    with running(tmp_path, 3) as network:
        address = network.address(ONLY)

        def knock(home):
            context = Home(home).client_context()
            port = http.client.HTTPSConnection(
                address.host, address.peer_port, context=context, timeout=PATIENCE_S
            )
            return get(port, "/")[0]

        assert knock(network.member("coordinator", "coordinator-2")) == 404
        for role in ("site", "analyst", "auditor", "operator"):
            with pytest.raises(OSError):
                knock(network.member(role, f"some-{role}"))


def test_a_revocation_cuts_open_connections_on_every_coordinator(tmp_path):
    with (
        running(tmp_path, 3) as network,
        Client(network.home / "operator", patience_s=PATIENCE_S) as operator,
    ):
        context = Home(network.member("analyst", "bob")).client_context()
        connections = [connect(network, context, name) for name in network.coordinators]
        for connection in connections:
            eventually(lambda connection=connection: get(connection, "/v1/sites")[0] == 200)
        authority = Authority(network.home / "authority")
        revocation = Revocation.of(authority.marks_to_revoke(Identity("analyst", "bob")))
        operator.call(routes.REVOKE, revocation)
        authority.keep_revoked(revocation.members)  # as `network revoke` does
        for name, connection in zip(network.coordinators, connections, strict=True):
            with pytest.raises(OSError):
                get(connection, "/v1/sites")
            assert get(connect(network, context, name), "/v1/sites")[0] in (403, 503)
        renewed = network.member("analyst", "bob")
        eventually(lambda: network.ask(ONLY, "/v1/sites", home=renewed)[0] == 200)
