# Where a choice of sites belongs

Leaving a hospital out needed a second network. The choice could sit beside the coverage rule, outside the digest: the study would then equal that of a smaller
network bit for bit, but its bundle would not show that anyone was left out, and an analyst could drop an awkward site unseen. So it is part of the question.
The estimate states it, an audit recomputes that sentence, and a hospital that reviews the study sees it.

- **No new status.** Listing left-out sites as `absent` would widen `whole_network` and count them against the shares. They get no seat.
- **No vote.** Units, codes and the encoding come from the chosen sites alone. Otherwise two sites that disagree could not be studied one at a time.
- **No least number of sites.** Every protection of a patient is applied at the site, and each site's own estimate is published anyway, so a minimum would
  protect nobody. Two studies that differ by a site draw separate noise, and both are charged to the budget.
- Rounds before Score ignore the choice when they look for a stored answer, so leaving out each site in turn draws Profile's noise once.
