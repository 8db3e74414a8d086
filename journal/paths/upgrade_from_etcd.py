"""Upgrades a real network of 0.6.0 that uses etcd. See journal/one-arbiter.md.

In a checkout of 0.6.0, with etcd on the PATH:   python .../upgrade_from_etcd.py before FOLDER
In this checkout, with no etcd:                  python .../upgrade_from_etcd.py after FOLDER
"""

import json
import os
import sqlite3
import sys
from contextlib import ExitStack, closing
from pathlib import Path

sys.path.insert(0, str(Path.cwd()))

import psutil

from fedeffect.client import Client
from fedeffect.combining.bundle import audit
from fedeffect.identity.home import Home
from tests.end_to_end.test_old_homes import grow
from tests.end_to_end.test_resizing import Machines

NAMES = "c1", "c2", "c3"
QUESTION = {"treatment": "early", "outcome": "readmitted", "outcome_type": "binary", "covariates": ["age"]}


def stored(name):
    with closing(sqlite3.connect(f"file:{name}/data/ledger/records.db?mode=ro", uri=True)) as db:
        return {key: mark.hex() for key, mark in db.execute("select key, fingerprint from record")}


def before(stack):
    machines = Machines(stack, ["c1"], "etcd")
    grow(machines, "c2", "c3")
    machines.await_coordinators(*NAMES)
    ada = stack.enter_context(Client(Path("ada"), patience_s=120))
    results = [ada.run(QUESTION | {"seed": seed}, progress=False) for seed in range(3)]
    assert all(
        "etcd" in [c.name() for c in psutil.Process(machines.running[n].pid).children()] for n in NAMES
    )
    machines.kill("county")
    pending = ada.submit(QUESTION | {"seed": 9}).id
    for name in NAMES:
        machines.kill(name)
    digests = {each.id: each.publication.digest for each in results}
    records = {key: mark for name in NAMES for key, mark in stored(name).items()}
    Path("before.json").write_text(json.dumps([digests, pending, records]))


def after(stack):
    digests, pending, records = json.loads(Path("before.json").read_text())
    machines = object.__new__(Machines)
    machines.running, machines.port = {}, Home(Path("c1")).network().coordinator("c1").port
    stack.callback(lambda: [machines.kill(name) for name in list(machines.running)])
    for name in NAMES:
        machines.start(name)
    machines.start("county", "site")
    machines.operator = stack.enter_context(Client(Path("operator"), patience_s=120))
    machines.await_coordinators(*NAMES)
    ada = stack.enter_context(Client(Path("ada"), patience_s=120))
    for study, digest in digests.items():
        ada.export(study, Path(f"{study}.zip"))
        assert audit(Path(f"{study}.zip")).digest == digest
    assert ada.wait(pending, timeout_s=120, progress=False).state == "published"
    assert all(stored(name).items() >= records.items() for name in NAMES)
    grow(machines, "c4")
    machines.await_coordinators(*NAMES, "c4")
    machines.kill("c1")
    assert ada.run(QUESTION | {"seed": 10}, progress=False).state == "published"
    print(f"{len(records)} records and {len(digests)} digests stand, and two more studies have published")


(folder := Path(sys.argv[2])).mkdir(exist_ok=True)
os.chdir(folder)
with ExitStack() as stack:
    {"before": before, "after": after}[sys.argv[1]](stack)
