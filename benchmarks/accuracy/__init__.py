"""How near the truth the estimates fall, beside what networks use today. See docs/accuracy.md."""
