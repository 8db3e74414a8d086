# A sound large site is now and then called reversed: still open

Found by a model tester of the search at small sites. Script: `sound_large_site_called_reversed`.

- **How it showed.** In a survival study of patients aged 78 and over, only eight small sites had a confounding rule. One of two large sites was refused as "the other way round", and the study failed at 56% coverage.
  That happened in 2 of 41 draws, and in none of 41 with release 0.3.0.
- **Likely cause.** `reversed_flags.opposed_sites` refuses at a z of 2.5. The pooled search now finds the small sites' rule, on which they agree. It is null at the large site, which opposes it by chance.
  Both draws publish with that check off.
- **No fix has been tried,** and it has no test. It was found too late to measure what a stricter check would let through.
