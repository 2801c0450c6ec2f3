# scripts/sdk makes this file. Do not edit it.
# ruff: noqa: I001
