"""Running coordinators replace their envelope keys, and no open study loses by it."""

import base64
import json
import signal
import time

from fedeffect.coordinator.cluster.envelope_key import LIFETIME_S, LOOK_S
from fedeffect.wire.committee import KEY_BYTES
from tests.end_to_end.network import Network, eventually, fedeffect, fedeffect_json


def keys_in(files):
    return {file.read_bytes()[:KEY_BYTES] for file in files}


def redate(files, made_at):
    for file in files:
        stored = file.read_bytes()
        notes = json.loads(stored[KEY_BYTES:]) | {"made_at": made_at}
        file.with_suffix(".new").write_bytes(stored[:KEY_BYTES] + json.dumps(notes).encode())
        file.with_suffix(".new").replace(file)


def test_an_old_key_is_replaced_and_is_destroyed_once_its_studies_have_closed(tmp_path):
    sites = tmp_path / "sites"
    study = sites / "study.toml"
    fedeffect("synth", "demo", "--out", sites, "--scale", 0.05)
    with Network(sites, tmp_path / "home", "--replicas", 3) as network:
        coordinators, (first, *_, last) = network.names("coordinator"), network.names("site")
        files = [network.home_of(name) / "keys" / "envelope-key" for name in coordinators]
        deployed = network.home_of(first) / "site.toml"
        deployed.write_text(deployed.read_text().replace("local_network = true", ""))
        network.signal(last, signal.SIGSTOP)
        waiting = network.json("submit", study, "--key", "waits")["study"]

        def envelopes():
            log = fedeffect_json("site", "log", "--home", network.home_of(first), "--study", waiting)
            return {e["sha256"] for e in log if e["kind"] == "envelopes" and e["note"].endswith("score")}

        eventually(lambda: envelopes() and network.json("show", waiting)["waiting_for"] == [last])
        oldest, sent = keys_in(files), envelopes()
        redate(files, time.time() - 2 * LIFETIME_S)
        eventually(lambda: oldest.isdisjoint(keys_in(files)))
        for name in coordinators[1:]:
            network.kill(name)
            network.restart(name)

        second = keys_in(files)
        redate(files, time.time() + 2 * LIFETIME_S)  # so they are due, but newer than the open study
        time.sleep(2 * LOOK_S)
        assert keys_in(files) == second

        network.signal(last, signal.SIGCONT)
        result = network.json("submit", study, "--key", "waits", "--wait")
        assert (result["state"], result["unsealed"], envelopes()) == ("published", [], sent)

        eventually(lambda: second.isdisjoint(keys_in(files)))
        stored = b"".join(file.read_bytes() for file in files)
        assert {key for key in oldest | second if base64.b64encode(key) in stored} == second
        assert network.json("submit", study, "--wait")["unsealed"] == []
