"""A whole opening in one process, for a study that has no coordinators."""

from collections.abc import Hashable, Mapping

from fedeffect.disclosure.sealing import envelopes
from fedeffect.disclosure.sealing.batches import partition, raised_by_budgets
from fedeffect.disclosure.sealing.envelopes import Addressee, Scope
from fedeffect.disclosure.sealing.opening import Opening
from fedeffect.disclosure.sealing.shares import give
from fedeffect.disclosure.sealing.totals import OpenedBatch, packed
from fedeffect.exact.message import Message
from fedeffect.messages.sealed import Label, is_sealed
from fedeffect.messages.sums import Layout


def open_alone(
    layout: Layout,
    summaries: Mapping[str, Message],
    secret: str,
    groups: Mapping[str, Hashable],
    probes: bool = False,
) -> Message | None:
    """The bytes that any network would store, if these sites answered in time. They share one `secret`."""
    labels = {site: Label.of(layout, site, each) for site, each in summaries.items() if is_sealed(each)}
    if not labels:
        return None
    scope = Scope("", "")
    holder = Addressee(envelopes.new_key())
    sent = {
        site: envelopes.address(scope, label, secret, {0: holder.public}) for site, label in labels.items()
    }
    batches = partition((), labels, groups, raised=raised_by_budgets(summaries))
    opening = Opening(scope, batches, labels, sent, {"alone": holder.public}, layout.words, probes)
    while wanted := opening.wanted():
        opening.hear("alone", wanted["alone"], give(layout, batches, wanted["alone"], holder))
    return packed(OpenedBatch(batch.sites, 0, share) for batch, share in opening.shares().items())
