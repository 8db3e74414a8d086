# Open: three sound hospitals have just the values of a miscoding

**Found by** a model tester of the estimates, with `sound_refused`.

| Hospital | What happens | The miscoding with the same table |
|---|---|---|
| A renal centre, with creatinine 5 times as high, under `creatinine > 1.5` | It is refused, and the study can fail | Any number in other units |
| Four of six, where a quarter of patients get no dose and the rest a full one | They are refused, and the study fails | 0 for unknown |
| An infants' hospital, with ages of 0, 1 and 2 | It is told of other units, and is often discordant. Its intervals covered | Codes for bands of age |

**Why they stay.** No rule on values can pass one and refuse the other, and the miscodings give wrong answers: 16 half-widths for the zeros ([fillers](../miscodings.md)).
I weighed two changes, and made neither. Letting a majority with zeros overrule the rest would pass zeros for unknown at most sites. Trusting the name `creatinine` needs a factor above
a dialysis centre's, and that is near the 10 between mg/L and mg/dL.

**Tests.** `tests/estimation/pipeline/test_open_refusals.py`, expected to fail.
