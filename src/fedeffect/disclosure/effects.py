"""Noise on the effects: the headline first, and then each other one as a departure from it.

A patient moves many effects together. So another effect takes `slope` times the headline's noise, and its own
noise need only hide the remainder. Means are sent, and not totals, so a noisy count cannot bias them. At a
small site, noisy sums of squares are too rough to give a variance, so they are shrunk towards a prior that
the noisy means imply. What that shrinking took off is sent too, since many sites' together are not too rough.
"""

from fedeffect.disclosure.noise import Share

SUBGROUPS, TIMES = Share(0.22, reads_outcome=True), Share(0.1, reads_outcome=True)
SQUARES, OTHER_SQUARES = Share(0.045, reads_outcome=True), Share(0.015, reads_outcome=True)
