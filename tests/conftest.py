import pytest

_EXPECTED_FAILURES = pytest.StashKey[set]()


@pytest.hookimpl(tryfirst=True)  # before any are deselected
def pytest_collection_modifyitems(config, items):
    config.stash[_EXPECTED_FAILURES] = {
        each.originalname for each in items if each.get_closest_marker("xfail")
    }


@pytest.fixture
def expected_failures(request):
    """The names of the collected tests that are marked as expected to fail."""
    return request.config.stash[_EXPECTED_FAILURES]
