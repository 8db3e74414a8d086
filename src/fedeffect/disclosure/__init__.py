"""What may leave a site: small-cell rules and noise, so that no figure singles out a few patients.

A site runs `outgoing.outgoing` on every draft. It sees a site's exact sums, but no rows. A coordinator runs
only its part of `sealing`, on sums that have already left their sites.
"""
