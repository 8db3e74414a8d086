"""The benchmark from end to end, on one small world."""

import json
import threading

import numpy as np
import pytest
from click.testing import CliRunner

pytest.importorskip("doubleml", reason="The benchmark needs the bench extra.")

from benchmarks.accuracy import peers, product, trial
from benchmarks.accuracy.__main__ import main
from benchmarks.accuracy.draws import Job, Store, run, share, within_memory
from benchmarks.accuracy.plasmode import comparison as plasmode
from benchmarks.accuracy.records import Fit, Peers, Product
from tests.machine import PUBLIC_DATA, needs_public_data


def test_shards_make_up_a_run_that_then_only_reports(tmp_path):
    arguments = ["family", "--world", "jagged", "--draws", "2", "--scale", "0.1", "--workers", "1"]
    arguments += ["--store", str(tmp_path)]
    for shard, records in (("0", 2), ("1", 4)):
        assert (
            CliRunner().invoke(main, [*arguments, "--shard", shard, "2"], catch_exceptions=False).exit_code
            == 0
        )
        written = {path: path.stat().st_mtime_ns for path in tmp_path.glob("*/*.json")}
        assert len(written) == records
    result = CliRunner().invoke(main, arguments, catch_exceptions=False)
    assert {path: path.stat().st_mtime_ns for path in tmp_path.glob("*/*.json")} == written
    figures = {item["name"]: item for item in json.loads((tmp_path / "figures.json").read_text())["figures"]}
    assert 0 < figures["network error, in oracle SEs"]["measured"] < 4
    assert result.exit_code == (figures["smallest third's error / site-alone"]["verdict"] != "met")


def test_each_side_runs_alone(tmp_path):
    arguments = ["family", "--world", "jagged", "--draws", "1", "--scale", "0.05", "--workers", "1"]
    for side in ("peers", "product"):
        result = CliRunner().invoke(main, [*arguments, "--side", side, "--store", str(tmp_path / side)])
        assert result.exit_code == 0
        assert [path.name.split("-")[0] for path in (tmp_path / side).iterdir()] == [side]


def test_peers_run_a_site_at_a_time_give_the_same_record(tmp_path, monkeypatch):
    small, whole, parts = trial.Trial("demo", 0.02, 0), Store(tmp_path / "whole"), Store(tmp_path / "parts")
    assert all(job.run() for job in whole.jobs(Peers, small))
    expected = whole.peers(small)
    monkeypatch.setattr(trial, "MOST_ROWS_IN_MEMORY", 0)
    first, *others = parts.jobs(Peers, small)
    assert list(run([first], 1)) + [job.run() for job in others] == [True] * 8
    assert parts.peers(small) == expected


def test_large_sites_are_dealt_evenly_and_fit_in_memory(tmp_path):
    draws = [trial.Trial(name, 1.0, seed) for name in ("meridian", "waves-60m") for seed in range(4)]
    jobs = [job for draw in draws for job in Store(tmp_path).jobs(Peers, draw)]
    shares = [share(jobs, index, 3) for index in range(3)]
    assert sorted(job.path for part in shares for job in part) == sorted(job.path for job in jobs)
    loads = [sum(job.memory for job in part) for part in shares]
    assert max(loads) < 1.1 * min(loads)

    # Nothing ends until the first job has a neighbour, which can only be one of the smallest.
    ordered, together, started = share(jobs, 0, 1), threading.Barrier(2), []
    largest, smallest = ordered[0], ordered[-1]

    def work(job):
        started.append(job)
        return job not in (largest, smallest) or together.wait(60) >= 0

    assert (
        list(within_memory([*ordered[:2], smallest], 8, largest.memory + smallest.memory, work)) == [True] * 3
    )
    assert started[2] == ordered[1]
    assert list(within_memory([ordered[1]], 8, 0, work)) == [True]


def test_held_out_worlds_run_only_when_asked(tmp_path):
    result = CliRunner().invoke(main, ["coverage", "--world", "blind-1", "--store", str(tmp_path)])
    assert result.exit_code == 2
    assert "--held-out" in result.output


def test_the_public_data_must_be_named(tmp_path):
    for data in ([], ["--data", str(tmp_path / "absent")]):
        result = CliRunner().invoke(main, ["real", *data, "--store", str(tmp_path)])
        assert result.exit_code == 2
        assert "--data" in result.output


def test_tables_on_disk_give_the_same_record_as_in_memory(monkeypatch):
    small = trial.Trial("mild", 0.1, 0)
    in_memory = product.measure(small, map)
    monkeypatch.setattr(trial, "MOST_ROWS_IN_MEMORY", 0)
    on_disk = product.measure(small, map)
    assert (on_disk.headline, on_disk.sites) == (in_memory.headline, in_memory.sites)


def test_the_meta_analysis_pools_like_sites_and_spares_unlike_ones():
    def shrunk(estimates):
        return peers.combine({str(i): (100 * (i + 1), Fit(value, 1.0)) for i, value in enumerate(estimates)})

    like, unlike = shrunk([0.1, 0.0, -0.1]), shrunk([30.0, 0.0, -30.0])
    assert np.allclose(list(like.shrunk.values()), 0)
    assert np.allclose(list(unlike.shrunk.values()), [30, 0, -30], atol=0.1)
    assert unlike.pool.estimate == pytest.approx(-10)


def test_a_failed_draw_is_logged_and_leaves_no_record(tmp_path, caplog):
    job = Job(trial.Trial("mild", 0.1, seed=-1), Product, tmp_path / "record.json")
    assert not job.run()
    assert "seed=-1" in caplog.text
    assert not job.path.exists()


def test_an_ordinary_world_is_set_beside_its_pooled_rows(tmp_path):
    options = ["--world", "curved-60k", "--scale", "0.1", "--draws", "1", "--workers", "1"]
    CliRunner().invoke(main, ["medium", *options, "--store", str(tmp_path)], catch_exceptions=False)
    listed = json.loads((tmp_path / "figures.json").read_text())["figures"]
    figures = {figure["name"]: figure["measured"] for figure in listed}
    for side in ("network", "pooled rows'"):
        assert figures[f"{side} error, in oracle SEs"] < 3.5
        assert 0.8 < figures[f"{side} width / oracle's"] < 2


@needs_public_data
def test_a_plasmode_draw_is_set_beside_its_pooled_rows():
    found = plasmode.draw("nhefs", PUBLIC_DATA, seed=0)
    ours, theirs = found.product.headline, found.pooled
    assert ours.truth == pytest.approx(3.4, abs=0.01)
    assert max(abs(ours.error), abs(theirs.estimate - ours.truth)) < 4 * theirs.standard_error
