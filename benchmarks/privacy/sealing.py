"""What sealed sums cost: milliseconds of one core for each step, then bytes. Shares are the slowest holder's.

python -m benchmarks.privacy.sealing
"""

import time
from statistics import median

import msgspec
import numpy as np

from fedeffect.disclosure.sealing.batches import partition
from fedeffect.disclosure.sealing.envelopes import Addressee, Scope, address, new_key
from fedeffect.disclosure.sealing.masks import seal
from fedeffect.disclosure.sealing.opening import Opening
from fedeffect.disclosure.sealing.shares import give
from fedeffect.disclosure.sealing.totals import OpenedBatch, packed, totals
from fedeffect.exact.message import Message
from fedeffect.messages.protocol import Limits
from fedeffect.messages.sealed import Label, nonce_of
from fedeffect.messages.sums import Layout, Part

LIMITS, SCOPE = Limits(secret="the table"), Scope("study", "request")
SHAPES = ((40, 1, 4000), (40, 40, 4000), (40, 1, 30_000), (1000, 1, 4000), (1000, 1, 30_000))
"""Sites, batches and numbers."""


def timed(work, *arguments):
    began = time.process_time()
    return work(*arguments), 1000 * (time.process_time() - began)


def measure(coordinators, sites, batch_count, size):
    layout = Layout((Part("sums", (size,), 2.0**-10, 1.0),))
    holders = {str(seat): Addressee(new_key()) for seat in range(coordinators)}
    keys = {int(seat): holder.public for seat, holder in holders.items()}
    exact = layout.pack([500, 500], {"sums": np.arange(size)})
    summaries, labels, envelopes = {}, {}, {}

    def send(site):
        summary = summaries[site] = Message(arrays=seal(layout, exact, LIMITS, site.encode()))
        labels[site] = Label.of(layout, site, summary)
        envelopes[site] = address(SCOPE, labels[site], nonce_of(summary), LIMITS.secret, keys)

    sealing_ms = median(timed(send, str(site))[1] for site in range(sites))
    batches = partition((), labels, {site: int(site) % batch_count for site in labels})
    opening = Opening(
        SCOPE, batches, labels, envelopes, {name: each.public for name, each in holders.items()}
    )
    holding_ms = 0.0
    while wanted := opening.wanted():
        slowest_ms = 0.0
        for name, each in wanted.items():
            shares, took_ms = timed(give, layout, batches, each, holders[name])
            opening.hear(name, each, shares)
            slowest_ms = max(slowest_ms, took_ms)
        holding_ms += slowest_ms
    stored = packed(OpenedBatch(batch.sites, 0, share) for batch, share in opening.shares().items())
    _, totals_ms = timed(totals, layout, summaries, stored)
    sizes = len(msgspec.msgpack.encode(envelopes["0"])), len(stored.encode())
    return f"{sealing_ms:.1f}", f"{holding_ms:,.0f}", f"{totals_ms:,.0f}", *(f"{each:,}" for each in sizes)


def main():
    print("| Coordinators | Sites | Batches | Numbers | Seal | Shares | Totals | Envelopes | Opening |")
    print("|--:" * 9 + "|")
    for coordinators in (3, 5):
        for shape in SHAPES:
            cells = coordinators, *(f"{each:,}" for each in shape), *measure(coordinators, *shape)
            print("|", " | ".join(map(str, cells)), "|")


if __name__ == "__main__":
    main()
