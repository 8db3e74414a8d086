from contextlib import ExitStack

import pytest

from tests.end_to_end.hospitals import write_sites, write_study
from tests.end_to_end.network import Network


@pytest.fixture
def stack(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with ExitStack() as opened:
        yield opened


@pytest.fixture
def sites(tmp_path):
    return write_sites(tmp_path / "sites")


@pytest.fixture
def study(tmp_path):
    return write_study(tmp_path / "study.toml")


@pytest.fixture
def network(sites, tmp_path):
    with Network(sites, tmp_path / "home") as running:
        yield running
