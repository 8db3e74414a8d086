"""What the tests need of their own process."""

import gc


def test_the_collector_does_not_walk_the_collected_tests(request):
    assert all(each is not request.node for each in gc.get_objects())
