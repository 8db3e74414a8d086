# A small tail beyond a gap

## The problem

[A late change](fewer-rounds.md#the-end-of-the-dense-fit) stopped noise from widening an outcome's bounds, by ending the tail at any of the Census's bins that might be empty.
It then held a real tail beyond such a bin 27% of the time, where it had held 88%. Nobody had measured what that did to coverage.
The allowance for cut values cannot make up for it. It reads the Score round's count, whose noise of 5 patients hides a handful.

## The rule

There are two questions, and the old rules asked them as one. Is there a tail? Only bins that likely have patients count towards that, so noise in an empty bin adds nothing.
How far does it go? To the furthest likely bin, which needs 0.4 more deviations of its noise for each empty bin before it.

That first form failed a test that no draw in 100 doubles a curve's width: counts of 15.9, 3.5 and 7.9 made one three times as wide. So a bin beyond a gap now extends only a tail that is sure without it.
That holds the tail of 20, 3 and 8 in 69% of studies, where the first form held about 80%, and its coverage was 87% with a width of 0.38. That of 20, 0, 0 and 6 was 40%. The column "Now" below is of the first form.

That second form failed two tests of privacy's noise, in one of which a standard error was 30 times its usual size. It added up every bin before the furthest, and held the sum against the noise of three.
The limit now has the noise of as many bins as were added. That changes nothing for a tail of up to three bins. We did not run the trials below again.

## Trials

`paths/finishing-the-score/gap_in_bounds.py` runs 60 whole studies of 4,000 patients at 20 sites. The treatment lowers the mean by 0.3 deviations, and gives a few patients very high values.
So this is also the case of a treatment that raises the tail while it lowers the mean. Cells are the coverage in percent and the mean width. A coverage is good to about 5 points.

| Expected patients at 1.5, 3, 6 and 12 times the bound | The first rule | Ending at a gap | Now |
|---|---|---|---|
| 20, 3, 8 | 92, 0.41 | 83, 0.39 | 88, 0.39 |
| 20, 0, 0, 6 | 33, 0.25 | 32, 0.24 | 52, 0.37 |
| 14, 8, 4 | 85, 0.32 | 83, 0.33 | 85, 0.33 |
| 10 | 97, 0.14 | 97, 0.14 | 97, 0.14 |
| 0, 0, 8 | 35, 0.17 | 35, 0.17 | The rule is the same there |

The counts that once made an interval seven times as wide (10.6, 4.2 and 6.6) still widen nothing. But a real tail is now held too far in 3 to 4% of studies, as under the first rule, where ending at a gap had 1 to 3%.

**No rule reaches 93%.** The misses are studies in which fewer than about 20 patients are beyond the bound, or the furthest few are within the noise. To hold or allow for them would show that they exist, which the floor of 11 forbids.
The manual said only that such values are cut. It now says that the interval can then miss (W82), and stating `outcome_bounds` ends it.
