"""Builds the kernels where a C compiler is at hand. Without one, NumPy gives the same answers more slowly."""

from pathlib import Path

from setuptools import Extension, setup

SOURCES = Path("src/fedeffect/exact/c")

kernels = Extension(
    "fedeffect.exact._kernels",
    sources=sorted(map(str, SOURCES.glob("*.c"))),
    depends=sorted(map(str, SOURCES.glob("*.h"))),
    # A fused multiply-add rounds once where NumPy rounds twice.
    extra_compile_args=[
        "-O3",
        "-g0",
        "-std=gnu11",
        "-ffp-contract=off",
        "-fno-math-errno",
        "-fno-trapping-math",
        "-fvisibility=hidden",
    ],
    py_limited_api=True,
    optional=True,
)

setup(ext_modules=[kernels], options={"bdist_wheel": {"py_limited_api": "cp311"}})
