# The file times that are still read for decisions and membership

Every read of a file's time in the source was listed. Besides [the policy's](policy-in-force.md#why-a-person-must-confirm), three bear on decisions or membership.

| Where | What it does | If the time is wrong |
|---|---|---|
| `SiteHome.policy_is_fresh` | Holds a refusal back for a second after the policy is saved | The site may decline a study under a half-saved file. Nothing more leaves |
| `site/decisions/earlier.py` | Names a withdrawal of 0.3.0, so that copies of one home make one entry | A copy withdraws once more, until a person rejoins |
| `Network.precedes` (R11) | Says whether an unlisted coordinator of 0.3.0 joined after an undated list | A later time refuses one that was added. A time from before its enrolment admits one that was removed |

## R11 has no fix in the member's home

A network is founded with c1 and c2, and a member's list is at revision 1, with c1 alone. In one history c2 was removed at time 200 and enrolled again at 300. In the other it was renewed at 300 and removed at 400.
If the home is copied at 400 without its times, its files and c2's certificate are the same in both, since 0.3.0 put no generation or date in either. The first must be admitted, and the second refused.

To read no time, a member would have to refuse in both. That would also lock out every home that was not copied (`test_a_member_who_was_away_admits_a_coordinator_that_an_old_release_added`), so it was not done.
The member learns the present list from any listed coordinator, or from a new grant.
