"""A site whose budget has raised its noise stays in the others' total."""

import numpy as np
import pytest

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
