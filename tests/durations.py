"""A pytest plugin that uses each file's last duration to start the longest first, and to pick a quick tier.

`durations.json` has the seconds. They need only be roughly right, and a file that it lacks counts as quick.
"""

import json
import math
from collections import Counter
from pathlib import Path

import pytest

STORED = Path(__file__).with_name("durations.json")
SECONDS = json.loads(STORED.read_text())
QUICK_S = 8.0  # the longest file in the quick tier
PART_S = 200.0  # a longer file is dealt out to several workers

_measured = Counter()


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help=f"only files that take up to {QUICK_S:g} seconds")
    parser.addoption("--store-durations", action="store_true", help=f"update {STORED.name} from this run")


def pytest_ignore_collect(collection_path, config):
    name = collection_path.is_relative_to(config.rootpath) and collection_path.relative_to(config.rootpath)
    return (config.option.quick and SECONDS.get(str(name), 0) > QUICK_S) or None


def pytest_collection_modifyitems(items):
    """One worker takes a whole part, so tests that share a module's fixture compute it only once."""
    dealt = Counter()
    for item in items:
        name = _file(item)
        shares = any(each[-1].scope != "function" for each in _own_fixtures(item))
        dealt[name] += not shares
        part = 0 if shares else dealt[name] % _parts(name)
        item.add_marker(pytest.mark.xdist_group(f"{name}-{part}"))
    items.sort(key=lambda item: -SECONDS.get(_file(item), 0) / _parts(_file(item)))


def pytest_runtest_logreport(report):
    _measured[_file(report)] += report.duration


def pytest_sessionfinish(session):
    config = session.config
    if config.option.store_durations and not hasattr(config, "workerinput"):
        seconds = SECONDS | {name: round(each, 1) for name, each in _measured.items()}
        kept = {name: seconds[name] for name in sorted(seconds) if (config.rootpath / name).exists()}
        STORED.write_text(json.dumps(kept, indent=0) + "\n")


def _file(test):
    return test.nodeid.partition("::")[0]


def _parts(name):
    return max(math.ceil(SECONDS.get(name, 0) / PART_S), 1)


def _own_fixtures(item):
    """Those that the tests define, and not pytest or a plugin."""
    used = item._fixtureinfo.name2fixturedefs.values()
    return [each for each in used if each[-1].func.__module__.startswith("tests.")]
