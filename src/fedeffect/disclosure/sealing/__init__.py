"""Sealed sums: only a majority of coordinators can open a site's sums, and only in a noisy total.

A site adds ten masks to its exact vector (`masks`). The masks' seeds are dealt out so that every majority has
them all and a minority does not (`dealing`), and travel in an envelope for each coordinator (`envelopes`).
The ledger fixes which sites are opened together (`batches`). For each seed, a coordinator that holds it gives
a share: the batch's masks, less a tenth of the noise's variance (`shares`). One coordinator gathers shares,
first of the counts and then of the parts that those let open (`opening`). What it stores turns the summaries
into totals (`totals`).

Nothing here reads a clock, a disk or a socket. journal/sealed-sums.md has the reasons.
"""
