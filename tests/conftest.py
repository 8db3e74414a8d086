import gc

import pytest
from hypothesis import HealthCheck, settings

# Hypothesis would otherwise draw afresh in each run, and fail an example that a busy machine holds up.
settings.register_profile(
    "seeded", derandomize=True, database=None, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("seeded")

_EXPECTED_FAILURES = pytest.StashKey[set]()


@pytest.hookimpl(tryfirst=True)  # before any are deselected
def pytest_collection_modifyitems(config, items):
    config.stash[_EXPECTED_FAILURES] = {
        each.originalname for each in items if each.get_closest_marker("xfail")
    }


def pytest_collection_finish():
    """Clients and relays run in this process, and would stand still while the collector walked every test."""
    gc.freeze()


@pytest.fixture
def expected_failures(request):
    """The names of the collected tests that are marked as expected to fail."""
    return request.config.stash[_EXPECTED_FAILURES]
