"""The Score summary's layout, and what makes one well formed.

Sums are in the outcome's standardised units. A withheld part is zeros, with a 0 in `released`.
"""

FURTHEST_MEAN = 4.0
"""A continuous outcome's conditional mean is taken to lie within this many standard deviations of its overall
mean. It is a judgement, and sets the width of the bounds where an arm is empty."""
