"""Noise on a site's part of Table 1.

A patient is in every row of the table, so the noise hides all of a usual patient's values together. The
weighted means take the plain ones' noise, and their own need only hide what the weights add.

journal/table-one.md gives the reasons for the shares, the units and the floor on a count's error. The other
two floors are judgements.
"""

from fedeffect.disclosure.noise import Share

PLAIN, WEIGHTED = Share(0.1), Share(0.04)
