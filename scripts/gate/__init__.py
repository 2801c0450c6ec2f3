"""The parts of scripts/run-stages."""
