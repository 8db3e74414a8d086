# Three leaks that 0.4.0 listed

## Whoever has the table can work out the noise

The noise was keyed by the table's version alone, unless a hospital set `release.site_secret`. A newly enrolled site's policy now sets it. The secret is
made at enrolment and kept with the keys, so it outlives the data folder and is in a backup of the home.

The key's default stays false. `run` and `up` promise the same digest for the same rows in any network, also with a policy file that does not mention it.
A standby needs a copy of the secret, which `enrol accept` now says. The network cannot carry it over, since coordinators must not learn it.

## Disguises pass the budget

The budget takes other patients in a sum as cover. Three outcomes hid one patient among others who never have the value, and each was answered 20 times of 20. The
search for such kinds looked at one test or column at a time. I tried judging the sum as a whole. Studies answered before a hold, of 30:

| Outcome | A: those whom the column decides for nearly all have one value, against the odds | B: and the sum itself hardly varies |
|---|--:|--:|
| `pregnant AND n >= 499`, for one woman and the men | 4 | 4 |
| The same, `OR n < 40` | 4 | 30 |
| `died OR died_later`, which is sound | 4 | 30 |
| `moved AND NOT died`, which is sound | 4 | 30 |
| `died AND moved`, which nobody has | 4 | 4 |

A holds ordinary composites, so B is in. It holds all three disguises within 8 studies. The padded one still passes. In the table it is just like
`died OR died_later`, and differs only in whether the reader knows the other column. No rule on the table can tell that.

## Extracts average a registration's noise away

I tried keying that noise by the site's lasting secret and the counts, so that an unchanged column repeats its registration (`paths/lasting_registration_key.py`).
This is one patient's flag, seen through 1,500 extracts:

| Key | The table | The gap in the mean count | Its standard error |
|---|---|--:|--:|
| The extract | Unchanged in this column | 1.05 | 0.23 |
| Lasting | Unchanged in this column | 0 | 0 |
| Lasting | Grows by a known patient each time | 0.58 | 0.23 |

It would pass the test and help nobody, since a table is refreshed because it has changed. It would also give every extract the same thresholds, so that two could be
compared exactly. The only cure is to register less often, and a stale registration no longer bounds a cohort from above. So this stays open. It takes four years of daily
extracts, and a reader who knows every other change.
