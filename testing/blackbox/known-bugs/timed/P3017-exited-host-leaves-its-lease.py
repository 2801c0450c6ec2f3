"""`no-false-takeover`: a host that exits in good order ends its own lease. This runs the bug's kept seeds."""

from kept_seeds import run_seeds_of

run_seeds_of("P3017")
