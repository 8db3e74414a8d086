# Showing the wait

Item 6 of the work on waits. A pending study showed only its open round: a bar that filled and emptied twenty times, and "holding it for approval" for three different causes. An operator saw what a site was doing now, and nothing of the last hour.

## The forecast

`scheduling/forecast.py` splits a plan into Profile, planning and Score. Their usual times are the medians of the five most similar of the last hundred studies, less any time in which those only waited.
A study's own rounds so far scale them. Each site that has fallen behind then gets a time for its Score, from its pace and backlog, or none if it is away. The coverage rule picks the time at which enough have answered.
So the hold comes from the same function as the forecast, and a study says during planning that an offline site will stop it.

| Option | Why not |
|---|---|
| Count rounds | Their number is not known ahead, and Profile and Score are most of the time |
| Forecast in the client | A new client has no history, and the three front ends would differ |
| Keep the history in the ledger | It decides nothing, and a restart costs only the next study's forecast |
| Guess when an offline site returns | In the benchmarks an outage's length has no useful mean. The study says whom it needs, and gives no time |

`benchmarks.speed.omop.virtual` asks each pending study every few seconds. With three sites down and two slow, 70% of forecasts were within a factor of two, give or take 2 s, over 480 OMOP studies, and 68% over 800 flat ones. The median ratio to the truth was 0.98 and 0.97.
I did not tune the constants. A forecast cannot foresee an outage, and I did not sort the misses by cause.
On real nodes with eight sites, a first and a second study of 4 s were each forecast to within about a second, the first from its third planning round.

## Mistakes

- A round was first done as far as its patients had answered. Profile then stood still while the largest site compiled. It now also moves with its usual time.
- `done` fell when a round opened, since a plan may need more rounds than usual. It keeps its highest value.
- Sampling the backlogs looked at every queued study, which a test of the idle queue forbids. The forecaster keeps its own list of those with an open round.
- In a browser, a healthy site with short tasks had a pace of 0.3, from the rounding of its times. A second is added to both sides.

## A site's pace

The stragglers' measure is against the slowest peer that keeps up, so a healthy site would read 0.6. Pace is instead against Tukey's line through the round's times and sizes, which slow sites do not move. Only Profile and Score count, since other rounds are mostly rounding.

A site that holds a study says whether that is for its hospital's review, its budget or the coordinators' list. One that reviews every study never says what its budget found. For any other, being held already told that.

## Not done

A series shows how many of its studies are done, and whom they wait for, but has no forecast. A queued study has none either.
