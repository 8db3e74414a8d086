# A reversed outcome that nothing predicts passed, though its rate showed it

**Found by** the project's own benchmarks, and listed as [left to try](miscodings-that-pass.md).

**How it showed.** At one of four sites of 1,000, a risk of about 35% was recorded as 65%. No interval of 16 covered.

**Cause.** A site is refused only for a rate beyond a quarter against three quarters, or by covariates that predict.

**Fix.** A site whose risk mirrors the others' about a half takes [the allowance for the opposite effect](mirrored-site-passes.md), unless its effect or its confounding is clearly on their side. Now 15 of 16 cover.

**Test.** `test_mirrored_sites.py::test_a_reversed_outcome_that_nothing_predicts_shows_in_its_rate`.

**Cost.** Sound networks, of 16 draws each:

| One site's risk is across a half from the others' | Warned | Half-width, before and after |
|---|--:|--:|
| With a clear effect | 0 | 0.034, 0.034 |
| With no effect, and weak covariates | 16 | 0.035, 0.044 |
| With no effect, and strong covariates | 5 | 0.032, 0.034 |
| By chance, all being near a half, with no effect | 3 | 0.037, 0.040 |

**What cannot be mended.** Near a rate of a half, such a reversal gives the table of a sound site with the opposite effect: `test_open_miscodings.py`.
