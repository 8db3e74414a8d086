"""Which blocks of src/fedeffect run, in every process, even killed ones.

At the root, run this with `on`, then the tests, and then this with `off`, which lists what never ran.
It only replaces the tree's cached .pyc files; sources and line numbers stay as they are.
"""

import ast
import importlib.util
import json
import marshal
import struct
import sys
from pathlib import Path

out = Path(".reach_cache").resolve()
files = sorted(Path("src/fedeffect").resolve().rglob("*.py"))
if sys.argv[1] == "on":
    out.mkdir(parents=True, exist_ok=True)
    (out / "hits").write_bytes(bytes(1 << 17))
    (out / "hits").chmod(0o666)
    blocks = []
    start = f"""
def _start():
    import builtins, mmap
    try:
        with open({str(out / "hits")!r}, 'r+b') as file: builtins._reached_ = mmap.mmap(file.fileno(), 0)
    except OSError: builtins._reached_ = bytearray(1 << 17)
_start(); del _start
"""
    for path in files:
        text = path.read_text()
        tree = ast.parse(text)
        for node in list(ast.walk(tree)):
            if isinstance(node, ast.Module | ast.ClassDef):
                continue
            for field in ("body", "orelse", "finalbody"):
                body = getattr(node, field, None)
                if not (isinstance(body, list) and body):
                    continue
                skip = (
                    isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef)
                    and ast.get_docstring(node) is not None
                )
                if not body[skip:]:
                    continue
                probe = ast.parse(f"_reached_[{len(blocks)}] = 1").body[0]
                for each in ast.walk(probe):
                    ast.copy_location(each, body[skip])
                blocks.append(
                    (
                        str(path).split("src/fedeffect/")[1],
                        body[skip].lineno,
                        body[-1].end_lineno,
                        getattr(node, "name", None) or type(node).__name__,
                        text.splitlines()[body[skip].lineno - 1].strip(),
                    )
                )
                body.insert(skip, probe)
        if path.parent.name == "fedeffect" and path.name == "__init__.py":
            tree.body[1:1] = ast.parse(start).body
        cache = Path(importlib.util.cache_from_source(str(path)))
        cache.parent.mkdir(exist_ok=True)
        stat = path.stat()
        cache.unlink(missing_ok=True)
        cache.write_bytes(
            importlib.util.MAGIC_NUMBER
            + struct.pack("<III", 0, int(stat.st_mtime) & 0xFFFFFFFF, stat.st_size)
            + marshal.dumps(compile(tree, str(path), "exec", dont_inherit=True))
        )
    (out / "blocks.json").write_text(json.dumps(blocks))
    print(len(blocks), "blocks")
else:
    for path in files:
        Path(importlib.util.cache_from_source(str(path))).unlink(missing_ok=True)
    hits, blocks = (out / "hits").read_bytes(), json.loads((out / "blocks.json").read_text())
    missed = [
        f"{f}:{a}-{b} {kind}: {line}"
        for hit, (f, a, b, kind, line) in zip(hits, blocks, strict=False)
        if not hit
    ]
    (out / "unreached.txt").write_text("\n".join(missed) + "\n")
    print(len(missed), "of", len(blocks), "blocks not reached")
