"""Only closed ports that leave the voters no majority keep a watch."""

import pytest

from fedeffect.site.decisions.watch import Watch


@pytest.mark.parametrize(
    ("voters", "listed", "closed", "is_kept"),
    [
        ("abc", "abc", "bc", True),
        ("abc", "abc", "c", False),
        ("a", "abc", "abc", True),
        ("a", "abc", "bc", False),
        ("a", "abc", "a", False),
        ("abc", "abcde", "cde", False),
        ("abc", "a", "a", False),
    ],
)
def test_a_watch_lasts_only_while_no_majority_can_vote(voters, listed, closed, is_kept):
    (watch := Watch()).begin(voters, 0)
    for now in range(20):
        for coordinator in closed:
            watch.turned_away(coordinator, listed, now)
    assert watch.is_kept(20) == is_kept
