# What an OMOP site can see, and what it loses

## The problem

The compiler's joins and filters dropped whatever did not fit: undated records, records of nobody, periods with no end, concepts in another table. An empty table read as "no".
Testers found twelve such ways to halve or triple a risk, with no word in the result.

## The design

1. `sight.py` says whether the site can see all that a set asks, from the vocabulary, the policy and which tables have rows.
2. `census.py` counts each set's patients in every allowed table, with those that are undated or join nobody. It replaces the count of outcomes, and is kept for later studies.
3. `periods.py` and `outages.py` say when patients were observed.
4. `losses.py` sets each loss against what could not move the answer. The site decides with a noisy threshold, as for any yes or no that leaves it.

## Choices

| Question | Options | Why |
|---|---|---|
| How large a loss counts | A share of the standard error; a fixed share | A site does not know the network's standard error when it decides. Losing 2% of events moves a risk by 2% of itself, which is half a standard error at 600 events. A fixed share let larger studies be moved, and competing deaths had 10% (W63). So an outcome's share now shrinks with the root of the site's events, and deaths have the same. Many sites that each lose just under it can still move a network's risk by 2% of itself. Other sets get 10%, since refusing would do more harm. All are judgements |
| Deaths just after observation | Extend those periods to the death; ask | The living's periods end at their last visit too, so extending only the dead's overstates mortality. Only the hospital knows who is covered |
| Records of nobody | Count all; allow for withheld people | A hospital may apply opt-outs to `person` alone. Then the arms have strangers at the same rate |
| An outage of a secondary outcome | End everyone's follow-up, as 0.5.0 did; leave the site out of that outcome | Adding an outcome must not change the main cohort. It costs that outcome the site's sound years |
| A few descendants in an unseen table | Always refuse; do without them | Refusing would cost every site with no devices many large sets. So up to 5% of the concepts may belong in an absent or empty table, unless another site finds many of the set's records there. A table that is not allowed may hold such records, and looking would break the policy, so that still refuses |
| An absent `concept_ancestor` | Each concept stands alone, as 0.5.0 said; refuse | An absent table and an empty one give the same wrong risks. `include_only` says that no descendants are meant |

## Outages

0.5.0 compared a gap with the mean rate outside it, and so had to skip any gap that might be a quiet stage of follow-up. Now each record is weighed by how many witnesses at its stage were inside the gap.
That is a likelihood ratio which needs no model of the stages. One patient counts once in 91 days, and a gap needs a log ratio of 20.
A first version found a false outage where nearly everyone began on one day, so one date now counts at most twice.

A trickle is the span with the greatest shortfall of other records. It counts if both edges are sudden, and a tenth of the usual rate fits it far better than four tenths. A table that doubles every 500 days,
a lull to a half, and an outcome that vanishes all pass. A feed that keeps over a fifth of its records is missed, as is a stop after which every patient is at a stage that none had reached before.

## What it costs

In 26 designs at Eunomia and three synthetic hospitals, no loss or outage was found, and every cohort has the rows that 0.5.0 gave it. A first cohort scans each table up to twice more.
At a Parquet hospital of 19 MB that took 1.1 to 1.4 s of processor time, against 0.7 to 1.0 s. Larger sites were not measured.
