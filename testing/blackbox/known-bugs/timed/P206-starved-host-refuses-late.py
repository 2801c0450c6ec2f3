"""`answer-in-time`: a starved host refuses a create within 10 s. This runs the bug's kept seeds."""

from kept_seeds import run_seeds_of

run_seeds_of("P206")
