# Integers for sums, and a fixed order for the rest

## The problem

An estimate must recompute bit for bit: at another coordinator, after a crash, and on an auditor's machine years later.
A site that repeats a round must send the same bytes, whatever its thread count and its file's order.
We expected the trouble to be the order of floating-point sums. The prototype showed that it is wider. It counted
distinct results over six settings of instruction set and threads, on one machine:

| Operation | Distinct results |
|---|---|
| BLAS matrix product, 500 square | 6 |
| LAPACK Cholesky at 256 or 4,000; a BLAS dot product (the thread count alone changes these) | 5 |
| LAPACK Cholesky at 64; `np.exp`, `np.log`, `np.power` | 3 |
| `np.cos`, `np.tanh`, SciPy's `expit`, a BLAS matrix-vector product | 2 |
| Integer sums; a Cholesky or a solve in fixed order | 1 |

## Options

Times are the prototype's, on one core of a busy Zen 5 machine.

| For sums over rows | A row of 4,032 features and 6 models | Verdict |
|---|---|---|
| float64 in NumPy | 75,000 ns | Slow, and not reproducible |
| float32 in NumPy; with numba | 8,700 ns; 5,300 ns | Not reproducible |
| 8-bit features and 16-bit residuals, through float32 BLAS in pieces too small to round | 10,000 ns | Chosen as the definition |
| The same integers in C, with AVX-512; with AVX2 | 840 ns; 3,000 ns | Chosen as its twin |

Exactness cost nothing here. It is what lets the kernels be fast, because an integer sum can be blocked, threaded or
made to skip zeros in any way. Eight-bit features and codes raised a ridge regression's error by under 1% when the
outcome had noise. Without noise, in five dimensions, they raised it by 23%, mostly through the codes. So the product
keeps 8-bit features but gives covariates 12 bits.

| For solves | Cholesky at 4,000 | Verdict |
|---|---|---|
| LAPACK | 0.47-0.69 s | Five different answers |
| BLAS on numbers split into two exact slices | 1.73 s | Reproducible with no C, but 5-9 times LAPACK's time on small matrices |
| Fixed order, fused multiply-add | 0.31 s | Fastest, but NumPy cannot fuse, so it would have no fallback |
| Fixed order, each product rounded | 0.65 s in C, 7.4 s in NumPy | Chosen |

We pay twice the time of the fused version so that an auditor needs no compiler. `exp`, `log` and `sin` are series in
the five operations whose results IEEE 754 fixes.

## What held

One study of 12 sites and 30,000 rows gave the same estimate digest on the AVX-512, AVX2, portable and NumPy paths of
an x86-64 machine (Python 3.11, NumPy 2.4.6), and on the portable path of 64-bit Arm (Python 3.13, NumPy 2.4.2).
The Arm was emulated by QEMU 7.2. No Intel or real Arm processor has been tried.

## What failed

- **Someone else's integer kernels.** onnxruntime's unsigned-by-signed byte product was silently wrong in 72% of
  entries on an AVX2-only processor, because the instruction that it uses saturates. Our AVX2 path widens to 16 bits.
- **The definition was wrong once, and its twin right.** On QEMU's default Arm processor, which offers the SME matrix
  extension, the curvature test failed. Against plain 64-bit sums the C was right in 20 cases of 20 and NumPy in none:
  OpenBLAS 0.3.34 returned zeros for a 2 x 2 float32 matrix times its transpose. With an emulated Neoverse N1, both were right.
  We did not find out whether the emulator or the library is at fault. "Cannot round" still assumes that BLAS works,
  which is why `test_features.py` checks the primitives against wide integers too.
- **Exactness has preconditions, and at first only the callers kept them.** A direction whose weights add up to more
  than 8,192 can round in float32, and then the order matters again. A feature map now refuses that itself, along
  with any start, slope or gain that could reach a NaN, whose conversion to an integer differs between processors.
