"""A study with proxies through real nodes, the default policy's gate, and the audit."""

import pyarrow as pa
import pyarrow.parquet as pq
import tomli_w

from tests.end_to_end.network import Network, fedeffect
from tests.worlds.hidden import Hidden


def test_strong_proxies_are_published_and_audited_and_useless_ones_fail_with_the_cause(tmp_path):
    world, study = Hidden(sizes=(1500, 900, 300), proxies=(2, 1), blanks=0.05), tmp_path / "study.toml"
    (sites := tmp_path / "sites").mkdir()
    for name, columns in world.draw(0).items():
        pq.write_table(pa.table(columns | {"noise": columns["x0"][::-1]}), sites / f"{name}.parquet")

    with Network(sites, tmp_path / "home") as network:
        study.write_text(tomli_w.dumps(world.study()))
        result = network.json("submit", study, "--wait")
        network.command("export", result["study"], "--out", tmp_path / "bundle")
        study.write_text(tomli_w.dumps(world.study(proxies={"treatment": ["noise"], "outcome": ["w0"]})))
        refused = network.json("submit", study, "--wait", expect=1)

    effect = result["effect"]
    assert abs(effect["estimate"] - world.effect) < 0.75 * (effect["high"] - effect["low"]) < 0.5
    assert [site["status"] for site in result["sites"]] == ["included"] * 3
    assert "proxy_strength" in {check["name"] for check in result["diagnostics"]}
    fedeffect("audit", tmp_path / "bundle")
    assert refused["state"] == "failed" and "proxies are too weak" in refused["reason"]
