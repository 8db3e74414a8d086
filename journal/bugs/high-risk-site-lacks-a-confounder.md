# A high-risk site that lacked a confounder was allowed too little

**Found by** the list of known bugs: W6 and R12, and the eased test T8.

**How it showed.** In the world `riskier-left-out`, 11 of 20 intervals covered.

**The cause.** The bias was foreseen at the shared models' risk, and not the site's. The others' effect was carried to the site as if it were known exactly, though a thirtyfold risk multiplies its error by nearly as much.
And the models' coefficient on a blank had learned the lacking sites' own risk, so that the risk seemed usual.

**The fix.** The foreseen bias is scaled to the site's own risk. The gap's variance includes the carried error, and the doubt about the scale. What a blank adds to the predicted risk is taken off. Then 18 of 20 cover.

**Tests:** `test_a_site_at_which_a_lacking_flag_confounds_far_more_is_allowed_for` again needs every draw to be right, and `..._often_stays_in` has lost its mark.
