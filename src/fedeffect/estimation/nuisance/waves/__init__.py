"""The shared random Fourier features that a study asks for with `features`, beside the searched terms."""
