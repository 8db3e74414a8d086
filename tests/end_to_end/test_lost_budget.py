"""A machine that lacks the record of spending, as a standby does, rebuilds it at the studies' true costs."""

import sqlite3
from contextlib import closing

import pyarrow as pa
import pyarrow.parquet as pq

from fedeffect.disclosure.cost import expected_cost
from fedeffect.site.access import spending
from fedeffect.site.home import SiteHome
from tests.end_to_end.network import Network
from tests.end_to_end.test_waiting_to_seal import STUDY
from tests.site.harness import patients


def spent(home):
    with closing(sqlite3.connect(home.database_file)) as database:
        return [spending.read(*row) for row in database.execute("SELECT question, spent FROM spending")]


def test_a_rebuilt_budget_charges_what_each_study_cost_whether_or_not_it_was_sealed(tmp_path):
    (sites := tmp_path / "sites").mkdir()
    for seed, name in enumerate(("sealed", "unsealed")):
        pq.write_table(pa.table(patients(15_000, seed)), sites / f"{name}.parquet")
    (study := tmp_path / "study.toml").write_text(STUDY)
    with Network(sites, tmp_path / "home") as network:
        homes = {name: SiteHome(network.home_of(name)) for name in network.names("site")}
        (staged := tmp_path / "policy").write_text('[columns]\nany = ["*"]\n')
        staged.replace(homes["unsealed"].policy_file)
        assert network.json("submit", study, "--wait")["unsealed"] == ["unsealed"]
        before = {name: spent(home) for name, home in homes.items()}
        for name, home in homes.items():
            network.kill(name)
            for file in home.database_file.parent.glob(f"{home.database_file.name}*"):
                file.unlink()
            network.restart(name)
        study.write_text(f"seed = 1\n{STUDY}")
        network.json("submit", study, "--wait")
        for name, (first,) in before.items():
            assert first.cost.outcome < 0.9 * expected_cost(first.question).outcome
            assert first in spent(homes[name])
