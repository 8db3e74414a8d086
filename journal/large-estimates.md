# An estimate for a thousand sites

## The problem

At 1,000 sites an estimate was 10 MB, of which the transfer matrix was 7.9, and every version is kept for good. At the stated
limit of 5,000 it would be 200 MB.

## The matrix

Off its diagonal, the matrix has the rank of the fitted models: 30 where one family fits, and up to a few hundred.

| Option | Verdict |
|---|---|
| Keep each row's largest weights | Rows would not sum to 1, and a small site's loan is spread over hundreds of lenders. Not built |
| Store nothing, and recompute from the summaries | A reader may not have them. Not built |
| **Store the two factors as five-digit integers** | 0.34 MB. Their product is exact in any order, so every reader gets the same weights, within 0.0002 of the true ones |

The diagonal is whatever makes a row sum to 1. Up to 200 sites nothing changes. The coordinator serves the stored bytes, and
`--json`, the client and the console expand them, 256 rows at a time. The combiner never forms the matrix either.

## The time

Profiled core-seconds, for 1,000 sites and ten subgroups, on a busy machine, so only the ratios mean much.

| Part | Before | After | Change |
|---|---|---|---|
| Subgroups and contrasts | 4.2 | 0.3 | An effect is one row of figures, and a subgroup one matrix, pooled once |
| Correcting for bias | 0.9 | 0.2 | All of a site's effects at once, and both biases together |
| Decoding and hashing summaries | 0.8 | 0.2 | They share one header, which is parsed and written once |
| Encoding | 0.5 | 0.1 | No matrix |
| Who strays | 0.3 | 0 | Skipped where no site is suspect, since it then changes nothing |
| Logarithms, with four families | 0.5 | 0.1 | A native twin |
| The chain along the sizes, with four families | 0.6 | 0.2 | √n blocks side by side, in 3√n steps |

On an idle machine, `python -m benchmarks.combiner` alternately gave 6.25, 7.09 and 6.36 core-seconds for 0.2.0, and 2.08, 2.02
and 2.22 after. That misses the aim of well under a second. The estimate fell from 9.9 MB to 2.4. At 5,000 sites it is
14.1 MB, and takes 12.8 s in 682 MiB.

Turning off the garbage collector gained 2%, and was not kept. What is left is flat: about a third each is the transfer fit,
reading the summaries, and the sites' diagnostics. The roofline is reading 18 MB, about 10 ms. The rest is Python, at some 1,300
calls a site, and the next step would be to stack the summaries and make the diagnostics by column.
