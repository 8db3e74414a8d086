# Changing the statistics after a release

Published estimates must recompute bit for bit for good, and any coordinator may drive any study, even while releases
are mixed. Method 1 had faults ([restraint](restraint.md), [discordant sites](discordant-sites.md)), so there had to be
a second, and a rule for which applies.

| Who says which method | What goes wrong |
|---|---|
| The coordinator uses its newest, and the estimate records it | A late version of an old study changes method. Its versions then differ by more than who answered |
| The request names it, and audits follow the request | A 0.1 coordinator ignores the new field and publishes method 1 for a method-2 request. That estimate would fail its audit for ever |
| **The request sets a ceiling, the estimate records what was used, and audits follow the estimate** | While releases are mixed, two drivers can make different estimates from the same answers |

The last is harmless. Drivers could already differ, by hearing different sites. The ledger keeps one estimate, and
either would pass its audit. A forger gains only the choice between two methods, which the digest shows.

The ceiling is set when the Score round opens, and not at submission, because a 0.1 coordinator would drop the field
from the next round's request. An old study that has not reached Score therefore gets method 2.

We did not freeze a copy of the old combiner. That is over 2,500 lines, and the methods differ in a few places, each an `if`.
What holds method 1 still is the stored bundles. They had pinned only `combine`, so what `predict` gave for each under
release 0.1 is now stored too.

Method 2's summary has one more array. We first let a site that was not yet upgraded leave it out, and had a site that
an old coordinator refused send its summary again without it. Both went once [upgrades](upgrades.md) kept older nodes
away from requests that they cannot read.

## The combiner at 1,000 sites

It takes 2.1 CPU-seconds under either method, and 0.3 more to encode, with 24 basis terms. A seventh of that is the fit,
and the rest is small steps for each site, with no hot spot. Of the result's 9.9 MB, 7.9 are the transfer matrix, which
readers expect dense. Dropping a decimal would save at most 1 MB and blur the weights, most of which are near 0.001.
Deflate takes the whole to 2.0 MB, as in a bundle. We changed nothing.
