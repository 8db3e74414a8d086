"""The effect with every hospital weighted equally."""

from collections.abc import Sequence
from functools import reduce

import numpy as np

from fedeffect.combining.estimate.figure import Figure, dependent_sum, independent_sum, mixed
from fedeffect.combining.estimate.types import Interval
from fedeffect.combining.totals.network import Network
from fedeffect.combining.totals.sites import own_reading


def equal_hospitals(network: Network) -> Interval | None:
    """The plain mean of the sites' own effects, if all have one. Odd sites count as in the headline."""
    if not {*network.sites} <= network.agreement.places.keys():
        return None
    effects = {site: own.figure() for site in network.sites if (own := own_reading(network, site).headline)}
    first_copy = {site: group[0] for group in network.agreement.copies for site in group}

    def replacing(odd: Sequence[str]) -> Figure:
        others = sorted(effects.keys() - odd or effects)
        by_patients: dict[str, list[Figure]] = {}
        for site in others:
            by_patients.setdefault(first_copy.get(site, site), []).append(effects[site])
        mean = independent_sum([*map(dependent_sum, by_patients.values())]).times(1 / len(others))
        # A bias that the sites share may be too faint for each one's sums to show.
        if together := network.without(odd).headline:
            mean = mean.allowing(together.figure().allowances)
        if not odd:
            return mean
        return mixed(mean, network.implied(odd, np.ones(len(odd))), len(odd) / len(effects))

    discordant = network.standing("discordant")
    readings = dict.fromkeys(map(tuple, (discordant, [], discordant + network.standing("outlying"))))
    return network.stated(reduce(Figure.spanning, map(replacing, readings)))
