"""`no-false-takeover`: a host that is starved just after its start keeps its lease. This runs the bug's kept seeds."""

from kept_seeds import run_seeds_of

run_seeds_of("L3012")
