"""Statistics of a set of draws. An error is a root mean square; a width is a multiple of the oracle's."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from operator import attrgetter

from benchmarks.accuracy.figures import Statistic
from benchmarks.accuracy.records import Draw, Peers, Scored, SiteRecord
from fedeffect.synth.twists import SITE_SPREAD

# Picks out some of a draw's intervals, by a label that means the same in every draw.
Intervals = Callable[[Draw], dict[str, Scored]]
SiteEstimate = Callable[[Draw, str], float]


def _mean(values: Iterable[float]) -> float:
    listed = list(values)
    return math.fsum(listed) / len(listed) if listed else math.nan


def _root_mean_square(values: Iterable[float]) -> float:
    return math.sqrt(_mean(value**2 for value in values))


def _peers(draw: Draw) -> Peers:
    if draw.peers is None:
        raise ValueError("This statistic needs a check that runs the peers.")
    return draw.peers


def _contributors(draw: Draw) -> dict[str, SiteRecord]:
    return {name: site for name, site in draw.product.sites.items() if site.contributed}


def headline(draw: Draw) -> dict[str, Scored]:
    return {"network": draw.product.headline}


def subgroups(draw: Draw) -> dict[str, Scored]:
    return draw.product.subgroups


def profiles(draw: Draw) -> dict[str, Scored]:
    return {str(index): profile for index, profile in enumerate(draw.product.profiles)}


def sites(interval: str) -> Intervals:
    return lambda draw: {name: getattr(site, interval) for name, site in _contributors(draw).items()}


def peer(method: str) -> Intervals:
    """A peer's network estimate, scored for the sites that it used."""

    def scored(draw: Draw) -> dict[str, Scored]:
        used = [draw.product.sites[name] for name in _peers(draw).alone]
        truth = sum(site.rows * site.target.truth for site in used) / sum(site.rows for site in used)
        interval = attrgetter(method)(_peers(draw)).interval
        return {"network": Scored(truth, interval, draw.product.headline.oracle_error)}

    return scored


def pooled(draw: Draw) -> dict[str, Scored]:
    """The analysis of the pooled rows, which has every site."""
    if draw.pooled is None:
        raise ValueError("This statistic needs a check that analyses the pooled rows.")
    ours = draw.product
    return {"network": Scored(ours.whole_truth, draw.pooled.interval, ours.headline.oracle_error)}


def coverage(intervals: Intervals) -> Statistic:
    return lambda draws: _mean(item.covers for draw in draws for item in intervals(draw).values())


def lowest_coverage(intervals: Intervals) -> Statistic:
    """Of the one site or subgroup that fares worst. Chance alone puts this under the mean."""

    def statistic(draws: Sequence[Draw]) -> float:
        hits = defaultdict(list)
        for draw in draws:
            for label, item in intervals(draw).items():
                hits[label].append(item.covers)
        return min(map(_mean, hits.values()), default=math.nan)

    return statistic


def width(intervals: Intervals) -> Statistic:
    return lambda draws: _mean(
        item.width for draw in draws for item in intervals(draw).values() if item.interval
    )


def over_worlds(summary: Callable[[list[float]], float], statistic: Statistic) -> Statistic:
    """A summary, such as the median, of each world's own statistic."""

    def summarised(draws: Sequence[Draw]) -> float:
        by_world = defaultdict(list)
        for draw in draws:
            by_world[draw.product.world].append(draw)
        return summary([statistic(own) for own in by_world.values()])

    return summarised


def _standard_errors(intervals: Intervals, draws: Sequence[Draw]) -> list[float]:
    return [
        item.error / (item.oracle_error or math.nan) for draw in draws for item in intervals(draw).values()
    ]


def error(intervals: Intervals) -> Statistic:
    """In the oracle's standard errors, so that worlds with different outcomes can be pooled."""
    return lambda draws: _root_mean_square(_standard_errors(intervals, draws))


def bias(intervals: Intervals) -> Statistic:
    return lambda draws: _mean(_standard_errors(intervals, draws))


def ratio(above: Statistic, *below: Statistic) -> Statistic:
    """Against the best, that is the least, of the statistics below."""
    return lambda draws: above(draws) / min(statistic(draws) for statistic in below)


def small_site_error(estimate: SiteEstimate) -> Statistic:
    """Over the smallest third of sites, where both the product and the peers gave an estimate."""

    def smallest(draw: Draw) -> list[str]:
        records = draw.product.sites
        third = sorted(records, key=lambda name: records[name].rows)[: len(records) // 3]
        return [name for name in third if records[name].contributed and name in _peers(draw).alone]

    return lambda draws: _root_mean_square(
        estimate(draw, name) - draw.product.sites[name].target.truth
        for draw in draws
        for name in smallest(draw)
    )


def borrowing(draw: Draw, site: str) -> float:
    interval = draw.product.sites[site].effect.interval
    return interval.estimate if interval else math.nan


def own(draw: Draw, site: str) -> float:
    """The product's estimate before borrowing: a harder rival than site-alone, as its models are shared."""
    interval = draw.product.sites[site].own.interval
    return interval.estimate if interval else math.nan


def alone(draw: Draw, site: str) -> float:
    return _peers(draw).alone[site].estimate


def meta_analysis(draw: Draw, site: str) -> float:
    return _peers(draw).shrunk[site]


def oracle_of_spread(draw: Draw, site: str) -> float:
    """The posterior mean of one who knows the common function, the spread and the true models."""
    record = draw.product.sites[site]
    common, target = record.target.truth - record.departure, record.target
    return common + SITE_SPREAD**2 / (SITE_SPREAD**2 + target.oracle_error**2) * (target.oracle - common)


def share_contributing(draws: Sequence[Draw]) -> float:
    return _mean(site.contributed for draw in draws for site in draw.product.sites.values())


def largest_flagged(draws: Sequence[Draw]) -> float:
    largest = (max(draw.product.sites.values(), key=attrgetter("rows")) for draw in draws)
    return _mean(site.status == "discordant" for site in largest)


def anyone_flagged(draws: Sequence[Draw]) -> float:
    return _mean(any(site.status == "discordant" for site in draw.product.sites.values()) for draw in draws)


def warned(draws: Sequence[Draw]) -> float:
    return _mean(bool(draw.product.warnings) for draw in draws)


def false_positives(draws: Sequence[Draw]) -> float:
    return _mean(
        draw.product.headline.interval is not None and not draw.product.headline.covers for draw in draws
    )


def whole_network_coverage(draws: Sequence[Draw]) -> float:
    ranges = ((draw.product.whole_network, draw.product.whole_truth) for draw in draws)
    return _mean(span is not None and span.low <= truth <= span.high for span, truth in ranges)


def seconds(draws: Sequence[Draw]) -> float:
    return _mean(draw.product.seconds for draw in draws)
