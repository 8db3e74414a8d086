"""The rule that turns what the detectors find into each site's standing."""

from itertools import permutations

import pytest

from fedeffect.combining.totals.judging.findings import Finding, Verdicts


@pytest.mark.parametrize(
    ("kinds", "expected"),
    [
        ([], "agreeing"),
        (["lacks covariates"], "unadjusted"),
        (["worse adjusted"], "unadjusted"),
        (["unlike", "lacks covariates"], "outlying"),
        (["outvoted", "worse adjusted"], "discordant"),
        (["outvoted", "better adjusted"], "outlying"),
        (["faulty", "outvoted", "lacks covariates"], "excluded"),
    ],
)
def test_the_gravest_finding_decides_whichever_came_first(kinds, expected):
    for order in permutations(kinds):
        verdicts = Verdicts(("a", "b")).given(Finding("a", kind) for kind in order)
        assert verdicts.standing == {"a": expected, "b": "agreeing"}


def test_either_of_two_outlying_sites_may_be_the_sound_one():
    findings = Finding("a", "outvoted"), Finding("b", "unlike"), Finding("c", "unlike")
    verdicts = Verdicts(tuple("abcde"), findings)
    assert verdicts.left_out("abcde") == [["a"], [], ["a", "b", "c"], ["a", "b"], ["a", "c"]]
    assert len(set(verdicts.groups.values())) == 4
