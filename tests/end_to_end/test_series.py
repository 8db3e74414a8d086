"""A series of studies, from the command line, Python and the console."""

import asyncio

import matplotlib
import pytest

from fedeffect.client import Client
from fedeffect.identity.home import Home
from fedeffect.wire.dial import Dialler
from tests.end_to_end.hospitals import STUDY, write_study
from tests.end_to_end.network import fedeffect, fedeffect_json

VARIANTS = {
    "older": {"restrict": "age >= 60"},
    "<b>lean</b>": {"drop_covariates": ["payer"]},
    "no county": {"sites": {"exclude": ["county"]}},
}


async def page(home, address):
    async with Dialler(Home(home), 5) as dialler:
        return (await dialler.page(f"/console/{address}"))[1].decode()


def test_a_series_is_compared_and_each_of_its_studies_stands_alone(network, study, tmp_path):
    wrong = write_study(tmp_path / "series.toml", variants=VARIANTS | {"bad": {"add_covariates": ["agee"]}})
    assert "In 'bad': Unknown column 'agee'" in network.json("submit", wrong, expect=2)["error"]
    assert not network.json("list")
    file = write_study(tmp_path / "series.toml", variants=VARIANTS)
    series = network.json("submit", file, "--key", "k", "--wait")
    id, members = series["series"], {member["name"]: member for member in series["members"]}
    assert [*members] == ["main", *VARIANTS] and series["state"] == "published"
    assert network.json("submit", file, "--key", "k") == network.json("show", id) == series
    assert len(network.json("list")) == 4
    other = write_study(tmp_path / "other.toml", variants={"older": VARIANTS["older"]})
    assert "another series" in network.json("submit", other, "--key", "k", expect=2)["error"]
    for member in members.values():
        assert network.json("show", member["study"]) == member["result"]
        assert member["figures"]["effect"] == member["result"]["effect"]
    assert members["main"]["figures"]["digest"] == network.json("submit", study, "--wait")["digest"]
    older = members["older"]["figures"]
    alone = write_study(tmp_path / "alone.toml", cohort="age >= 60")
    assert network.json("submit", alone, "--wait")["digest"] == older["digest"]
    assert older["effect"]["low"] < -0.14 < older["effect"]["high"]

    shown = network.command("show", id).stdout
    assert all(text in shown for text in ("<b>lean</b>", "-o-", "no county: The study chose to leave out"))
    network.command("export", id, "--out", tmp_path / "x.zip")
    assert len([*tmp_path.glob("x-*.zip")]) == 4
    fedeffect("audit", tmp_path / "x-2-older.zip", "--digest", older["digest"])
    network.command("report", id, "--out", report := tmp_path / "report.html", "--hide-names")
    assert older["digest"] in report.read_text() and "county" not in report.read_text()
    live = asyncio.run(page(network.home, f"series?id={id}"))
    assert "&lt;b&gt;lean" in live and f"study?id={members['older']['study']}" in live
    assert "&lt;b&gt;lean" in asyncio.run(page(network.home, f"study?id={id}"))
    assert members["older"]["study"] in asyncio.run(page(network.home, f"?q={id}"))
    assert f"series?id={id}" in asyncio.run(page(network.home, f"study?id={members['older']['study']}"))

    counted = network.json("dry-run", file)["members"]
    assert counted[1]["figures"]["rows"] == pytest.approx(older["rows"], abs=60)
    matplotlib.use("agg")
    with Client(network.home) as client:
        result = client.series.show(id)
        assert result.frame().loc["older", "low"] == result["older"].estimate.effect.low
        assert [label.get_text() for label in result.plot()[0].get_yticklabels()] == [*members]
        assert "older" in repr(result) and "older" in result._repr_html_()


def test_a_dry_run_says_why_sites_were_not_counted(network, tmp_path):
    file = write_study(tmp_path / "series.toml", variants={"nobody": {"restrict": "age > 200"}})
    main, nobody = (member["figures"] for member in network.json("dry-run", file)["members"])
    assert main["contributed"] > 0 and nobody["contributed"] == 0
    assert any("Not counted at" in each and "no eligible patients" in each for each in nobody["warnings"])


def test_one_failed_study_leaves_the_rest_of_a_run(sites, tmp_path):
    file = write_study(tmp_path / "series.toml", variants={"nobody": {"restrict": "age > 200"}})
    options = "--bundle", tmp_path / "x.zip", "--report", tmp_path / "x.html"
    main, nobody = fedeffect_json("run", file, "--sites", sites, *options, expect=1)["members"]
    assert (main["state"], nobody["state"]) == ("published", "failed")
    assert [path.name for path in tmp_path.glob("x-*.zip")] == ["x-1-main.zip"]
    assert "no site can contribute" in (tmp_path / "x.html").read_text()
    assert main["result"]["title"] == f"{STUDY['title']}: main"


def test_outcomes_that_share_a_name_are_labelled_by_their_definitions(network, tmp_path):
    """A series that release 0.3.0 stored can have one outcome's estimate under another's name."""
    outcome = STUDY["outcome"]
    variants = {"turned": {"derived": {"y": f"{outcome} = 0"}}, "older": {"restrict": "age >= 60"}}
    file = write_study(tmp_path / "s.toml", outcome="y", derived={"y": f"{outcome} = 1"}, variants=variants)
    measures = {each["name"]: each["measure"] for each in network.json("submit", file, "--wait")["members"]}
    assert measures["main"] == measures["older"] == f"Risk difference in y (y is {outcome} = 1)"
    assert measures["turned"] == f"Risk difference in y (y is {outcome} = 0)"


def test_a_series_is_closed_or_cancelled_as_a_whole(network):
    series = STUDY | {"variants": {"older": VARIANTS["older"]}}
    with Client(network.home) as client:
        closed = client.series.close(client.series.run(series, progress=False))
        assert [closed[name].status.closed for name in closed] == [True, True]
        network.kill("north")
        cancelled = client.series.cancel(client.series.submit(series | {"seed": 2}))
        assert [cancelled[name].state for name in cancelled] == ["cancelled", "cancelled"]
        assert client.series.cancel(closed).state == "published"
