"""A site whose budget has raised its noise stays in the others' total, and states its rows as before."""

import numpy as np
import pytest

from fedeffect.disclosure.own_part import stated_rows
from fedeffect.disclosure.sealing.batches import partition, raised_by_budgets
from fedeffect.disclosure.sums import protection_of
from fedeffect.exact.message import Message
from fedeffect.messages.protocol import Limits
from fedeffect.messages.sealed import Label


@pytest.mark.parametrize(
    ("limits", "batches"),
    [(Limits(more_noise=(16, 16)), 1), (Limits(more_noise=(1, 16)), 1), (Limits(mu=0.1), 2)],
)
def test_only_its_policy_sets_a_site_apart(limits, batches):
    asked = {"a": Limits(), "b": Limits(), "small": limits}
    labels = {site: Label(site, protection_of(each), b"", b"", b"") for site, each in asked.items()}
    summaries = {
        site: Message(arrays={"more_noise": np.array(each.more_noise, np.uint8)})
        for site, each in asked.items()
    }
    assert len(partition((), labels, dict.fromkeys(asked), raised=raised_by_budgets(summaries))) == batches


@pytest.mark.parametrize("more_noise", [(1, 4), (1, 16), (16, 16)])
def test_a_site_states_the_same_rows_however_far_its_noise_is_raised(more_noise):
    """Others would be further out than results promise, and with the usual ones would give the truth."""
    for cohort in map(str, range(20)):
        usual, raised = (
            stated_rows([90, 70], [90, 70], cohort, Limits(more_noise=each)) for each in ((1, 1), more_noise)
        )
        assert raised == usual and usual[0] == pytest.approx(160, abs=25)
