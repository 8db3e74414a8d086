"""A screen of flat tables, from the command line, Python and the console."""

import asyncio

import matplotlib
import numpy as np
import pandas as pd
import pytest
import tomli_w

from fedeffect.client import Client
from fedeffect.site import operator
from tests.console.browser import browser, console
from tests.end_to_end.network import PATIENCE_S, Network, eventually, fedeffect, fedeffect_json
from tests.end_to_end.test_series import page

HARMFUL = "=1+1"
HAZARDS = {HARMFUL: 2.0, "<b>é": 1.0, "usual": 1.0}
SCREEN = {
    "treatment": "drug",
    "arms": [*HAZARDS],
    "outcome": "stroke",
    "outcome_type": "survival",
    "secondary_outcomes": ["bleed"],
    "negative_controls": ["sprain"],
    "covariates": ["frail"],
    "follow_up": {"time": "stroke_day", "horizon": 90, "times": {"bleed": "bleed_day"}},
}


@pytest.fixture
def sites(tmp_path):
    """One drug doubles the hazard of bleeding. The frail get it more, and have more strokes."""
    (tmp_path / "sites").mkdir()
    for seed, name in enumerate(("county", "north")):
        draw = np.random.default_rng(seed)
        frail = draw.integers(2, size=6000)
        drug = np.where(draw.random(6000) < 0.3 * frail, HARMFUL, draw.choice([*HAZARDS, "other"], 6000))
        table = pd.DataFrame({"drug": drug, "frail": frail, "sprain": draw.integers(2, size=6000)})
        for outcome, hazard in (("stroke", 1 + 3 * frail), ("bleed", 1 + (drug == HARMFUL))):
            day = draw.exponential(400 / hazard)
            table[outcome] = 1 * (day < 100)
            table[f"{outcome}_day"] = day.clip(max=100)
        table.to_parquet(tmp_path / "sites" / f"{name}.parquet")
    return tmp_path / "sites"


def test_a_screen_has_one_table_and_one_heat_map(sites, tmp_path):
    (tmp_path / "screen.toml").write_text(tomli_w.dumps(SCREEN))
    with Network(sites, tmp_path / "home") as network, Client(network.home) as client:
        screen = network.json("submit", tmp_path / "screen.toml", "--wait")
        id = screen["series"]
        for suffix in ("csv", "parquet"):
            network.command("export", id, "--out", tmp_path / f"x.{suffix}")
        network.command("report", id, "--out", tmp_path / "x.html", "--hide-names")
        network.command("export", screen["members"][0]["study"], "--out", tmp_path / "one.csv", expect=2)
        terminal = network.command("show", id).stdout
        live = asyncio.run(page(network.home, f"series?id={id}"))
        result = client.series.show(id)

    table = pd.read_parquet(tmp_path / "x.parquet")
    pd.testing.assert_frame_equal(table, result.frame())
    assert table.low.tolist() == [row["low"] for row in screen["table"]]
    assert table.outcome.tolist() == ["stroke", "bleed", "sprain"] * 3
    for row in table[table.role != "negative_control"].itertuples():
        truth = HAZARDS[row.target] if row.outcome == "bleed" else 1
        assert row.hazard_ratio == pytest.approx(truth, rel=0.17)  # three standard errors
    bleed = result[f"{HARMFUL} vs usual"].estimate.secondary_outcomes["bleed"]
    assert (table.high[4], table.control_events[4]) == (bleed.effect.high, bleed.arms.control.events)

    sheet = pd.read_csv(tmp_path / "x.csv")
    assert sheet.target.unique().tolist() == [f"'{HARMFUL}", "<b>é"]
    assert sheet.low.tolist() == pytest.approx(table.low.tolist(), rel=1e-12)

    shown = f"{bleed.hazard_ratio.estimate:.2f}"
    assert f"*{shown}" in terminal and "Hazard ratio, by outcome and pair" in terminal
    for html in (live, (tmp_path / "x.html").read_text()):
        assert html.count('class="shade3"') == 2 and "Every estimate" in html
        assert "<b>é" not in html
    matplotlib.use("agg")
    (heat,) = result.plot()
    heat.figure.canvas.draw()
    assert heat.images[0].get_array()[1, :2].tolist() == [3, 3]
    assert heat.texts[4].get_text() == shown


def test_a_screen_is_sorted_and_filtered_in_a_browser(sites, tmp_path):
    with Network(sites, tmp_path / "home", "--replicas", 1) as network, Client(network.home) as client:
        screen = client.series.submit(SCREEN | {"title": "Three drugs"})
        result = client.series.wait(screen, timeout_s=PATIENCE_S, progress=False)
        with console(network.home) as address, browser() as tab:
            tab.goto(address)
            (row,) = tab.locator("tbody tr").all_inner_texts()
            assert "A series: 3 published" in row
            tab.get_by_role("link", name="Three drugs").click()

            def after(choice, within="#choose"):
                with tab.expect_navigation():
                    tab.locator(within).get_by_role("link", name=choice, exact=True).click()
                return [each.split("\t") for each in tab.locator("#estimates tbody tr").all_inner_texts()]

            highest = after("Highest first")
            assert len(highest) == 9 and all(
                HARMFUL in each[0] and "bleed" in each[0] for each in highest[:2]
            )
            assert after("bleed", "#screen")[:2] == highest[:2] and len(after("Both")) >= 2
            first = result[highest[0][0].split("\n")[1]].estimate
            checks = {each.name: each.value for each in first.diagnostics}
            assert highest[0][-2:] == [f"{checks['balance']:.2f}", f"{checks['equipoise']:.0%}"]
            tab.locator("#estimates tbody a").first.click()
            tab.locator("#diagnostics").wait_for()
            tab.goto(f"{address}?q=vs+usual")
            assert tab.locator("tbody tr").count() == 2


def test_a_pair_that_fails_keeps_its_row(sites, tmp_path):
    arms = {"usual": "drug = 'usual'", "other": "drug = 'other'", "none": "drug IS NULL"}
    document = {key: value for key, value in SCREEN.items() if key != "treatment"} | {"arms": arms}
    (tmp_path / "screen.toml").write_text(tomli_w.dumps(document))
    fedeffect_json("run", tmp_path / "screen.toml", "--sites", sites, "--table", tmp_path / "x.csv", expect=1)
    table = pd.read_csv(tmp_path / "x.csv")
    assert table.state.tolist() == ["published"] * 3 + ["failed"] * 2
    assert table.reason[3:].notna().all()


def test_one_approval_covers_a_screen_through_restarts_and_no_other_study(sites, tmp_path):
    (tmp_path / "screen.toml").write_text(tomli_w.dumps(SCREEN))
    (tmp_path / "policy.toml").write_text('[columns]\nany = ["*"]\n[approval]\nhold = true')
    options = "--policy", tmp_path / "policy.toml", "--replicas", 1
    with Network(sites, tmp_path / "home", *options) as network, Client(network.home) as client:
        homes = [network.home_of(name) for name in network.names("site")]
        screen = client.series.submit(SCREEN)
        other = client.series.submit(SCREEN | {"covariates": [], "arms": [*HAZARDS][:2]})
        for home in homes:
            eventually(lambda home=home: {len(each.held) for each in operator.held_series(home)} == {3, 1})
            shown = fedeffect("site", "held", "--home", home).stdout
            assert f"{screen.id}  (from " in shown and "3 studies" in shown and shown.count("Its study ") == 4
            assert "'usual'" in shown  # in a treatment, and not only in a study's name
            fedeffect("site", "approve", screen.id, "--home", home)
        for name in (*network.names("coordinator"), network.names("site")[0]):
            network.kill(name)
            network.restart(name)
        done = client.series.wait(screen, timeout_s=PATIENCE_S, progress=False)
        assert [member.figures.contributed for member in done.status.members] == [2, 2, 2]
        assert client.series.show(other).state == "pending"
        for home in homes:
            assert [each.series for each in operator.held_series(home)] == [other.id]
            fedeffect("site", "reject", other.id, "--home", home)
        assert client.series.wait(other, timeout_s=PATIENCE_S, progress=False).state == "failed"
        one_arm = network.command("show", screen.id, "--arm", HARMFUL).stdout
        assert "2 of 3 studies" in one_arm and "é vs usual" not in one_arm
        network.command("show", screen.id, "--arm", "unusual", expect=2)
        assert "é vs usual" not in asyncio.run(page(network.home, f"series?id={screen.id}&arm=%3D1%2B1"))
