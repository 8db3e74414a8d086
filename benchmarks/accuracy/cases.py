"""The benchmark's cases: which worlds each draws, and the targets that it holds them to."""

from dataclasses import dataclass, replace
from statistics import median

from benchmarks.accuracy import clinical_worlds
from benchmarks.accuracy import measures as m
from benchmarks.accuracy.figures import Measure
from benchmarks.accuracy.records import Fit, Peers, Product
from fedeffect.synth import SCENARIOS, make_world

ONE_CAUSE = ("bedside", "steps", "waves", "products", "layers", "pockets", "warning-score")
TWO_CAUSES = ("mixed-terms", "friedman", "organs", "protocols")
BLIND = tuple(name for name in SCENARIOS if name.startswith("blind-"))
UNSEEN = tuple(name for name in SCENARIOS if name.startswith("unseen-"))
HARSH = ONE_CAUSE + TWO_CAUSES + BLIND
AWKWARD = ("jagged", "heavy-tails", "poor-overlap", "missing", "varied", "family", "tangle")
LATENT = ("latent", "latent-curved", "latent-curved-treatment", "latent-curved-outcome")

HARSH_60M = ("meridian", *(f"{name}-60m" for name in HARSH if name != "bedside"))
UNSEEN_60M = tuple(f"{name}-60m" for name in UNSEEN)


@dataclass(frozen=True)
class Check:
    """Measures over the pooled draws of some worlds. ``draws`` is the default for each world."""

    worlds: tuple[str, ...]
    measures: tuple[Measure, ...]
    draws: int = 200
    peers: bool = False
    pooled: bool = False
    title: str = ""

    @property
    def kinds(self) -> list[type]:
        """The records that each draw needs."""
        return [Product, *[Peers] * self.peers, *[Fit] * self.pooled]


def _each(worlds: tuple[str, ...], *measures: Measure, draws: int = 200, peers: bool = False) -> list[Check]:
    return [Check((world,), measures, draws, peers) for world in worlds]


def _small_sites(against: str, estimate: m.SiteEstimate, at_most: float | None = None) -> Measure:
    statistic = m.ratio(m.small_site_error(m.borrowing), m.small_site_error(estimate))
    return Measure(f"smallest third's error / {against}", statistic, at_most=at_most)


def _width(what: str, intervals: m.Intervals, at_most: float | None = None) -> Measure:
    return Measure(f"{what} width / oracle's", m.width(intervals), at_most=at_most)


def _covers(what: str, intervals: m.Intervals, at_least: float | None = 0.93) -> Measure:
    return Measure(f"{what} coverage", m.coverage(intervals), at_least)


_POOL, _META = m.peer("pool"), m.peer("meta_analysis")
_ERROR = Measure("network error, in oracle SEs", m.error(m.headline))
_BIAS = Measure("network bias, in oracle SEs", m.bias(m.headline))
_NETWORK = _covers("network", m.headline)
_NO_HARM = _small_sites("site-alone", m.alone, 1.1)
_BESIDE_PEERS = (
    _ERROR,
    Measure("site average's error, in oracle SEs", m.error(_POOL)),
    Measure("meta-analysis error, in oracle SEs", m.error(_META)),
)
_INTERVALS = (
    _NETWORK,
    _covers("subgroup", m.subgroups),
    Measure("worst subgroup's coverage", m.lowest_coverage(m.subgroups), 0.93),
    _covers("site effect", m.sites("effect")),
    Measure("worst site's coverage", m.lowest_coverage(m.sites("effect")), 0.93),
    _covers("site borrowed", m.sites("borrowed")),
    _BIAS,
    Measure("share of sites contributing", m.share_contributing),
    Measure("studies with a warning", m.warned),
)
_SHARPNESS = (
    Measure("median world's width / oracle's", m.over_worlds(median, m.width(m.headline)), at_most=1.5),
    replace(_NETWORK, at_least=0.94, at_most=0.985),
    replace(_covers("subgroup", m.subgroups), at_most=0.985),
    replace(_covers("site effect", m.sites("effect")), at_most=0.985),
    _covers("site borrowed", m.sites("borrowed")),
)


def _profiles(world: str) -> tuple[Measure, ...]:
    """An effect on the odds has no true profiles to cover."""
    return (_covers("profile", m.profiles, 0.90),) if make_world(world).study.profiles else ()


def _widths(at_most: float | None) -> tuple[Measure, ...]:
    kinds = {"network": m.headline, "subgroup": m.subgroups, "site effect": m.sites("effect")}
    return tuple(_width(what, intervals, at_most) for what, intervals in kinds.items())


def _against_pool(at_most: float) -> Measure:
    return Measure(
        "network error / site average's", m.ratio(m.error(m.headline), m.error(_POOL)), at_most=at_most
    )


_AT_SCALE = (
    Measure(
        "network error / better peer's",
        m.ratio(m.error(m.headline), m.error(_POOL), m.error(_META)),
        at_most=0.5,
    ),
    _covers("network", m.headline, 0.90),
    _covers("site average's", _POOL, None),
    _width("network", m.headline, 3),
    _covers("subgroup", m.subgroups, None),
    _NO_HARM,
)
_ONE_WORLD = (*_BESIDE_PEERS, _width("network", m.headline), _covers("network", m.headline, None))
_WITHOUT_PEERS = (
    _ERROR,
    _width("network", m.headline),
    _covers("network", m.headline, None),
    _covers("subgroup", m.subgroups, None),
    _covers("site effect", m.sites("effect"), None),
)
_FLAGGED = Measure("studies that flag anyone", m.anyone_flagged, at_most=0.05)


def _as_if_pooled(
    title: str, worlds: tuple[str, ...], widest: float | None, most_error: float | None = None
) -> list[Check]:
    """The goal of federating: as sharp as the pooled rows, with intervals that cover, and not too often."""
    covered = {"network": m.headline, "subgroup": m.subgroups, "site effect": m.sites("effect")}
    measures = (
        replace(_ERROR, at_most=most_error),
        _width("network", m.headline, widest),
        *(replace(_covers(what, intervals), at_most=0.98) for what, intervals in covered.items()),
        Measure("worst world's coverage", m.over_worlds(min, m.coverage(m.headline)), 0.85),
    )
    beside = (
        _ERROR,
        Measure("pooled rows' error, in oracle SEs", m.error(m.pooled)),
        _width("network", m.headline),
        _width("pooled rows'", m.pooled),
        _covers("network", m.headline, None),
        _covers("pooled rows'", m.pooled, None),
    )
    return [
        Check(worlds, measures, draws=50, title=title),
        Check(worlds, beside, draws=10, pooled=True, title=f"{title}, beside the pooled rows"),
    ]


def _sized(worlds: tuple[str, ...], size: str) -> tuple[str, ...]:
    return tuple(f"{name}-{size}" for name in worlds)


CASES: dict[str, list[Check]] = {
    "small": [
        *_as_if_pooled("ordinary, 4,500 rows", _sized(clinical_worlds.NAMES, "small"), 1.25),
        *_as_if_pooled("harsh, 4,500 rows", _sized(ONE_CAUSE + TWO_CAUSES, "small"), 1.6, most_error=1.5),
    ],
    "medium": _as_if_pooled("ordinary, 60,000 rows", _sized(clinical_worlds.NAMES, "60k"), 1.15),
    "million": _as_if_pooled("ordinary, 1M rows", _sized(clinical_worlds.NAMES, "1m"), 1.1)[:1],
    "scale": [
        *_each(HARSH_60M, *_ONE_WORLD, Measure("seconds a study", m.seconds), draws=2, peers=True),
        Check(HARSH_60M, _AT_SCALE, draws=2, peers=True),
        Check(tuple(f"{name}-60m" for name in BLIND), _AT_SCALE, draws=2, peers=True),
        *_each(
            ("mild-60m",),
            _ERROR,
            _covers("network", m.headline, 0.9),
            _width("network", m.headline, 1.2),
            draws=2,
        ),
    ],
    "large": [
        *_each((*HARSH_60M, "mild-60m"), *_WITHOUT_PEERS, draws=5),
        Check(HARSH_60M, _WITHOUT_PEERS, draws=5),
    ],
    "coverage": [
        *_each(("mild",), *_INTERVALS, *_profiles("mild"), *_widths(1.3)),
        *(Check((name,), (*_INTERVALS, *_profiles(name), *_widths(None))) for name in HARSH + AWKWARD),
        Check(("mild", *HARSH, *AWKWARD), _SHARPNESS),
    ],
    "shared": [
        *_each(
            ("shared",), _small_sites("meta-analysis", m.meta_analysis, 1 / 3), _NO_HARM, draws=40, peers=True
        ),
        *_each(
            ("shared-thousand",),
            _small_sites("meta-analysis", m.meta_analysis, 1 / 3),
            _small_sites("site-alone", m.alone, 1 / 5),
            draws=3,
            peers=True,
        ),
    ],
    "varied": _each(
        ("varied",),
        _small_sites("oracle's", m.oracle_of_spread, 1.2),
        _small_sites("meta-analysis", m.meta_analysis),
        _NO_HARM,
        draws=40,
        peers=True,
    ),
    "family": [
        *_each(
            ("family",),
            _small_sites("meta-analysis", m.meta_analysis, 0.6),
            _against_pool(1.1),
            _NO_HARM,
            draws=40,
            peers=True,
        ),
        *_each(
            ("strays",),
            _NO_HARM,
            _small_sites("own", m.own, 1.1),
            _covers("site borrowed", m.sites("borrowed")),
            peers=True,
        ),
        *_each(
            ("bedside", "jagged", "heavy-tails", "tangle"), _NO_HARM, *_BESIDE_PEERS, draws=40, peers=True
        ),
    ],
    "corrupt": [
        *_each(
            ("corrupt",),
            _against_pool(1 / 5),
            Measure("largest site flagged", m.largest_flagged, 0.95),
            *_BESIDE_PEERS,
            _covers("network", m.headline, None),
            draws=40,
            peers=True,
        ),
        *_each(("sound", "miscoded"), _FLAGGED, _NETWORK, _ERROR),
    ],
    "rare": _each(
        ("rare",),
        Measure("false positives", m.false_positives, at_most=0.06),
        _NETWORK,
        _width("network", m.headline),
    ),
    "absent": _each(("absent",), Measure("whole_network coverage", m.whole_network_coverage, 0.95), _NETWORK),
    "latent": _each(LATENT, _NETWORK, _width("network", m.headline, 1.5), _BIAS),
    "survival": _each(
        ("censored", "landmark"), replace(_NETWORK, at_most=0.98), _width("network", m.headline), _BIAS
    ),
    "records": _each(("repeated", "wide"), _NETWORK, _width("network", m.headline), _BIAS),
    "unseen": [
        *(Check((name,), (*_INTERVALS, *_profiles(name), *_widths(None))) for name in UNSEEN),
        Check(UNSEEN, _SHARPNESS),
    ],
    "unseen-peers": [
        *_each(UNSEEN, *_BESIDE_PEERS, _covers("site average's", _POOL, None), draws=20, peers=True),
        Check(UNSEEN, (*_BESIDE_PEERS, _covers("site average's", _POOL, None)), draws=20, peers=True),
    ],
    "unseen-large": [
        *_each(UNSEEN_60M, *_WITHOUT_PEERS, draws=5),
        Check(UNSEEN_60M, _WITHOUT_PEERS, draws=5),
    ],
}
