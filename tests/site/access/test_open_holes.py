"""Ways to learn of one patient that are still open. docs/threat-model.md describes each."""

import numpy as np
import pytest

from fedeffect.estimation.disclosure.protect import protect
from fedeffect.estimation.messages.protocol import Limits
from fedeffect.estimation.messages.request import Header
from fedeffect.estimation.site.profile.tallying import standing_profile
from fedeffect.estimation.site.workspace import Workspace
from fedeffect.exact.message import Message
from fedeffect.site.access.policy import Release
from fedeffect.site.tasks.stopwatch import coarse_s
from fedeffect.study.memory import MemoryTable
from tests.site.harness import question


@pytest.mark.xfail(strict=True, reason="by default the same rows must give the same digest anywhere")
def test_someone_who_has_the_table_cannot_work_out_the_noise():
    assert Release().limits("version", b"one site's key") != Release().limits("version", b"another's")


@pytest.mark.xfail(
    strict=True, reason="a registration's noise is drawn afresh for each extract, and not charged"
)
def test_many_extracts_do_not_average_a_registrations_noise_away(tmp_path):
    def mean_count(secret):
        flag = (np.arange(1000) < 100 + secret) * 1.0
        table = MemoryTable.of({"flag": flag})
        limits = (Limits(secret=f"{secret} {extract}") for extract in range(1500))
        tallies = (
            standing_profile(table, ["flag"], each, Workspace(tmp_path))["flag"].tally for each in limits
        )
        counts = np.array([tally.running[1] for tally in tallies])
        return counts.mean(), counts.var() / len(counts)

    (without, first), (found, second) = mean_count(0), mean_count(1)
    assert abs(found - without) < 2 * np.sqrt(first + second)


@pytest.mark.xfail(strict=True, reason="noise at every small site would spoil the pooled fit")
def test_the_sums_for_fitting_have_noise():
    request, exact = Header(step="fit", question=question()).request(), Message({}, {"gradient": np.ones(3)})
    assert protect(request, "site", exact, Limits()).summary.encode() != exact.encode()


@pytest.mark.xfail(strict=True, reason="they are only rounded, so each step has an exact edge")
def test_the_seconds_that_a_site_reports_have_noise():
    below, above = ({coarse_s(seconds) for _ in range(50)} for seconds in (0.999_999, 1.000_001))
    assert below & above
