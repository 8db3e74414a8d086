# Noise that lasts from one extract to the next

## The problem

[K12](bugs/many-extracts-average-the-noise.md): fresh noise hides the difference of two extracts, but averages away. Lasting noise does the opposite.

## Options

| Option | Outcome |
|---|---|
| Key all of it by a lasting secret and the counts | Tried earlier, in `paths/lasting_registration_key.py`. A growing table still redraws it |
| Round each count to a secret, lasting grid first | Not built. It bounds what any number of extracts tell of one count. But a change of age crosses 45 cuts, so about four would jump by 11, and two extracts would tell more than they do today |
| Stop describing new extracts | Not built. The bounds on cohorts would be false |
| **Add a lasting part to the fresh one** | Chosen. The fresh part keeps its size |

The lasting draw is keyed by what the count is of, and not by its place, since cuts, levels and concepts come and go.

| Deviation of the mean of 100 extracts, over 24 sites | Before | After |
|---|--:|--:|
| A tally of 100 patients | 0.5 to 0.7 | 3.1 |
| The same count in the description | 0.5 | 1.9 |

## What it costs

The sum is cut to the same room of 0 to 33, so bounds are as tight as before. One extract's tally had a mean of 88.4 either way, and a deviation of 7.0 for 6.3.
A description reads 92% of the patients for 95%. Registering the most pairs, of 384 indicators, takes a core-second more. Sites of `run` and `up` have no secret, and are unchanged.

## What it does not hide

- The difference between two long runs of extracts.
- The dice that decide whether a rare value is named. If they lasted, two extracts would show the patient who crosses the threshold.
- In a table with no identifier, a row whose values change is another patient, so it is thinned afresh.
