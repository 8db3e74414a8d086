"""The Bridge summary's layout, and what makes one well formed."""

from fedeffect.frozen.messages import layout
from fedeffect.frozen.messages.proximal.terms import TermLayout
from fedeffect.frozen.messages.request import header_of
from fedeffect.frozen.exact.message import Message

ROWS = 1 << 16
"""The most rows behind a site's moments. By judgement, a site with more has no need to borrow, and should not
outweigh the rest."""

LARGEST, BITS = 1e4, 12


def layout_of(request: Message) -> TermLayout:
    header = header_of(request)
    assert header.encoding is not None
    return TermLayout(header.question, header.encoding, header.bridge_kinds)


def shapes(request: Message) -> layout.Shapes:
    """The Bridge summary's arrays. A site that withholds its moments sends zeros."""
    terms = layout_of(request)
    return {
        "gram": ("float64", (2, terms.size * (terms.size + 1) // 2)),
        "gram_rows": ("float64", (2,)),
        "gap": ("float64", (2, len(terms.regressors))),
        "gap_rows": ("float64", (2,)),
        "even": ("float64", (terms.linear * (terms.linear + 1) // 2,)),
        "even_rows": ("float64", (1,)),
    }


def check(summary: Message) -> None:
    for name in ("gram", "gap", "even"):
        layout.check_range(summary, name, -LARGEST, LARGEST)
        layout.check_range(summary, f"{name}_rows", summary.arrays["gram_rows"].any(), ROWS)
