"""Members that nothing reads, by mypy's types, and defaults that nobody overrides. Run it at the root."""

import ast
import re
import collections
import pathlib
from mypy import build, nodes, types
from mypy.main import process_options
from mypy.server.subexpr import get_subexpressions

srcs, opt = process_options(["src/fedeffect"])
opt.preserve_asts = True
opt.export_types = True
opt.incremental = False
r = build.build(srcs, opt)
T = r.types
reads = collections.Counter()
anyreads = collections.Counter()


def infos(t):
    t = types.get_proper_type(t)
    if isinstance(t, types.Instance):
        yield t.type
    elif isinstance(t, types.UnionType):
        for i in t.items:
            yield from infos(i)
    elif isinstance(t, types.TupleType):
        yield t.partial_fallback.type
    elif isinstance(t, types.TypeType):
        yield from infos(t.item)
    elif isinstance(t, types.TypeVarType):
        yield from infos(t.upper_bound)
    elif isinstance(t, types.FunctionLike) and t.is_type_obj():
        yield t.type_object()
    elif isinstance(t, types.NoneType):
        pass
    else:
        yield None


mods = {n: f for n, f in r.files.items() if n.startswith("fedeffect.")}
classes = []
names = collections.Counter()
passed = collections.defaultdict(set)
called = collections.Counter()


def full(c):
    if isinstance(c, nodes.RefExpr) and c.fullname and "." in c.fullname and c.node is not None:
        return [c.node.fullname]
    if isinstance(c, nodes.MemberExpr) and c.expr in T:
        return [b.fullname + "." + c.name for i in infos(T[c.expr]) if i for b in i.mro if c.name in b.names][
            :3
        ]
    return []


refs = collections.Counter()
for n, f in mods.items():
    tree = ast.parse(pathlib.Path(f.path).read_text())
    stores = {
        (x.lineno, x.col_offset, x.attr)
        for x in ast.walk(tree)
        if isinstance(x, ast.Attribute) and isinstance(x.ctx, ast.Store)
    }
    for e in get_subexpressions(f):
        if isinstance(e, nodes.MemberExpr):
            if (e.line, e.column, e.name) in stores:
                continue
            for i in infos(T[e.expr]) if e.expr in T else [None]:
                if i is None:
                    anyreads[e.name] += 1
                else:
                    for b in i.mro:
                        reads[b.fullname, e.name] += 1
                    if i.is_protocol:
                        anyreads[e.name] += 1
        if isinstance(e, nodes.RefExpr):
            for k in full(e):
                refs[k] += 1
        if isinstance(e, nodes.CallExpr):
            for k in full(e.callee):
                called[k] += 1
                for p, (kind, nm) in enumerate(zip(e.arg_kinds, e.arg_names, strict=False)):
                    passed[k].add("*" if kind.is_star() else nm or p)
    for s in f.names.values():
        if isinstance(s.node, nodes.TypeInfo) and s.node.module_name == n:
            classes.append(s.node)
tmpl = " ".join(p.read_text() for p in pathlib.Path("src/fedeffect").rglob("*.html"))
tw = set(re.findall(r"\w+", tmpl))
tests = collections.Counter(
    re.findall(
        r"\.(\w+)",
        " ".join(p.read_text() for d in ("tests", "benchmarks") for p in pathlib.Path(d).rglob("*.py")),
    )
)
for c in classes:
    if c.is_enum:
        continue
    for m, s in c.names.items():
        if m.startswith("__") or s.plugin_generated or "-" in m or (m.startswith("_") and c.is_named_tuple):
            continue
        if any(reads[b.fullname, m] for b in c.mro if m in b.names) or any(
            m in b.names and not b.fullname.startswith("fedeffect") for b in c.mro[1:]
        ):
            continue
        if anyreads[m]:
            continue
        if m in tw and ("console" in c.fullname or "estimate" in c.fullname or "wire" in c.fullname):
            continue
        kind = "struct" if c.has_base("msgspec.Struct") else "nt" if c.is_named_tuple else ""
        print("MEMBER", c.fullname[10:], m, type(s.node).__name__, kind, "T" if m in tw else "", tests[m])


def funcs():
    for n, f in mods.items():
        for s in f.names.values():
            if s.node and s.node.fullname.startswith(n + "."):
                yield s.node, 0
    for c in classes:
        for s in c.names.values():
            if not s.plugin_generated:
                yield s.node, 1


for fn, meth in funcs():
    if isinstance(fn, nodes.Decorator):
        fn = fn.func
    if not isinstance(fn, nodes.FuncDef):
        continue
    k = fn.fullname.removesuffix(".__init__")
    if not called[k] or "*" in passed[k] or (refs[k] > called[k] and k == fn.fullname):
        continue
    for p, a in enumerate(fn.arguments[meth and not fn.is_static :]):
        if (
            a.initializer is not None
            and a.variable.name not in passed[k]
            and (p not in passed[k] or a.kind.is_named())
        ):
            print("DEFAULT", k[10:], a.variable.name)
for n, f in mods.items():
    for m, s in f.names.items():
        if (
            isinstance(s.node, (nodes.FuncDef, nodes.Var))
            and s.node.fullname == n + "." + m
            and not m.startswith("__")
            and refs[s.node.fullname] <= isinstance(s.node, nodes.Var)
        ):
            print("TOP", n[10:], m)
