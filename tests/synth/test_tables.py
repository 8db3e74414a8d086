import json
import tomllib
import tracemalloc
from dataclasses import replace

import numpy as np
import pyarrow.parquet as pq
import pytest

from fedeffect.study.parse import parse_study
from fedeffect.synth import SCENARIOS, make_world, sample, truths, write
from fedeffect.synth.model import CHUNK_ROWS


def test_files_hold_the_same_rows_and_truth_as_memory(tmp_path):
    world = make_world("meridian", scale=0.01, seed=3)
    site = world.sites[0]
    assert site.rows > CHUNK_ROWS
    reported = []
    truth = write(world, tmp_path, sites=[site.name], progress=reported.append)
    in_memory = sample(world, site.name)
    assert pq.read_table(tmp_path / f"{site.name}.parquet").equals(in_memory.table)
    assert truth == in_memory.truth
    assert sum(reported) == site.rows
    told = tmp_path / f"{site.name}.truth.json"
    assert {path.name for path in tmp_path.iterdir()} == {f"{site.name}.parquet", "study.toml", told.name}
    assert json.loads(told.read_text())["effect"] == truth.effect


def test_sites_written_apart_give_the_whole_network(tmp_path):
    world = make_world("demo", scale=0.05)
    whole = write(world, tmp_path / "whole", workers=3)
    names = [site.name for site in world.sites]
    later, earlier = (
        write(world, tmp_path / "parts", sites=part, workers=1) for part in (names[3:], names[:3])
    )
    assert (later | earlier).document() == whole.document()
    assert json.loads((tmp_path / "whole" / "truth.json").read_text())["effect"] == whole.effect
    for name in names:
        files = (tmp_path / folder / f"{name}.parquet" for folder in ("whole", "parts"))
        assert len({file.read_bytes() for file in files}) == 1


def test_memory_does_not_grow_with_rows(tmp_path):
    peaks = []
    for chunks in (2, 10):
        world = make_world("demo")
        world = replace(world, sites=(replace(world.sites[0], rows=chunks * CHUNK_ROWS),))
        tracemalloc.start()
        write(world, tmp_path)
        peaks.append(tracemalloc.get_traced_memory()[1])
        tracemalloc.stop()
    assert peaks[1] < 1.1 * peaks[0]


def test_another_seed_gives_other_patients():
    first, second = (sample(make_world("demo", 0.05, seed), "hospital_01").table for seed in (0, 1))
    assert abs(np.corrcoef(first["age"], second["age"])[0, 1]) < 0.1


@pytest.mark.parametrize("name", SCENARIOS)
def test_each_scenario_has_a_valid_study_of_its_own_columns(name):
    world = make_world(name, scale=0.001)
    study = parse_study(tomllib.loads(world.study.toml()))
    assert {*study.covariates, world.study.treatment, world.study.outcome} <= set(world.columns)
    assert sum(SCENARIOS[name].sizes.rows(1)) == SCENARIOS[name].sizes.total


def test_meridian_is_as_advertised():
    world = make_world("meridian")
    rows = [site.rows for site in world.sites]
    assert (len(rows), min(rows), max(rows), sum(rows)) == (40, 20_000, 8_000_000, 60_000_000)
    assert len(world.study.covariates) == 50
    assert len({(study.treatment, study.outcome, study.cohort) for study in world.other_studies}) == 200
    small = make_world("meridian", scale=0.0005)
    tables = [sample(small, site.name).table for site in small.sites[:6]]
    assert [table["lactate"].null_count == len(table) for table in tables].count(True) == 1
    assert ["uninsured" in table["payer"].to_pylist() for table in tables].count(False) == 1
    ids = np.concatenate([table["patient_id"] for table in tables])
    assert len(np.unique(ids)) == len(ids)


def test_other_studies_have_truths_and_negative_controls_have_none():
    world = make_world("meridian", scale=0.001)
    bleeding = replace(world.study, outcome="major_bleed", profiles=())
    control = replace(bleeding, outcome="cataract_1y")
    main, harm, null = truths(world, [world.study, bleeding, control], sites=["hospital_01"])
    assert main == sample(world, "hospital_01").truth
    assert main.effect < 0 < harm.effect
    assert null.effect == 0


@pytest.mark.parametrize(
    ("arguments", "words"),
    [
        (("nowhere",), "meridian"),
        (("demo", 0), "scale"),
        (("demo", np.nan), "scale"),
        (("demo", 1, -1), "seed"),
    ],
)
def test_bad_arguments_are_named(arguments, words):
    with pytest.raises(ValueError, match=words):
        make_world(*arguments)


def test_an_unknown_site_writes_nothing(tmp_path):
    with pytest.raises(ValueError, match="hospital_08"):
        write(make_world("demo"), tmp_path / "out", sites=["hospital_09"])
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize("name", ["hospital_09.parquet", "study.toml"])
def test_a_folder_with_other_work_in_it_is_left_alone(tmp_path, name):
    (tmp_path / name).write_text("precious")
    with pytest.raises(ValueError, match=name):
        write(make_world("demo", 0.01), tmp_path)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["precious"]


def test_a_failure_stops_the_other_sites_and_leaves_no_short_table(tmp_path):
    world = make_world("demo")
    endless, brief = replace(world.sites[0], rows=10**10), replace(world.sites[1], rows=100)

    def progress(rows):
        if rows == brief.rows:
            raise OSError("The disk is full")

    with pytest.raises(OSError, match="disk is full"):
        write(replace(world, sites=(endless, brief)), tmp_path, workers=2, progress=progress)
    assert not list(tmp_path.glob("*.parquet"))
